package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
)

// These scripts build states that do not fit one peer message. Keys of almost the greatest length keep them quick.

var longName = strings.Repeat("n", 1000)

// newSizeScript returns a script that fails on a message which the transport would drop for its size.
func newSizeScript(t *testing.T, workerCount int) *script {
	t.Helper()
	skipIfShort(t)
	t.Parallel()
	s := newScript(t, workerCount)
	s.config.listLatency = time.Millisecond
	s.applyEffect(effectDrop, func(t *transit) bool {
		if t.envelope == nil {
			return false
		}
		encoded, err := cbor.Marshal(t.envelope.Body)
		if err != nil || len(encoded) > rpc.MaxMessageSize {
			s.failf("a message of %s has %d bytes and error %v, expected at most %d", t.envelope.Method, len(encoded), err, rpc.MaxMessageSize)
		}
		return false
	})
	return s
}

// startOpen asks viewServer for a view, as a coordinator does.
func (s *script) startOpen(viewServer *worker, request *coherence.OpenRequest) *call {
	c, network := new(call), viewServer.process.node.Network
	viewServer.process.runEvent(func() {
		coherence.OpenMethod.Call(network, network.GetSelf(), request, network.NewDeadline(), func(_ *coherence.OpenReply, err error) {
			c.isDone, c.err = true, err
		})
	})
	return c
}

func newOpenRequest(query object.ListRequest, splitKeys ...string) *coherence.OpenRequest {
	plan := coherence.Plan{Section: object.Section{Query: query.GetQuery()}, SplitKeys: splitKeys, InnerLimit: 1 << 20, LastLimit: 1 << 20}
	return &coherence.OpenRequest{Plan: plan}
}

func (s *script) findHome(directory string, workers ...*worker) *worker {
	hash, _ := new(newQuery(directory, "/")).Hash()
	return findOwner(hash, workers...)
}

func TestScriptDirectoryWithManyViewsIsSharedAndRebuilt(t *testing.T) {
	s := newSizeScript(t, 4)
	home := s.findHome("d/", s.workers...)
	successor := s.findHome("d/", s.getOtherWorkers(home)...)
	others := s.getOtherWorkers(home, successor)
	viewServer, sharer := others[0], others[1]
	var queries []object.ListRequest
	var pages []*call
	for index := 0; len(queries) < 8500; index++ {
		query := newQuery(fmt.Sprintf("d/%s%06d", longName, index), "")
		query.StartAfter = query.Prefix.Key() + "a"
		if hash, _ := query.Hash(); findOwner(hash, s.workers...) == viewServer {
			queries, pages = append(queries, query), append(pages, s.startAt(viewServer, s.newFirstPage(query)))
			s.wait(time.Millisecond)
		}
	}
	s.finish(pages...)
	writeInViews := func(owner *worker) {
		for _, query := range []object.ListRequest{queries[0], queries[len(queries)/2], queries[len(queries)-1]} {
			s.putThrough(s.addKeyOwnedBy(query.Prefix.Key(), owner))
			s.list(query)
		}
	}
	writeInViews(sharer)
	s.crashAndSettle(home)
	writeInViews(successor)
}

func TestScriptLargeViewIsReplicatedAndRecalled(t *testing.T) {
	s := newSizeScript(t, 2)
	viewServer, owner := s.workers[0], s.workers[1]
	directory := s.findDirectoryServedBy(viewServer)
	keys := s.addObjects(directory+longName, 36_000)
	first, last := s.addKeyOwnedBy(directory+"a", owner), s.addKeyOwnedBy(directory+"z", owner)
	s.putDirectly(first, last)
	request := newOpenRequest(newQuery(directory, ""))
	s.finish(s.startOpen(viewServer, request))
	s.expectStoreRequests(0, first, last)
	s.wait(26 * time.Second)
	s.putDirectly(append(keys, first, last)...)
	s.finish(s.startOpen(viewServer, request)) // refreshes the view
	s.wait(5 * time.Second)
	s.expectStoreRequests(0, first, last)
}

// The owner has a watermark for each sync during the first LIST, and is the revoker of each later one.
func TestScriptViewOpensAndRefreshesAfterManySyncs(t *testing.T) {
	s := newSizeScript(t, 2)
	viewServer, owner := s.workers[0], s.workers[1]
	directory := s.findDirectoryServedBy(viewServer)
	keys := s.addObjects(directory+longName, 18_000)
	syncOwnedKeys := func() {
		var syncs []*call
		for _, k := range keys {
			if s.workers[0].process.node.Network.IsOwnedElsewhere(k.path.Hash()) {
				s.putDirectly(k)
				syncs = append(syncs, s.startAt(owner, s.newSync(k, true)))
				s.wait(10 * time.Microsecond)
			}
		}
		s.finish(syncs...)
	}
	s.stat(s.addKeyOwnedBy(directory, owner))
	request := newOpenRequest(newQuery(directory, ""))
	release, opening := s.holdFirst(matchResponse(storeList)), s.startOpen(viewServer, request)
	s.wait(10 * time.Millisecond)
	syncOwnedKeys()
	release()
	s.finish(opening)
	syncOwnedKeys()
	s.wait(26 * time.Second)
	s.finish(s.startOpen(viewServer, request))
	s.expectStoreRequests(0, keys[:10]...)
}

func TestScriptLargestPageIsForwarded(t *testing.T) {
	s := newSizeScript(t, 2)
	directory := s.findDirectoryServedBy(s.workers[0])
	s.addObjects(directory+longName+"123456789012", 16_000)
	query := newQuery(directory, "")
	s.finish(s.startOpen(s.workers[1], newOpenRequest(query)))
	query.MaxKeys, query.Token = 16_000, object.Cursor{After: directory + "a"}.EncodeToken()
	s.list(query)
	s.expectBranch("page_forwarded")
}

// The bounds and split keys of a walk's views derive from the keys of directories, and become tokens and start-after keys.
func TestScriptWalkOfDirectoriesWithLongestKeys(t *testing.T) {
	s := newPagedScript(t, 10)
	var directories []string
	for index := range 120 {
		directory := fmt.Sprintf("d/%03d%s/", index, strings.Repeat("x", object.MaxKeyLength-7))
		directories = append(directories, directory)
		s.addKeys(directory+"a", directory+"b")
	}
	s.putDirectly(s.store.getKeysUnder("d/")...)
	s.list(newQuery("d/", "/"))
	for _, directory := range directories[:40] {
		s.list(newQuery(directory, "/"))
	}
	s.expectBranch("section_read_ahead")
	s.list(newQuery("d/", ""))
}

func TestScriptDirectoriesStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit, lookupCount, depth, segmentLength = 2 << 20, 1500, 14, 64
	c := newProductionConfig(3)
	c.node.MemoryLimit, c.node.StorePageSize = memoryLimit, 100
	s := startScript(t, 1, c)
	// A directory's path has half the key's length on average.
	const maxDirectoryCount = memoryLimit * 5 / 4 / (depth * segmentLength / 2)
	var calls []*call
	for index := range lookupCount {
		k := s.addKey(fmt.Sprintf("d/%05d%s", index, strings.Repeat("/"+strings.Repeat("p", segmentLength), depth)))
		calls = append(calls, s.start(s.newStat(k, false)))
		s.wait(2 * time.Millisecond)
		for _, w := range s.workers {
			if stats := w.process.node.Coherence.GetStats(); stats.DirectoryCount > maxDirectoryCount || stats.EntryBytes > memoryLimit*5/4 {
				t.Fatalf("after %d lookups, %s has %+v, expected at most %d directories and 1.25 times %d bytes",
					index, w.id, stats, maxDirectoryCount, memoryLimit)
			}
		}
	}
	s.finish(calls...)
}
