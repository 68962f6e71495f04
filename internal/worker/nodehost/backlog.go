package nodehost

import (
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// minBacklog is the wait from which the event queue counts toward the worker's slowness. Bursts cause shorter ones.
const minBacklog = 500 * time.Millisecond

// joinGracePeriod is how long after a join the event queue does not count. A joiner has a backlog until it has its replicas.
const joinGracePeriod = 30 * time.Second

// backlogProbe measures how long peer messages wait. Heartbeats overtake them, so membership would not notice a worker
// that has too little CPU for its share of the load. Only events use it.
type backlogProbe struct {
	// queuedAt is not zero while the probe waits.
	queuedAt time.Time
	lastWait time.Duration
	// graceEndsAt is joinGracePeriod after the latest call of restartGrace.
	graceEndsAt time.Time
}

func (p *backlogProbe) restartGrace() { p.graceEndsAt = time.Now().Add(joinGracePeriod) }

// measureBacklog returns the wait of the latest probe, or 0 if that is under minBacklog or in the grace period, and queues the next one.
func (p *backlogProbe) measureBacklog(queue *eventQueue) time.Duration {
	wait := p.lastWait
	if p.queuedAt.IsZero() {
		p.queuedAt = time.Now()
		queue.push(shared, func() { p.queuedAt, p.lastWait = time.Time{}, time.Since(p.queuedAt) })
	} else {
		wait = time.Since(p.queuedAt)
	}
	if wait < minBacklog || time.Now().Before(p.graceEndsAt) {
		return 0
	}
	return wait
}

// newLoadMeter returns the MeasureLoad of a new incarnation. One whose predecessor was slow gets no grace period.
func (r *Runtime) newLoadMeter(wasSlow bool) func() membership.Load {
	var probe backlogProbe
	var previous membership.Load
	return func() membership.Load {
		isNew := previous == membership.Load{}
		if (isNew || r.node.Network.Settled == nil) && !wasSlow {
			probe.restartGrace()
		}
		total := membership.Load{BusyTime: r.queue.getBusyTime(), CPUTime: getProcessCPUTime()}
		if isNew {
			previous = total
		}
		load := membership.Load{
			Backlog: probe.measureBacklog(&r.queue), BusyTime: total.BusyTime - previous.BusyTime, CPUTime: total.CPUTime - previous.CPUTime,
		}
		previous = total
		return load
	}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
