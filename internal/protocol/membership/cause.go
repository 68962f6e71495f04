package membership

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/ring"
)

// Measure names the measurement by which a worker is slow.
type Measure string

// The measures. MeasureNone means that the worker is not slow, and MeasureLoad that only its work makes it so.
const (
	MeasureNone       Measure = "none"
	MeasureLoad       Measure = "load"
	MeasureStall      Measure = "stall"
	MeasureDisk       Measure = "disk"
	MeasureBacklog    Measure = "backlog"
	MeasureTimers     Measure = "timers"
	MeasureRoundTrips Measure = "round_trips"
)

// IsSlow reports whether a member offers to leave under this measure.
func (m Measure) IsSlow() bool { return m != MeasureNone && m != MeasureLoad }

// Slowness has the values on which a worker decides whether it is slow. Those of the witnesses are upper quartiles.
type Slowness struct {
	Measure Measure
	// LateTimerPercent and LatestCPUPercent are of the last one to two seconds, and the others of the last twelve.
	LateTimerPercent, WitnessLateTimerPercent int64
	LatestCPUPercent, CPUPercent              int64
	BusyPercent, WitnessBusyPercent           int64
	// The worker's own delays are those that it has reached in most of those seconds.
	DiskDelay, Backlog, TimerDelay, RoundTrip, WitnessDelay time.Duration
}

func (m *Machine) getSlowness() Slowness {
	return Slowness{
		Measure: m.measure, LateTimerPercent: m.getLateTimerPercent(), WitnessLateTimerPercent: m.getWitnessLateTimerPercent(),
		LatestCPUPercent: m.latestCPUPercent, CPUPercent: m.cpuPercent, BusyPercent: m.busyPercent, WitnessBusyPercent: m.getWitnessBusyPercent(),
		DiskDelay: m.diskDelays.getDelay(slowPeriodCount), Backlog: m.backlogs.getDelay(slowPeriodCount),
		TimerDelay: m.timerDelays.getDelay(slowPeriodCount), WitnessDelay: m.getWitnessDelay(),
		RoundTrip: m.computeRoundTrips((len(m.witnesses) + 3) / 4).getDelay(slowPeriodCount),
	}
}

// Change is the addition or removal of one member, as the writer of Epoch saw it.
type Change struct {
	Epoch  uint64
	Member ring.Member
	// Cause is "joined", "replaced" (by a joiner with its ID), "drained", "slow", "refused" or "silent".
	Cause string
	// ProbeCount is the number of consecutive ticks in which the member has left a probe unanswered.
	ProbeCount int
}

// listChanges describes the next epoch, which has members.
func (m *Machine) listChanges(members, joiners []ring.Member, failed, leaving []ring.Incarnation) (changes []Change) {
	for _, member := range m.current.Members {
		if slices.Contains(members, member) {
			continue
		}
		change, peer := Change{Epoch: m.current.Epoch + 1, Member: member, Cause: "replaced"}, m.contacts[member.Incarnation]
		if peer != nil {
			change.ProbeCount = peer.probeCount
		}
		switch isFailed, isLeaving := slices.Contains(failed, member.Incarnation), slices.Contains(leaving, member.Incarnation); {
		case isFailed && peer != nil && peer.isRefusing:
			change.Cause = "refused"
		case isFailed:
			change.Cause = "silent"
		case isLeaving && m.tickCount <= m.getDepartureRequest(member.Incarnation).drainEndTick:
			change.Cause = "drained"
		case isLeaving:
			change.Cause = "slow"
		}
		changes = append(changes, change)
	}
	for _, joiner := range joiners {
		changes = append(changes, Change{Epoch: m.current.Epoch + 1, Member: joiner, Cause: "joined"})
	}
	return changes
}
