package coherence

// A miss takes about as much CPU time as a page that is listed, which answers a thousand. Callers that are answered at once
// send their next misses, so in a cold start those would take most of the processors from the LISTs that end them. None of
// this file affects safety: a postponed flight has sent nothing yet.

// postponeFlight calls next when f should register and read the store. If range sync is loading its prefix and limits this
// worker, that is after a delay, which a view that opens with the path cuts short.
func (o *owner) postponeFlight(f *flight, next func()) {
	needsStore := f.isStrict || f.isCold() || len(f.waiters) == 0 || !f.hasOnlyClients()
	delay := o.recovery.getMissDelay(f.path, f.registration.getLoadTime()) - o.network.Now().Sub(f.getArrivalTime())
	if delay <= 0 || needsStore || o.isCovered(f.path) {
		next()
		return
	}
	o.network.CountEvent("miss_postponed")
	// Its caller would have sent many more requests meanwhile.
	o.planner.RecordMiss(f.path, LatencyBoundMiss)
	f.wasPostponed, f.resume = true, func() {
		if f.resume != nil && !f.isEnded {
			f.resume = nil
			o.searchViews(f, true, next)
		}
	}
	o.network.AfterFunc(delay, f.resume)
}
