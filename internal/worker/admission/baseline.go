package admission

import "time"

const (
	baselineWindow = 2 * time.Second
	// With over maxBaselineCalls in progress, such as those from before the overload, a run time includes their queueing.
	// Expired slots let 80 calls a second start, so this allows run times of about 3 s.
	maxBaselineCalls = 4 * minLimit
	// The target is baselineFactor times the baseline. If the calls were in fact queueing, so many times as many run.
	baselineFactor = 1.5
	// A window with more than one wasted call per minSuccessesPerWaste successful ones discards the baseline.
	minSuccessesPerWaste = 8
)

// baseline learns the run time of calls that exceed their target even at the minimum limit. No limit shortens them, and
// one that stayed at its minimum would refuse most of a load that the worker can serve.
type baseline struct {
	// runTime is 0 while the usual target applies.
	runTime time.Duration
	window  baselineSamples
}

// baselineSamples describes the started calls that have returned since startedAt.
type baselineSamples struct {
	startedAt                 time.Time
	successCount, wastedCount int
	// The sums are of the successful calls' run times, in seconds.
	sum, sumOfSquares float64
	hadConcurrency    bool
}

func (b *baseline) getTargetRunTime() time.Duration {
	return time.Duration(baselineFactor * float64(b.runTime))
}

// recordCall adds a call that has returned after runTime. isAtMinimum tells whether few calls are in progress.
func (b *baseline) recordCall(now time.Time, runTime time.Duration, isWasted, isAtMinimum bool) {
	w := &b.window
	w.hadConcurrency = w.hadConcurrency || !isAtMinimum
	if isWasted {
		w.wastedCount++
	} else {
		w.successCount++
		w.sum += runTime.Seconds()
		w.sumOfSquares += runTime.Seconds() * runTime.Seconds()
	}
	if now.Sub(w.startedAt) < baselineWindow {
		return
	}
	if w.wastedCount*minSuccessesPerWaste > w.successCount {
		b.runTime = 0
	} else if !w.hadConcurrency && w.successCount >= minLimit && w.sum > 0 {
		// Like the limit, the mean weights each call by its run time.
		b.runTime = time.Duration(w.sumOfSquares / w.sum * float64(time.Second))
	}
	*w = baselineSamples{startedAt: now}
}
