package overload

import (
	"runtime"
	"testing"
	"time"
)

// offerReads makes one read every 10 µs during [start, end), and returns the times of those that were refused.
func offerReads(c *Controller, start, end time.Duration, isLate func(now time.Duration) bool) (refusedAt []time.Duration) {
	for now := start; now < end; now += 10 * time.Microsecond {
		if c.claimSample(now) && c.recordSample(now, isLate(now)) {
			refusedAt = append(refusedAt, now)
		}
	}
	return refusedAt
}

func isAlwaysLate(time.Duration) bool { return true }

func TestStandingQueueIsRefusedWithinTheBudget(t *testing.T) {
	refusedAt := offerReads(NewController(DefaultMaxDelay), 0, 3*time.Second, isAlwaysLate)
	if len(refusedAt) == 0 || refusedAt[0] < 900*time.Millisecond || refusedAt[0] > 1100*time.Millisecond {
		t.Fatalf("the first refusal is at %v, expected about 1s", refusedAt[:min(len(refusedAt), 1)])
	}
	if limit := 2*maxRefusalsPerCoreSecond*runtime.GOMAXPROCS(0) + 1; len(refusedAt) > limit || len(refusedAt) < limit/4 {
		t.Errorf("%d reads were refused in 2s, expected %d to %d", len(refusedAt), limit/4, limit)
	}
}

func TestBurstsAndPausesAreNotRefused(t *testing.T) {
	c := NewController(DefaultMaxDelay)
	refusedAt := offerReads(c, 0, 5*time.Second, func(now time.Duration) bool { return now%time.Second < 900*time.Millisecond })
	// The process is paused for a minute in the middle of a burst.
	refusedAt = append(refusedAt, offerReads(c, 5*time.Second, 5400*time.Millisecond, isAlwaysLate)...)
	refusedAt = append(refusedAt, offerReads(c, time.Minute, time.Minute+400*time.Millisecond, isAlwaysLate)...)
	if len(refusedAt) > 0 {
		t.Errorf("%d reads were refused from %v on, expected none", len(refusedAt), refusedAt[0])
	}
}

func TestNothingIsRefusedDuringSuspension(t *testing.T) {
	c := NewController(DefaultMaxDelay)
	c.Suspend()
	resumedAt := time.Duration(c.nextSampleAt.Load())
	refusedAt := offerReads(c, 0, resumedAt+2*time.Second, isAlwaysLate)
	if len(refusedAt) == 0 || refusedAt[0] < suspensionPeriod {
		t.Errorf("the first refusal is at %v, expected one after %v", refusedAt[:min(len(refusedAt), 1)], suspensionPeriod)
	}
}

func TestOverloadSparesTimelyReadsAndEnds(t *testing.T) {
	c := NewController(DefaultMaxDelay)
	offerReads(c, 0, 2*time.Second, isAlwaysLate)
	if refusedAt := offerReads(c, 2*time.Second, 2500*time.Millisecond, func(time.Duration) bool { return false }); len(refusedAt) > 0 {
		t.Errorf("%d timely reads were refused, expected none", len(refusedAt))
	}
	if refusedAt := offerReads(c, 2500*time.Millisecond, 2510*time.Millisecond, isAlwaysLate); len(refusedAt) == 0 {
		t.Error("no late read was refused 500ms after the last refusal, expected refusals without a new delay")
	}
	if refusedAt := offerReads(c, 4*time.Second, 4500*time.Millisecond, isAlwaysLate); len(refusedAt) > 0 {
		t.Errorf("%d reads of a burst after the overload were refused, expected none", len(refusedAt))
	}
}
