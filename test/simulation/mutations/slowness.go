package main

// slownessMutations weaken the rules by which a slow worker leaves. They affect no safety rule, so only scripts catch them.
var slownessMutations = []mutation{
	removeRule("Slowness: a large ring does not wait for the end of a stall", membershipDirectory+"stall.go", " || len(m.order) > largeRingSize", ""),
	removeRule("Slowness: a stall is particular to one worker", membershipDirectory+"stall.go", "percent > 2*m.getWitnessLateTimerPercent()", "true"),
	removeRule("Slowness: a worker that gets CPU time is not stalled", membershipDirectory+"stall.go", " && m.latestCPUPercent < stalledCPUPercent", ""),
	removeRule("Slowness: one pause is no stall", membershipDirectory+"stall.go", "min(tickLateness/spacing, sampleCount)", "tickLateness / spacing"),
	removeRule("Slowness: a removal during a stall delays the join", membershipDirectory+"machine.go", "m.hasLateTimers(stallEndPercent)", "false"),
	removeRule("Slowness: a joiner samples its timers after a removal with late ones", membershipDirectory+"slowness.go", "m.tickCount <= stallSampleTicks || ", ""),
	removeRule("Slowness: a joiner waits for the end of a stall that it has found", membershipDirectory+"slowness.go", " || m.measure == MeasureStall", ""),
	removeRule("Slowness: a suspected stall starts at a member's threshold", membershipDirectory+"stall.go", " && m.config.Previous.SlowCount > 0", ""),
	removeRule("Slowness: a slow worker replaces a dead ring", membershipDirectory+"slowness.go", " && !m.isRingSilent()", ""),
	removeRule("Slowness: a ring that answers a join is not silent", membershipDirectory+"slowness.go", " && !m.hasJoinTarget()", ""),
	removeRule("Slowness: a lasting backlog counts", membershipDirectory+"load.go", "hasBacklog || ", ""),
	removeRule("Slowness: a lasting saturation counts", membershipDirectory+"load.go", " || m.busyPercent >= saturatedPercent", ""),
	removeRule("Slowness: a lasting delay counts in a busy ring", membershipDirectory+"load.go", "m.delayedPeriodCount >= maxDelayedPeriodCount", "false"),
	removeRule("Slowness: a lasting delay has no gap", membershipDirectory+"slowness.go", "m.delayedPeriodCount = 0", ""),
	removeRule("Slowness: busy witnesses explain a backlog", membershipDirectory+"load.go", "m.busyPercent > slowFactor*m.getWitnessBusyPercent() && ", ""),
	removeRule("Slowness: a worker's own work explains a backlog", membershipDirectory+"load.go", " && m.cpuPercent < 100", ""),
	removeRule("Slowness: a recovery outlasts that of the witnesses", membershipDirectory+"heartbeat.go", "slices.Max(m.busyPercents[:])", "m.busyPercent"),
	removeRule("Slowness: an unexplained backlog counts", membershipDirectory+"slowness.go", "isShortOfCPU := m.isShortOfCPU()", "isShortOfCPU := false"),
	removeRule("Slowness: a saturated worker delays its own timers", membershipDirectory+"slowness.go", "m.busyPercent >= saturatedPercent || ", ""),
	removeRule("Slowness: long round trips do not count during a recovery", membershipDirectory+"slowness.go", "m.isRingBusy() || ", ""),
	removeRule("Slowness: a recovery does not excuse a joiner", membershipDirectory+"load.go", "m.phase == PhaseMember && ", ""),
	removeRule("Slowness: slow workers share an epoch", membershipDirectory+"coordinator.go", "drainableCount-1", "0"),
}
