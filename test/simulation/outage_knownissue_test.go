package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

const longOutageLease = 15 * time.Minute

// startOutageLeaseScript returns three workers with longOutageLease, whose store has pages of pageSize entries.
func startOutageLeaseScript(t *testing.T, pageSize int) *script {
	c := newProductionConfig(3)
	c.node.Membership.Settings.OutageLease, c.hasNewStore = longOutageLease, true
	c.markerPatterns, c.node.StorePageSize = []string{"latest"}, pageSize
	return startScript(t, 1, c)
}

func (s *script) startStoreOutage() (repair func()) { return s.applyEffect(effectDrop, matchStore()) }

// canStat reports whether the stats of all keys succeed within 5 s.
func (s *script) canStat(keys ...*keyHistory) bool {
	var calls []*call
	for _, k := range keys {
		calls = append(calls, s.start(s.newStat(k, true)))
	}
	s.wait(5 * time.Second)
	return !slices.ContainsFunc(calls, func(c *call) bool { return !c.isDone || c.err != nil })
}

func TestKnownIssueRestartInShortOutageStopsRingForOutageLease(t *testing.T) {
	s := newOutageScript(t, 3, longOutageLease)
	repair := s.startStoreOutage()
	s.wait(3 * time.Second)
	s.crash(false, s.workers[2])
	s.startProcess(s.workers[2])
	s.wait(15 * time.Second)
	repair()
	s.wait(time.Minute)
	isServing := s.isConverged()
	s.waitUntil("the ring converges", longOutageLease, s.isConverged)
	knownissue.Check(t, isServing, "a ring serves within a minute of a short store outage in which one worker has restarted")
}

func TestKnownIssueFailedMarkerWriteEndsOutageLeaseOfItsDirectory(t *testing.T) {
	s := startOutageLeaseScript(t, 1000)
	s.setRules(newImmutableRule("run/data/"))
	keys := s.addObjects("run/data/", 3)
	s.stat(keys...)
	s.startStoreOutage()
	canStatAfterFailedWrite := func(key string) bool {
		write := s.startWrite(s.addKey(key), s.store.newETag())
		s.expectWaiting(write, 2*time.Minute)
		return s.canStat(keys...)
	}
	if !canStatAfterFailedWrite("run/progress") {
		t.Fatal("the failed write of an ordinary file has made the cached files unreadable")
	}
	knownissue.Check(t, canStatAfterFailedWrite("run/latest"), "cached files stay readable after the failed write of a commit marker above them")
}

func TestKnownIssueOutageLeaseOmitsLastPageOfListedDirectory(t *testing.T) {
	const pageSize = 100
	s := startOutageLeaseScript(t, pageSize)
	s.setRules(newImmutableRule("d/"))
	keys := s.addObjects("d/", pageSize*19/10)
	s.list(newQuery("d/", ""))
	s.stat(keys...)
	s.startStoreOutage()
	s.wait(beyondBound)
	if !s.canStat(keys[:10]...) {
		t.Fatal("the cached files of the first page are unreadable")
	}
	knownissue.Check(t, s.canStat(keys[len(keys)-10:]...), "the cached files of a directory's last page stay readable in a store outage")
}

// An S3 read needs the attributes. Those of a new file are valid only with a source of its path.
func TestKnownIssueLongRuleOmitsAttributesOfIdleNewFile(t *testing.T) {
	s := startOutageLeaseScript(t, 100)
	s.setRules(newRule("d/", time.Hour))
	k := s.addObjects("d/", 110)[0]
	owner := s.workersByAddress[s.getRing().GetOwner(k.path.Hash()).Address]
	s.list(newQuery("d/", ""))
	s.stat(k)
	s.wait(time.Second)
	startedAt := owner.clock.read(s.now)
	canServeAfter := func(idleTime time.Duration) bool {
		s.wait(idleTime)
		s.expectStoreRequests(0, k)
		canServe, _ := owner.process.node.Coherence.CanServeResponse(k.path, startedAt, false, owner.clock.read(s.now))
		return canServe
	}
	for range 10 {
		if !canServeAfter(10 * time.Second) {
			t.Fatal("the attributes of a file in use need a store request")
		}
	}
	knownissue.Check(t, canServeAfter(beyondBound), "under a long rule, the attributes of a file that was idle for 90 s need no store request")
}

func TestKnownIssueMissOutlastsStatedDelayOfStoreOutage(t *testing.T) {
	s := newScript(t, 3)
	k := s.addKeyOwnedBy("d/", s.workers[0])
	s.startStoreOutage()
	s.wait(15 * time.Second)
	miss := s.startAt(s.workers[0], s.newStat(k, false))
	elapsed := s.waitUntil("the miss fails", time.Minute, func() bool { return miss.isDone })
	t.Logf("the miss returned %v after %v", miss.err, elapsed)
	knownissue.Check(t, elapsed < 17*time.Second, "a miss in a store outage fails after about 13 s")
}

func TestKnownIssueRollingRestartKeepsWatchesOfDepartedViews(t *testing.T) {
	const viewCount = 40
	s := newScript(t, 4)
	keys := s.addObjects("d/", viewCount)
	readKeys := func() {
		for _, w := range s.workers {
			s.stat(s.addKeyOwnedBy("d/absent", w))
		}
	}
	readKeys()
	for _, k := range keys {
		s.list(newQuery(k.key, ""))
	}
	for index, end := 0, s.now+6*defaultBound; s.now < end; index++ {
		w := s.workers[index%len(s.workers)]
		w.process.drain()
		s.waitUntil("the worker exits", time.Minute, func() bool { return w.process == nil })
		s.startProcess(w)
		s.waitUntil("the ring converges", time.Minute, s.isConverged)
		readKeys()
		s.wait(time.Second)
	}
	getMaxWatchCount := func() (count int) {
		for _, w := range s.workers {
			count = max(count, w.process.node.Coherence.GetStats().WatchCount)
		}
		return count
	}
	watchCount := getMaxWatchCount()
	for end := s.now + beyondBound; s.now < end; s.wait(5 * time.Second) {
		readKeys()
	}
	if count := getMaxWatchCount(); count > viewCount/4 {
		t.Fatalf("a worker has %d watches after the restarts have ended, expected at most %d", count, viewCount/4)
	}
	t.Logf("a worker has %d watches", watchCount)
	knownissue.Check(t, watchCount <= viewCount/4, "the watches of views that nobody has listed for six staleness bounds have expired")
}
