package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// offerScript has a saturated worker that owns the hash of tablePrefix, and the second member for that hash.
type offerScript struct {
	*script
	owner, second *worker
}

// newOfferScript gives the owner a view of heldPageCount pages elsewhere.
func newOfferScript(t *testing.T, heldPageCount int) *offerScript {
	t.Helper()
	t.Parallel()
	c := newProductionConfig(4)
	c.node.StorePageSize, c.listLatency = 1, time.Millisecond
	s := &offerScript{script: startScript(t, 1, c)}
	hash := s.newFirstPage(newQuery(tablePrefix, "")).hash
	s.owner = findOwner(hash, s.workers...)
	s.second = findOwner(hash, s.getOtherWorkers(s.owner)...)
	s.addOldFile(tablePrefix + "file")
	for index := range heldPageCount {
		s.addOldFile(fmt.Sprintf("held/%03d", index))
	}
	s.openRangeSyncView(s.owner, "held/", false)
	s.owner.busyCPUShare, s.second.busyCPUShare = 1, 0
	return s
}

func (s *offerScript) startReplacement() *call {
	request := newOpenRequest(newQuery(tablePrefix, ""))
	request.Kind, request.IsReplacement, request.IsPrefetched = policy.RangeSyncView, true, true
	return s.startOpen(s.owner, request)
}

// expectReplacementAt also checks the answers from the new view.
func (s *offerScript) expectReplacementAt(expected *worker, replacement *call) {
	s.t.Helper()
	before := expected.countViews()
	s.finish(replacement)
	if count := expected.countViews(); count != before+1 {
		s.t.Errorf("%s has %d views, expected %d", expected.process.id, count, before+1)
	}
	s.stat(s.store.getKeysUnder(tablePrefix)...)
}

func TestScriptSaturatedOwnerOffersAReplacement(t *testing.T) {
	s := newOfferScript(t, policy.MinLeveledPageCount)
	s.expectReplacementAt(s.second, s.startReplacement())
}

func TestScriptSaturatedMemberRefusesAReplacement(t *testing.T) {
	s := newOfferScript(t, policy.MinLeveledPageCount)
	s.second.busyCPUShare = 1
	s.expectReplacementAt(s.owner, s.startReplacement())
}

func TestScriptIdleOwnerOffersNoReplacement(t *testing.T) {
	s := newOfferScript(t, policy.MinLeveledPageCount)
	s.owner.busyCPUShare = 0
	s.expectReplacementAt(s.owner, s.startReplacement())
}

// Refreshes are not what saturates it.
func TestScriptOwnerWithFewPagesOffersNoReplacement(t *testing.T) {
	s := newOfferScript(t, 1)
	s.expectReplacementAt(s.owner, s.startReplacement())
}

func TestScriptOwnerOpensAReplacementAfterTheSecondMemberHasCrashed(t *testing.T) {
	s := newOfferScript(t, policy.MinLeveledPageCount)
	s.applyEffect(effectDrop, matchStoreOperation(storeList, s.second))
	replacement := s.startReplacement()
	s.wait(100 * time.Millisecond)
	s.crash(false, s.second)
	s.expectReplacementAt(s.owner, replacement)
}

// startLoadedPeakScript has six workers that each refresh about 25 pages a second.
func startLoadedPeakScript(t *testing.T) *peakScript {
	t.Helper()
	s := startSizedPeakScript(t, 6, 600)
	s.config.listLatency = s.config.storeLatency
	s.waitForLoad()
	s.wait(30 * time.Second)
	return s
}

func (w *worker) getViewBytes() int64 { return w.process.node.Coherence.GetStats().ViewBytes }

// limitListRateOf leaves the other workers a rate that they never reach.
func (s *peakScript) limitListRateOf(slow *worker, pagesPerSecond int) {
	s.limitListRate(func(w *worker) time.Duration {
		if w == slow {
			return time.Second / time.Duration(pagesPerSecond)
		}
		return 0
	})
}

// The slow worker can refresh its own views, but not half as many again.
func TestPeakZoneLossGivesASaturatedWorkerNoViews(t *testing.T) {
	s := startLoadedPeakScript(t)
	slow := s.getZone(0)[0]
	slow.busyCPUShare = 1
	s.limitListRateOf(slow, 30)
	before := slow.getViewBytes()
	s.crash(false, s.getZone(1)...)
	s.measureRequests("the reopenings", 28*time.Second)
	percent := 100 * slow.getViewBytes() / before
	if t.Logf("the saturated worker has %d%% of its earlier view bytes", percent); percent > 120 {
		t.Error("expected at most 120%")
	}
	s.measureRequests("the next period", 30*time.Second)
	s.expectBranchCount("view_moved", 0)
	s.expectHits("afterwards")
}

// The slow worker can refresh two thirds of its views.
func TestPeakServerWithALongStoreQueueOffersItsViews(t *testing.T) {
	s := startLoadedPeakScript(t)
	slow := s.workers[0]
	s.limitListRateOf(slow, 17)
	before := slow.getViewBytes()
	s.measureRequests("the first two periods", 60*time.Second)
	s.measureRequests("the third period", 30*time.Second)
	percent := 100 * slow.getViewBytes() / before
	if t.Logf("the slow worker has %d%% of its earlier view bytes", percent); percent > 80 {
		t.Error("expected at most 80%")
	}
}
