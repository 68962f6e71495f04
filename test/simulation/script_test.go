package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// script is a simulation that a test drives step by step, with production durations. The oracle and the lease
// invariant check it as they check a seeded run. All its times are simulated. SIMULATION_TRACE=1 prints each step.
type script struct {
	*simulation
	t testing.TB
}

// newStoppedScript returns a script whose workers have not started.
func newStoppedScript(t testing.TB, seed uint64, c config) *script {
	s := &script{newSimulation(rand.New(rand.NewPCG(seed, 0)), c, nil), t}
	if os.Getenv("SIMULATION_TRACE") != "" {
		s.trace = os.Stdout
	}
	return s
}

// startScript returns a script whose workers all serve.
func startScript(t testing.TB, seed uint64, c config) *script {
	t.Helper()
	s := newStoppedScript(t, seed, c)
	s.startWorkers(s.workers)
	s.waitUntil("the ring converges", time.Minute, s.isConverged)
	s.wait(2*time.Second + s.drawDuration(0, 2*time.Second))
	return s
}

func newScript(t testing.TB, workerCount int) *script {
	t.Helper()
	return startScript(t, 1, newProductionConfig(workerCount))
}

// runSeedsWithPrecondition runs scenario with one seed after another, until it has reached its precondition with two.
// It is for a state that a script cannot force. A failure with any seed fails the test.
func runSeedsWithPrecondition(t *testing.T, precondition string, scenario func(t *testing.T, seed uint64) (hasPrecondition bool)) {
	t.Helper()
	const expectedCount, maxSeed = 2, 50
	for seed, count := uint64(1), 0; count < expectedCount; seed++ {
		if seed > maxSeed {
			t.Fatalf("with %d of %d seeds %s, expected %d", count, maxSeed, precondition, expectedCount)
		}
		t.Logf("seed %d", seed)
		if scenario(t, seed) {
			count++
		}
	}
}

func (s *script) startWorkers(workers []*worker) {
	for _, w := range workers {
		s.startProcess(w)
	}
}

func (s *script) wait(duration time.Duration) {
	s.t.Helper()
	s.runUntil(s.now+duration, nil)
	if s.failure != nil {
		s.t.Fatal(s.failure)
	}
}

// waitUntil returns the time that condition took to hold, to within a millisecond.
func (s *script) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	s.t.Helper()
	startedAt := s.now
	for !condition() {
		s.wait(time.Millisecond)
		if s.now-startedAt > timeout {
			s.t.Fatalf("expected within %v that %s%.3000s", timeout, description, s.describeWorkers())
		}
	}
	return s.now - startedAt
}

func (s *script) expectBranch(name string) {
	s.t.Helper()
	if s.branchCounts[name] == 0 {
		s.t.Fatalf("the script did not reach the branch %s", name)
	}
}

func (s *script) getRing() *ring.Ring { return ring.New(*s.store.document) }

func (s *script) getEpoch() uint64 { return s.store.document.Epoch }

func (s *script) isMember(w *worker) bool {
	return slices.ContainsFunc(s.store.document.Members, func(member ring.Member) bool { return member.ID == w.id })
}

// isSettledWithout reports whether the ring is every running worker but the excluded ones, and each of them serves.
func (s *script) isSettledWithout(excluded ...*worker) bool {
	return s.isConvergedAmong(slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return slices.Contains(excluded, w) }))
}

func (s *script) crash(isPoweredOff bool, workers ...*worker) {
	for _, w := range workers {
		w.isPoweredOff = isPoweredOff
		w.process.exit()
	}
}

func (s *script) pause(w *worker) (resume func()) {
	w.process.pauseCount++
	return w.process.resume
}

// applyEffect applies effect to the matching transits until repair is called.
func (s *script) applyEffect(effect linkEffect, matches func(*transit) bool) (repair func()) {
	fault := s.addLinkFault(&linkFault{matches: matches, effect: effect, maxDelay: time.Second})
	return func() { s.removeLinkFault(fault) }
}

// hold keeps the matching transits until release is called, which fails the test if there was none.
func (s *script) hold(matches func(*transit) bool) (release func()) {
	fault := s.addLinkFault(&linkFault{matches: matches, effect: effectHold})
	return func() {
		s.t.Helper()
		if len(fault.held) == 0 {
			s.t.Fatal("the script held no message, so it did not force its interleaving")
		}
		s.removeLinkFault(fault)
	}
}

// holdFirst is hold for one transit.
func (s *script) holdFirst(matches func(*transit) bool) (release func()) {
	isTaken := false
	return s.hold(func(t *transit) bool {
		isFirst := !isTaken && matches(t)
		isTaken = isTaken || isFirst
		return isFirst
	})
}

// matchCut matches the messages between side and the other workers.
func matchCut(side ...*worker) func(*transit) bool {
	return func(t *transit) bool {
		return t.storeOperation == storeNone && slices.Contains(side, t.from) != slices.Contains(side, t.to)
	}
}

// matchStore matches the store requests of workers, or of all workers if there is none.
func matchStore(workers ...*worker) func(*transit) bool {
	return func(t *transit) bool {
		return t.storeOperation != storeNone && (len(workers) == 0 || slices.Contains(workers, t.from))
	}
}

func matchResponse(operation storeOperation) func(*transit) bool {
	return func(t *transit) bool { return t.storeOperation == operation && t.from == nil }
}

// matchRequest matches the calls of method whose final target is w.
func matchRequest(method string, w *worker) func(*transit) bool {
	return func(t *transit) bool {
		return t.envelope != nil && t.envelope.Method == method && t.envelope.Kind == peer.KindRequest && t.envelope.To.HostPort == w.address
	}
}

// matchReply matches the replies of w to calls of method.
func matchReply(method string, w *worker) func(*transit) bool {
	return func(t *transit) bool {
		return t.envelope != nil && t.envelope.Method == method && t.envelope.Kind != peer.KindRequest && t.envelope.From.HostPort == w.address
	}
}

// isolate cuts workers off from the others and from the store. Clients still reach them.
func (s *script) isolate(workers ...*worker) (repair func()) {
	return s.applyEffect(effectDrop, func(t *transit) bool { return matchCut(workers...)(t) || matchStore(workers...)(t) })
}

func findOwner(hash uint64, workers ...*worker) *worker {
	var document ring.Document
	for _, w := range workers {
		document.Members = append(document.Members, ring.Member{ID: w.id, Weight: w.weight})
	}
	return workers[ring.New(document).GetOwnerIndex(hash)]
}

func (s *script) addKey(key string) *keyHistory {
	s.addKeys(key)
	return s.store.searchKeys(key)[0]
}

// addKeyOwnedBy adds an absent key under prefix whose first choice among all workers is owners[0], whose second is
// owners[1], and so on.
func (s *script) addKeyOwnedBy(prefix string, owners ...*worker) *keyHistory {
	for index := 0; ; index++ {
		key, remaining := fmt.Sprintf("%sk%d", prefix, index), slices.Clone(s.workers)
		isOwnedOtherwise := slices.ContainsFunc(owners, func(expected *worker) bool {
			owner := findOwner(object.NewPath(bucket, key).Hash(), remaining...)
			remaining = slices.DeleteFunc(remaining, func(w *worker) bool { return w == owner })
			return owner != expected
		})
		if !isOwnedOtherwise && len(s.store.getKeysUnder(key)) == 0 {
			return s.addKey(key)
		}
	}
}

func newQuery(prefix, delimiter string) object.ListRequest {
	return object.ListRequest{Prefix: object.NewPath(bucket, prefix), Delimiter: delimiter, MaxKeys: object.StorePageSize}
}

// findDirectoryServedBy returns an unused prefix whose recursive listing is served by viewServer, whichever other workers are members.
func (s *script) findDirectoryServedBy(viewServer *worker) string {
	for index := 0; ; index++ {
		prefix := fmt.Sprintf("d%d/", index)
		if hash, _ := new(newQuery(prefix, "")).Hash(); findOwner(hash, s.workers...) == viewServer && len(s.store.getKeysUnder(prefix)) == 0 {
			return prefix
		}
	}
}

// putDirectly and deleteDirectly change the store without the cache.
func (s *script) putDirectly(keys ...*keyHistory) {
	for _, k := range keys {
		s.writeObject(k, s.store.newETag())
	}
}

func (s *script) deleteDirectly(k *keyHistory) { s.writeObject(k, object.ETag{}) }

// call is a request in progress.
type call struct {
	isDone bool
	err    error
}

// start routes o to its owner in the background.
func (s *script) start(o operation) *call {
	c := new(call)
	(&router{s: s.simulation, ring: s.getRing()}).route(o, s.now+time.Minute, func(err error) { c.isDone, c.err = true, err })
	return c
}

// startAt sends o once to w, whether or not that is its owner.
func (s *script) startAt(w *worker, o operation) *call {
	c := new(call)
	s.callWorker(w, o, func(err error) { c.isDone, c.err = true, err })
	return c
}

// finish waits until the calls have succeeded, and returns the time that took.
func (s *script) finish(calls ...*call) time.Duration {
	s.t.Helper()
	elapsed := s.waitUntil("the requests finish", time.Minute, func() bool {
		return !slices.ContainsFunc(calls, func(c *call) bool { return !c.isDone })
	})
	for _, c := range calls {
		if c.err != nil {
			s.t.Fatalf("a request failed: %v", c.err)
		}
	}
	return elapsed
}

// expectWaiting waits for duration, and fails the test if c succeeds meanwhile.
func (s *script) expectWaiting(c *call, duration time.Duration) {
	s.t.Helper()
	s.wait(duration)
	if c.isDone && c.err == nil {
		s.t.Fatal("a request that must wait was answered")
	}
}

func (s *script) stat(keys ...*keyHistory) {
	s.t.Helper()
	for _, k := range keys {
		s.finish(s.start(s.newStat(k, true)))
	}
}

// readPage returns the position after the page that follows position.
func (s *script) readPage(position listingPosition) listingPosition {
	s.t.Helper()
	o := s.newPageRead(position)
	s.finish(s.start(o))
	return o.reply.next
}

// finishListing reads every page after position.
func (s *script) finishListing(position listingPosition) {
	s.t.Helper()
	for position = s.readPage(position); position.request.Token != ""; {
		position = s.readPage(position)
	}
}

func (s *script) list(request object.ListRequest) {
	s.t.Helper()
	s.finishListing(newListingPosition(request))
}

// startWrite starts a write-through of content, or a delete if that is zero, at the key's owner.
func (s *script) startWrite(k *keyHistory, content object.ETag) *call {
	owner := s.workersByAddress[s.getRing().GetOwner(k.path.Hash()).Address]
	return s.startAt(owner, s.newMutation(k, content, object.WriteConditions{}, s.now+time.Minute))
}

func (s *script) putThrough(k *keyHistory) {
	s.t.Helper()
	s.finish(s.startWrite(k, s.store.newETag()))
}

func (s *script) deleteThrough(k *keyHistory) {
	s.t.Helper()
	s.finish(s.startWrite(k, object.ETag{}))
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if !longtest.IsFullSize() {
		t.Skip("the script takes seconds: set -tags long, without -short, to run it")
	}
}
