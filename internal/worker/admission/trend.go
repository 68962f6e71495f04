package admission

import "time"

// A backlog is draining if the arrivals of the latest trendPeriod were under drainingLoad of its starts.
const trendPeriod, drainingLoad = time.Second, 0.75

// A queue is growing for growthPeriod after it has exceeded its last peak by growthFactor.
const growthFactor, growthPeriod = 1.1, 4 * time.Second

// queueTrend tells the remainder of an overload that has ended from the queue of a fixed number of clients.
type queueTrend struct {
	// The counts are since countedAt.
	arrivedCount, startedCount, finishedCount int
	countedAt                                 time.Time
	// These describe the period before that. finishRate is the calls per second whose clients were still waiting.
	isDraining bool
	finishRate float64
}

// queuePeak is the last length of a queue that was clearly above all earlier ones, since it was empty.
type queuePeak struct {
	length    int
	reachedAt time.Time
}

func (p *queuePeak) update(length int, now time.Time) {
	if length == 0 || float64(length) > growthFactor*float64(p.length) {
		*p = queuePeak{length, now}
	}
}

func (p *queuePeak) isGrowing(now time.Time) bool { return now.Sub(p.reachedAt) < growthPeriod }

func (t *queueTrend) update(now time.Time) {
	if elapsed := now.Sub(t.countedAt); elapsed >= trendPeriod {
		*t = queueTrend{
			countedAt: now, isDraining: float64(t.arrivedCount) < drainingLoad*float64(t.startedCount),
			finishRate: float64(t.finishedCount) / elapsed.Seconds(),
		}
	}
}

// shouldPassBacklog reports whether the newest call of root goes first. Spare capacity then serves the older ones.
func (t *queueTrend) shouldPassBacklog(now time.Time, root *flow) bool {
	return t.isDraining && now.Sub(root.getOldest().arrivedAt) > 2*trendPeriod && now.Sub(root.getNewest().arrivedAt) < trendPeriod
}
