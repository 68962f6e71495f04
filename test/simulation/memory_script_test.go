package simulation

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// startScriptWithSmallWorker returns three workers, of which the first has memoryLimit.
func startScriptWithSmallWorker(t *testing.T, memoryLimit int64, pageSize int) *script {
	c := newProductionConfig(3)
	c.node.StorePageSize = pageSize
	s := newStoppedScript(t, 1, c)
	s.startWorkers(s.workers[1:])
	s.config.node.MemoryLimit = memoryLimit
	s.startWorkers(s.workers[:1])
	s.waitUntil("the ring converges", time.Minute, s.isConverged)
	return s
}

func TestScriptSmallHomeStaysWithinMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 20
	s := startScriptWithSmallWorker(t, memoryLimit, 100)
	for index := range 1000 {
		s.stat(s.addKey(fmt.Sprintf("d/%05d%s", index, strings.Repeat("/"+strings.Repeat("p", 64), 14))))
	}
	if stats := s.workers[0].process.node.Coherence.GetStats(); stats.EntryBytes > memoryLimit*5/4 {
		t.Errorf("the small worker has %+v, expected at most 1.25 times %d bytes", stats, memoryLimit)
	}
}

// addKeyAtHome adds a present key of owner, in an unused directory of home.
func (s *script) addKeyAtHome(home, owner *worker) (k *keyHistory, directory string) {
	for index := 0; k == nil; index++ {
		directory = fmt.Sprintf("e%d/", index)
		if hash, _ := new(newQuery(directory, "/")).Hash(); findOwner(hash, s.workers...) == home && len(s.store.getKeysUnder(directory)) == 0 {
			k = s.addKeyOwnedBy(directory, owner)
		}
	}
	s.putDirectly(k)
	return k, directory
}

// The oracle fails the last stat unless the listing has revoked the owner's entry.
func TestScriptMergedRegistrationIsRevoked(t *testing.T) {
	for _, name := range []string{"merged", "split", "merged during the report"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			home, owner := s.workers[0], s.workers[1]
			home.process.node.Coherence.SetMemoryLimit(1)
			s.stat(s.addKeyOwnedBy("", home)) // The home's own registration fills its memory.
			k, directory := s.addKeyAtHome(home, owner)
			s.stat(k)
			s.expectBranch("registration_merged")
			if name != "merged" {
				s.wait(20 * time.Second)
				s.finish(s.start(s.newSync(k, false)))
				s.stat(k)
				release := s.hold(matchReply("report", owner))
				s.wait(12 * time.Second)
				if name == "merged during the report" {
					k, directory = s.addKeyAtHome(home, owner)
					s.stat(k)
				}
				home.process.node.Coherence.SetMemoryLimit(1 << 30)
				release()
				s.wait(time.Second)
			}
			s.putDirectly(k)
			s.list(newQuery(directory, "/"))
			s.stat(k)
		})
	}
}

func TestScriptCommonPrefixesOfWatchesStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit, directoryCount, prefixCount, prefixLength = 4 << 20, 40, 100, 500
	s := startScriptWithSmallWorker(t, memoryLimit, object.StorePageSize)
	sharer := s.workers[0].process.node.Coherence
	heldBytes := 0
	for index := range directoryCount {
		directory := fmt.Sprintf("d%02d/", index)
		for subdirectory := range prefixCount {
			s.putDirectly(s.addKey(fmt.Sprintf("%s%0*d/file", directory, prefixLength, subdirectory)))
		}
		k := s.addKeyOwnedBy(directory, s.workers[0])
		s.putDirectly(k)
		s.stat(k) // makes its owner a sharer
		s.finish(s.startOpen(s.workers[1], newOpenRequest(newQuery(directory, "/"))))
		s.stat(k)
		query := object.Query{Prefix: object.NewPath(bucket, directory), Delimiter: "/"}
		heldBytes += 2 * prefixLength * len(sharer.FindListedPrefixes(query, "", prefixCount))
	}
	if stats := sharer.GetStats(); heldBytes == 0 || stats.EntryBytes < int64(heldBytes) || heldBytes > memoryLimit/2 {
		t.Errorf("the sharer holds %d bytes of common prefixes and has %+v, expected them to be counted, and at most half of %d", heldBytes, stats, memoryLimit)
	}
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The Engine's own count cannot show what it omits, so this script measures the heap.
func TestScriptEvictedViewsFreeTheirCommonPrefixes(t *testing.T) {
	const memoryLimit, directoryCount, prefixCount, prefixLength = 4 << 20, 120, 100, 900
	c := newProductionConfig(1)
	c.node.StorePageSize, c.node.MemoryLimit = object.StorePageSize, memoryLimit
	s, keys := startScript(t, 1, c), make([]string, directoryCount*prefixCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("d%03d/%0*d/file", index/prefixCount, prefixLength, index%prefixCount)
	}
	s.addKeys(keys...)
	s.putDirectly(s.store.keys...)
	heapBefore := measureLiveHeap()
	for index := range directoryCount {
		s.list(newQuery(fmt.Sprintf("d%03d/", index), "/"))
	}
	growth := measureLiveHeap() - heapBefore
	s.expectBranch("view_evicted")
	t.Logf("the heap grew by %d bytes until %v", growth, s.now)
	if growth > 2*memoryLimit {
		t.Errorf("the heap grew by %d bytes, expected at most twice %d", growth, memoryLimit)
	}
}
