package scheduler

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// pacer spaces the LISTs with Priority.IsPaced evenly, so that parsing their pages takes 1/pacingFactor of one processor.
// A parse is timed with its wait for a processor, so a worker that is short of CPU sends fewer.
type pacer struct {
	limiter
	// parseDuration is the smoothed Response.LocalDuration of LISTs.
	parseDuration time.Duration
	// nextSendAt is the earliest time at which a request may pass.
	nextSendAt clock.Time
	hasTimer   bool
}

func (p *pacer) isAvailable(s *Scheduler) bool {
	p.nextSendAt = max(p.nextSendAt, s.now.Add(-maxPacingLag))
	if s.now >= p.nextSendAt {
		return true
	}
	if !p.hasTimer {
		p.hasTimer = true
		s.startTimer(p.nextSendAt.Sub(s.now), func() {
			p.hasTimer = false
			s.dispatch(&p.limiter)
		})
	}
	return false
}

func (p *pacer) acquire(*Request) { p.nextSendAt = p.nextSendAt.Add(pacingFactor * p.parseDuration) }

func (p *pacer) recordParse(duration time.Duration) {
	p.parseDuration += (min(duration, maxParseDuration) - p.parseDuration) / latencySmoothing
}
