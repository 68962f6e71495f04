package membership

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A worker that is short of CPU or loses packets sees long round trips to all its witnesses, and each of them sees them
// only to that worker. So a worker's delay is the longest round trip outside its slowest links, or that of its timers or
// its disk. If that is far above its witnesses' own delays, it offers to leave, and joins again once it is normal.

// delayWindow has the longest delay of each recent period.
type delayWindow [delayPeriodCount]time.Duration

// getDelay returns the delay that periodCount periods have reached.
func (w delayWindow) getDelay(periodCount int) time.Duration {
	slices.Sort(w[:])
	return w[len(w)-periodCount]
}

func (w *delayWindow) getSum() (sum time.Duration) {
	for _, delay := range w {
		sum += min(delay, 2*slowDelay)
	}
	return sum
}

// delayRecord is kept for each witness.
type delayRecord struct {
	delays *delayWindow
	// referenceDelay is the witness's own delay.
	referenceDelay time.Duration
}

type slowDeparture struct {
	id     string
	leftAt clock.Time
}

type slownessState struct {
	// localDelays has the lateness of ticks and the result of MeasureLoadDelay, and loadDelays only the latter.
	localDelays, loadDelays delayWindow
	periodCount             int
	periodStartedAt         clock.Time
	referenceDelay          time.Duration
	isSlow                  bool
	// slowEndTick is the last tick in which this worker's offer to leave can explain its removal.
	slowEndTick int
	// slowDepartures are the workers that this one, as a candidate, knows to be out of the ring for being slow.
	slowDepartures []slowDeparture
}

var errSlow = errors.New("this worker left the ring because its CPU, disk or network was slow, and waits until it has recovered")

// recordDelay counts a round trip in the period of its start, so that one stall affects one period.
func (m *Machine) recordDelay(witness *contact, heartbeat *Message, now clock.Time) {
	index := m.periodCount % delayPeriodCount
	if heartbeat.Echo < m.periodStartedAt {
		index = (index + delayPeriodCount - 1) % delayPeriodCount
	}
	witness.delays[index], witness.referenceDelay = max(witness.delays[index], now.Sub(heartbeat.Echo)), heartbeat.Delay
}

// sampleDelays lets a small ring that has seen a long round trip send as many heartbeats as a large one.
func (m *Machine) sampleDelays() {
	if !m.hasRoundTripOver(slowDelay) {
		return
	}
	roundCount := (2*witnessRadius-1)/len(m.witnesses) + 1
	for round := 1; round < roundCount; round++ {
		m.host.AfterFunc(tickInterval*time.Duration(round)/time.Duration(roundCount), func() {
			for _, witness := range m.witnesses {
				if m.phase < PhaseDeparted && !witness.isSuspect() {
					m.sendHeartbeat(witness, nil, true)
				}
			}
		})
	}
}

// sampleTimerDelays measures whether the process is stopped periodically. Its ticks can keep in step with the periods in
// which it runs, and replies arrive within those.
func (m *Machine) sampleTimerDelays(now clock.Time) {
	const sampleCount, phaseCount = 4, 5
	wasSlow := m.phase == PhaseJoining && m.config.Previous.SlowCount > 0
	if !wasSlow && !m.hasRoundTripOver(slowDelay/8) {
		return
	}
	index := m.periodCount % delayPeriodCount
	for sample := range sampleCount {
		offset := tickInterval * time.Duration(sample*phaseCount+m.tickCount%phaseCount) / (sampleCount * phaseCount)
		m.host.AfterFunc(offset, func() { m.localDelays[index] = max(m.localDelays[index], m.host.Now().Sub(now)-offset) })
	}
}

func (m *Machine) hasRoundTripOver(limit time.Duration) bool {
	return slices.ContainsFunc(m.witnesses, func(witness *contact) bool { return slices.Max(witness.delays[:]) > limit })
}

// assessDelay runs in each tick, and ends the current period if it is over.
func (m *Machine) assessDelay(now clock.Time, tickLateness time.Duration) {
	m.sampleDelays()
	m.sampleTimerDelays(now)
	index := m.periodCount % delayPeriodCount
	m.localDelays[index] = max(m.localDelays[index], tickLateness)
	if now.Sub(m.periodStartedAt) < delayPeriod-tickInterval/2 {
		return
	}
	if m.config.MeasureLoadDelay != nil {
		m.loadDelays[index] = m.config.MeasureLoadDelay()
		m.localDelays[index] = max(m.localDelays[index], m.loadDelays[index])
	}
	own := m.computeOwnDelays((len(m.witnesses) + 3) / 4)
	m.referenceDelay = own.getDelay(referencePeriodCount)
	delay := own.getDelay(slowPeriodCount)
	if m.phase == PhaseJoining { // stricter, so that it does not flap
		delay = m.computeOwnDelays(len(m.witnesses) / 4).getDelay(1)
	}
	m.isSlow = len(m.witnesses) > 1 && delay > slowDelay && delay > slowFactor*m.getWitnessDelay()
	if m.isSlow {
		m.slowEndTick = m.tickCount + drainTimeoutTicks
	}
	m.periodCount, m.periodStartedAt = m.periodCount+1, now
	m.localDelays[m.periodCount%delayPeriodCount] = 0
	for _, witness := range m.witnesses {
		witness.delays[m.periodCount%delayPeriodCount] = 0
	}
}

// computeOwnDelays leaves out the excludedCount slowest links.
func (m *Machine) computeOwnDelays(excludedCount int) delayWindow {
	own := m.localDelays
	links := slices.SortedStableFunc(slices.Values(m.witnesses), func(a, b *contact) int {
		return cmp.Compare(a.delays.getSum(), b.delays.getSum())
	})
	for _, link := range links[:len(links)-excludedCount] {
		for index, delay := range link.delays {
			own[index] = max(own[index], delay)
		}
	}
	return own
}

// getWitnessDelay returns the upper quartile of the witnesses' delays.
func (m *Machine) getWitnessDelay() time.Duration {
	var delays []time.Duration
	for _, witness := range m.witnesses {
		delays = append(delays, witness.referenceDelay)
	}
	slices.Sort(delays)
	return delays[len(delays)*3/4]
}

// checkRecovery returns an error while a joiner that was slow has not had normal round trips for a whole window, or one
// that lacked connections has not opened one.
func (m *Machine) checkRecovery() error {
	if m.awaitsConnection {
		return errNoConnection
	}
	if m.config.Previous.SlowCount > 0 && (m.periodCount <= delayPeriodCount || m.isSlow) {
		return errSlow
	}
	return nil
}

func (m *Machine) countSlowDrain() {
	m.slowCount = 1
	if m.loadDelays.getDelay(referencePeriodCount) > slowDelay {
		m.slowCount = loadDrainCount
	}
	if len(m.order) > largeRingSize {
		m.slowCount = largeRingDrainCount
	}
	if m.host.Now().Sub(m.joinedAt) < slowWorkerRetention {
		m.slowCount += m.config.Previous.SlowCount
	}
}

// recordSlowDepartures runs at adoption, while the contacts are still those of previous.
func (m *Machine) recordSlowDepartures(previous *ring.Ring) {
	for _, peer := range m.peers {
		if peer.departure.slowEndTick >= m.tickCount && m.current.FindMember(peer.Incarnation) == nil {
			m.slowDepartures = append(m.slowDepartures, slowDeparture{previous.FindMember(peer.Incarnation).ID, m.adoptedAt})
		}
	}
	m.slowDepartures = slices.DeleteFunc(m.slowDepartures, func(departure slowDeparture) bool {
		return slices.ContainsFunc(m.current.Members, func(member ring.Member) bool { return member.ID == departure.id })
	})
}

func (m *Machine) canDrainSlowWorker(now clock.Time) bool {
	m.slowDepartures = slices.DeleteFunc(m.slowDepartures, func(departure slowDeparture) bool {
		return now.Sub(departure.leftAt) >= slowWorkerRetention
	})
	workerCount := len(m.order) + len(m.slowDepartures)
	limit := max(1, workerCount/membersPerSlowWorker)
	if workerCount > largeRingSize {
		limit = workerCount / membersPerSlowWorkerOfLargeRing
	}
	return len(m.slowDepartures) < limit && m.backoffLevel == 0 && m.settledEpoch >= m.current.Epoch
}
