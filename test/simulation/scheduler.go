package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// event is a callback at a real time. An event of a process waits while that is paused, and is lost if it has exited.
type event struct {
	at       time.Duration
	sequence uint64
	process  *process
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.sequence < other.sequence)
}

// eventQueue is a binary heap. container/heap would allocate for each event.
type eventQueue []event

func (q *eventQueue) push(e event) {
	heap := append(*q, e)
	index := len(heap) - 1
	for ; index > 0 && e.isBefore(&heap[(index-1)/2]); index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *q = e, heap
}

func (q *eventQueue) pop() event {
	heap := *q
	first, last := heap[0], heap[len(heap)-1]
	heap[len(heap)-1] = event{}
	heap = heap[:len(heap)-1]
	index := 0
	for child := 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].isBefore(&heap[child]) {
			child++
		}
		if !heap[child].isBefore(&last) {
			break
		}
		heap[index] = heap[child]
	}
	if len(heap) > 0 {
		heap[index] = last
	}
	*q = heap
	return first
}

// scheduler holds real time, which no worker can read, and the only source of randomness.
type scheduler struct {
	now          time.Duration
	queue        eventQueue
	lastSequence uint64
	eventCount   int
	// digest summarizes the order and times of all events so far.
	digest uint64
	random *rand.Rand
}

// schedule runs callback after delay, as an event of p, which can be nil.
func (s *scheduler) schedule(p *process, delay time.Duration, callback func()) {
	s.lastSequence++
	s.queue.push(event{s.now + max(delay, 0), s.lastSequence, p, callback})
}

func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a uniform duration from low to high.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawScaledDuration returns a duration up to high whose order of magnitude is uniform over a factor of 256.
func (s *scheduler) drawScaledDuration(high time.Duration) time.Duration {
	high >>= s.random.IntN(8)
	return s.drawDuration(high/2, high)
}

func pick[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// pickWeighted returns an index with a probability proportional to its weight, or -1 if all weights are 0.
func pickWeighted(random *rand.Rand, weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	if total == 0 {
		return -1
	}
	index := 0
	for remaining := random.IntN(total); remaining >= weights[index]; index++ {
		remaining -= weights[index]
	}
	return index
}

// runUntil runs events until real time reaches deadline, a check fails, or isDone, which can be nil, returns true.
// It is reentrant: a process that is paused in the middle of an event calls it, so that the others go on.
func (s *simulation) runUntil(deadline time.Duration, isDone func() bool) bool {
	for s.failure == nil && len(s.queue) > 0 && s.queue[0].at <= deadline {
		if isDone != nil && isDone() {
			return true
		}
		e := s.queue.pop()
		s.now = max(s.now, e.at)
		s.eventCount++
		s.digest = (s.digest ^ uint64(e.at) ^ e.sequence<<40) * 0x100000001b3
		if e.process == nil {
			e.run()
		} else {
			e.process.runEvent(e.run)
		}
		if s.eventCount > s.eventLimit {
			s.failf("the run has taken over %d events, so the protocol does not quiesce", s.eventLimit)
		}
	}
	s.now = max(s.now, deadline)
	return isDone != nil && isDone()
}

// maxDriftPPM is the drift that the protocol assumes, 1%, in parts per million.
const maxDriftPPM = 10_000

// driftingClock is one machine's CLOCK_BOOTTIME. It runs through pauses, at a constant rate.
type driftingClock struct {
	initialTime clock.Time
	driftPPM    int64
	last        clock.Time
}

func (c *driftingClock) convert(now time.Duration) clock.Time {
	return c.initialTime.Add(now + now*time.Duration(c.driftPPM)/1e6)
}

func (c *driftingClock) read(now time.Duration) clock.Time {
	c.last = max(c.last+1, c.convert(now))
	return c.last
}

// computeRealDelay returns the real time from now after which the clock has advanced by delay from its last reading.
func (c *driftingClock) computeRealDelay(now, delay time.Duration) time.Duration {
	if delay <= 0 {
		return 0
	}
	delay += max(c.last.Sub(c.convert(now)), 0)
	return delay*1e6/time.Duration(1e6+c.driftPPM) + 3
}
