package membership

import "time"

// The wait in a queue says little about speed: at the same load, one worker has none, and one that is a tenth slower has
// seconds. The time for which the queue is busy is proportional to both load and slowness, so workers compare that.
// A recovery or a cold start keeps the witnesses busy too, and a departure would add to their work.

// Load is what a worker has measured in one period.
type Load struct {
	// Backlog is the wait of peer messages, or 0 if that is too short to count.
	Backlog time.Duration
	// BusyTime is the time for which events ran or waited, and CPUTime is that of the whole process.
	BusyTime, CPUTime time.Duration
}

type loadState struct {
	// diskDelays has the results of Config.MeasureLoadDelay.
	diskDelays, backlogs               delayWindow
	busyTimes, cpuTimes, periodLengths delayWindow
	// busyPercent and cpuPercent are those of the whole window. One core is 100%.
	busyPercent, cpuPercent, latestCPUPercent int64
	// busyPercents has the busyPercent of each recent period. Heartbeats report the highest, since a slower worker is still
	// busy with a recovery when its witnesses have finished.
	busyPercents [busyPeakPeriodCount]int64
}

func (m *Machine) recordLoad(index int, periodLength time.Duration) {
	if m.config.MeasureLoadDelay != nil {
		m.diskDelays[index] = m.config.MeasureLoadDelay()
	}
	if m.config.MeasureLoad == nil {
		return
	}
	load := m.config.MeasureLoad()
	m.backlogs[index], m.busyTimes[index], m.cpuTimes[index], m.periodLengths[index] = load.Backlog, load.BusyTime, load.CPUTime, periodLength
	windowLength := m.periodLengths.getTotal()
	m.busyPercent, m.cpuPercent = int64(100*m.busyTimes.getTotal()/windowLength), int64(100*m.cpuTimes.getTotal()/windowLength)
	m.latestCPUPercent, m.busyPercents[m.periodCount%busyPeakPeriodCount] = int64(100*load.CPUTime/periodLength), m.busyPercent
}

func (m *Machine) getWitnessBusyPercent() int64 {
	return getUpperQuartile(m.witnesses, func(witness *contact) int64 { return witness.busyPercent })
}

// isShortOfCPU reports whether the machine is the reason for which this worker is busy. One that gets a whole core has
// more work than its witnesses, which a departure would only move.
func (m *Machine) isShortOfCPU() bool {
	return m.busyPercent > slowFactor*m.getWitnessBusyPercent() && m.cpuPercent < 100
}

// hasDelayOutlastedLoad reports whether this worker has been far behind its witnesses for longer than work can explain.
// One that is saturated or has a backlog collects the callers of the whole ring, whatever the reason.
func (m *Machine) hasDelayOutlastedLoad(hasBacklog bool) bool {
	if hasBacklog || m.busyPercent >= saturatedPercent {
		return m.delayedPeriodCount >= maxSaturatedPeriodCount
	}
	return m.delayedPeriodCount >= maxDelayedPeriodCount
}

// isRingBusy reports whether this worker is a member whose witnesses are so busy that no worker can be slowFactor times
// busier. Their work also delays the machine's network and timers.
func (m *Machine) isRingBusy() bool {
	return m.phase == PhaseMember && slowFactor*m.getWitnessBusyPercent() >= 100
}
