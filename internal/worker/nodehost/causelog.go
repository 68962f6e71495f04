package nodehost

import "github.com/loxbridge/ringcache/internal/protocol/membership"

// logChanges logs one line for each member that an epoch of this worker has added or removed.
func (h *host) logChanges(changes []membership.Change) {
	h.group.Go(func() {
		for _, change := range changes {
			h.config.Logger.Info("changed the ring", "epoch", change.Epoch, "cause", change.Cause,
				"member", change.Member.ID, "member_address", change.Member.Address, "unanswered_probes", change.ProbeCount)
		}
	})
}

func (h *host) logSlowness(slowness membership.Slowness) {
	h.group.Go(func() {
		h.config.Logger.Info("compared this worker with its witnesses",
			append([]any{"offers_to_leave", slowness.Measure.IsSlow()}, describeSlowness(slowness)...)...)
	})
}

func describeSlowness(s membership.Slowness) []any {
	return []any{
		"measure", string(s.Measure), "late_timer_percent", s.LateTimerPercent, "witness_late_timer_percent", s.WitnessLateTimerPercent,
		"latest_cpu_percent", s.LatestCPUPercent, "cpu_percent", s.CPUPercent, "busy_percent", s.BusyPercent,
		"witness_busy_percent", s.WitnessBusyPercent, "backlog_ms", s.Backlog.Milliseconds(), "disk_delay_ms", s.DiskDelay.Milliseconds(),
		"timer_delay_ms", s.TimerDelay.Milliseconds(), "round_trip_ms", s.RoundTrip.Milliseconds(), "witness_delay_ms", s.WitnessDelay.Milliseconds(),
	}
}
