package policy

import (
	"math"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// DecayingSum is a sum whose terms decay exponentially.
type DecayingSum struct {
	value     float64
	updatedAt clock.Time
}

// Get returns the sum at now.
func (s *DecayingSum) Get(now clock.Time, timeConstant time.Duration) float64 {
	return s.value * math.Exp(-now.Sub(s.updatedAt).Seconds()/timeConstant.Seconds())
}

// Add adds a term at now.
func (s *DecayingSum) Add(term float64, now clock.Time, timeConstant time.Duration) {
	s.value, s.updatedAt = s.Get(now, timeConstant)+term, now
}

// MissRate is the misses that a view has saved.
type MissRate struct {
	timing   *Timing
	misses   DecayingSum
	openedAt clock.Time
	// UsedAt is the time of the latest use, or 0.
	UsedAt       clock.Time
	longestPause time.Duration
}

// NewMissRate returns the MissRate of a view that opens at now.
func NewMissRate(timing *Timing, now clock.Time) MissRate {
	return MissRate{timing: timing, openedAt: now}
}

// Record records a use that has saved missCount misses.
func (d *MissRate) Record(missCount float64, now clock.Time) {
	d.misses.Add(missCount, now, d.timing.Staleness)
	if pause := d.GetIdleTime(now); pause < d.timing.Staleness {
		d.longestPause = max(d.longestPause, pause)
	}
	d.UsedAt = now
}

// GetAge returns the time since the view opened.
func (d *MissRate) GetAge(now clock.Time) time.Duration { return now.Sub(d.openedAt) }

// GetIdleTime returns the time since the view was last used or opened.
func (d *MissRate) GetIdleTime(now clock.Time) time.Duration {
	return now.Sub(max(d.UsedAt, d.openedAt))
}

// PredictMisses returns the misses that the next period would have without the view. It is 0 once the view has been
// idle for much longer than between any two uses, as it is behind readers in key order.
func (d *MissRate) PredictMisses(now clock.Time) float64 {
	if d.GetIdleTime(now) > 2*(d.longestPause+d.timing.Lead) {
		return 0
	}
	age := max(d.GetAge(now), d.timing.Margin)
	return d.misses.Get(now, d.timing.Staleness) / -math.Expm1(-age.Seconds()/d.timing.Staleness.Seconds())
}

// JustifiesList is the cost rule: it reports whether the predicted misses cost more than LISTs of the given cost.
// The previous LIST was useful for lifetime, and the next one is expected to be as well.
func (d *MissRate) JustifiesList(cost float64, lifetime time.Duration, now clock.Time) bool {
	return d.PredictMisses(now)*min(lifetime.Seconds()/d.timing.Staleness.Seconds(), 1) >= cost
}

// IsProven reports whether the view has already saved several times its cost.
func (d *MissRate) IsProven(cost float64, now clock.Time) bool {
	return d.misses.Get(now, d.timing.Staleness) >= ProofFactor*cost
}
