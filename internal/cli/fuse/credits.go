package fuse

import "sync/atomic"

// A speculative request costs speculationCost credits, and each event that would have made one useful earns
// speculationReward. So after a burst of maxCredits, the wasted requests are at most a quarter of those events.
const (
	speculationCost   = 4
	speculationReward = 5
	maxCredits        = 64 * speculationCost
)

// creditTable limits one kind of speculative request for each key. Keys that collide share their credits.
type creditTable [1024]atomic.Int32

func (t *creditTable) getBalance(key uint64) *atomic.Int32 { return &t[key%uint64(len(t))] }

func (t *creditTable) addReward(key uint64) {
	if balance := t.getBalance(key); balance.Load() < maxCredits {
		balance.Add(speculationReward)
	}
}

func (t *creditTable) canSpend(key uint64) bool { return t.getBalance(key).Load() >= speculationCost }

func (t *creditTable) trySpend(key uint64) bool {
	canSpend := t.canSpend(key)
	if canSpend {
		t.getBalance(key).Add(-speculationCost)
	}
	return canSpend
}

func (t *creditTable) reset(key uint64) { t.getBalance(key).Store(0) }
