package router

// CountRelayWaiters returns the number of callers whose shared request has not been sent.
func (r *Router) CountRelayWaiters() int {
	return r.lookupCombiner.countWaiters() + r.listingCombiner.countWaiters()
}

func (c *combiner[Key, Result]) countWaiters() (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shared := range c.waiting {
		if shared != nil {
			count += int(shared.references.Load()) - 1
		}
	}
	return count
}

// MaxParallelGoroutines is the limit that all batches of a router share.
const MaxParallelGoroutines = maxParallelGoroutines

// GetHeldBytes returns the part of Config.ReadAheadBytes that is in use.
func (r *Router) GetHeldBytes() int64 { return r.heldBytes.Load() }

// IsUnreachable reports whether a call to the worker at address has ended in a disconnect.
func (r *Router) IsUnreachable(address string) bool { return r.getTarget(address).isUnreachable.Load() }

// MaxRefusedS3Requests is the number of S3 requests that can wait after a refusal.
const MaxRefusedS3Requests = maxRefusedS3Requests

// CountAvailableHedges returns the number of hedges that may fail before the router starts no more.
func (r *Router) CountAvailableHedges() int { return int(maxHedgeDebt-r.hedgeDebt.Load()) / hedgeCost }

// PollRing asks for the ring as the router does once per RingPollInterval.
func (r *Router) PollRing() { r.refreshRing(false, 0) }

// IsRingWatched reports whether enough members hold a watch of the router's ring.
func (r *Router) IsRingWatched() bool { return r.table.Load().isWatched() }

// HasAllRefusalSlots reports whether no request holds a refusal slot. It acquires them all.
func (r *Router) HasAllRefusalSlots() bool { return r.refusalSlots.TryAcquire(maxRefusedS3Requests) }
