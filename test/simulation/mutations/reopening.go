package main

// reopeningMutations remove one rule each by which the views of departed servers are replaced. None affects safety, so only
// the assertions of scripts catch them.
var reopeningMutations = []mutation{
	removeRule("Reopening: A successor shares the directory of a view with listings", "protocol/coherence/server_successor.go",
		"if request.HasListings && !w.isStandby && w.closedAt == 0 {", "if false {"),
	removeRule("Reopening: A successor releases the directory of a closed view", "protocol/coherence/server_successor.go",
		"s.releaseReference(w.registration)", ""),
	removeRule("Reopening: A successor's directories are within its memory limit", "protocol/coherence/server_successor.go",
		" && !s.memory.hasTooManyDirectories()", ""),
	removeRule("Reopening: Each settlement plans the views that are still orphaned", "protocol/coherence/sharer_watch.go",
		"\t\t\t}\n\t\t\ts.recovery.planReopening(w)\n", "\t\t\t\ts.recovery.planReopening(w)\n\t\t\t}\n"),
	removeRule("Reopening: A waiting listing starts it", "protocol/coherence/recovery_reopening.go",
		"w.reopening == nil && w.HasExtent && d.isOrphaned(w)", "false"),
	removeRule("Reopening: A removal restarts the timeout of a listing", "protocol/coherence/recovery_reopening.go",
		"d.plan.HasRemovalAfter(startedAt)", "startedAt == 0"),
	removeRule("Reopening: One for which listings wait joins no batch of rounds", "protocol/coherence/recovery_reopening.go",
		"v.update.addClient(scheduler.Priority{}, func(error) {})", "_ = scheduler.Priority{}"),
	removeRule("Reopening: A replacement that conflicts on everything is listed again", "protocol/coherence/server_open.go",
		"case request.IsReplacement && !v.isRefreshed &&", "case false &&"),
	removeRule("Reopening: Its misses are not reported", "protocol/coherence/owner_flight.go",
		"o.sharer.isOpenOrBeingReopened(w)", "o.isLive(w)"),
	removeRule("Reopening: A page that one view has gets no hedge", "protocol/coherence/page_hedge.go",
		"return w == nil || ", "return w != nil || w == nil || "),
	removeRule("Reopening: A page that waits for a home gets no hedge", "protocol/coherence/page_hedge.go",
		"case !r.registration.isActive():", "case false:"),
}
