package scheduler

import (
	"math"

	"github.com/loxbridge/ringcache/internal/clock"
)

// dialHistory tells a shortage of connections, as in a store without free file descriptors, from the other causes of
// an unanswered request on a new connection. Beside a hanging path, a later new connection is answered. Refused dials
// are an outage unless a later request is answered on a reused connection. Any other timeout counts as a shortage: a
// worker that has no working connection cannot tell it from a pause of the store.
type dialHistory struct {
	// newSentAt and reusedSentAt are the latest times at which an answered request was sent, by kind of connection.
	newSentAt, reusedSentAt clock.Time
	// failedCount requests on new connections, of which the first was sent at failedSentAt, await that distinction.
	// hasUnrefusedFailure is true if the store's kernel may have completed one of those connections.
	failedCount         int
	failedSentAt        clock.Time
	hasUnrefusedFailure bool

	// loweredAt is the latest shortage, and scarceAt the latest that freeing connections can relieve.
	loweredAt, scarceAt, releasedAt, idleClosedAt clock.Time
	hasRecoveryTimer                              bool
}

func (d *dialHistory) isRecovering(now clock.Time) bool { return now.Sub(d.loweredAt) >= recoveryDelay }

func (l *concurrencyLimit) updateConnectionLimit(s *Scheduler, r *Request, response Response) {
	d := &l.dials
	switch {
	case response.Outcome == OutcomeUnanswered && response.IsNewConnection:
		if d.failedCount == 0 {
			d.failedSentAt, d.hasUnrefusedFailure = r.sentAt, false
		}
		d.failedCount++
		d.hasUnrefusedFailure = d.hasUnrefusedFailure || !response.IsRefused
	case response.Outcome == OutcomeUnanswered:
	case response.IsNewConnection:
		d.newSentAt = max(d.newSentAt, r.sentAt)
		growth := growthPerDial
		if d.isRecovering(s.now) {
			growth = recoveryGrowthPerDial
		}
		l.connectionLimit = min(l.connectionLimit+growth, MaxConnections)
	default:
		d.reusedSentAt = max(d.reusedSentAt, r.sentAt)
		l.connectionLimit = min(l.connectionLimit+l.getUrgency()/(roundTripsPerDial*l.connectionLimit), MaxConnections)
	}
	switch {
	case d.failedCount == 0:
	case d.newSentAt > d.failedSentAt:
		d.failedCount = 0
	case d.hasUnrefusedFailure || d.reusedSentAt > d.failedSentAt:
		l.lowerConnectionLimit(s)
		d.failedCount = 0
	}
}

// lowerConnectionLimit moves the limit toward the number of connections that work.
func (l *concurrencyLimit) lowerConnectionLimit(s *Scheduler) {
	d := &l.dials
	workingCount := min(l.connectionLimit, float64(l.connectionCount)) - 1
	limit := max(workingCount, l.connectionLimit*math.Pow(1-maxDecreasePerDial, float64(d.failedCount)))
	if d.hasUnrefusedFailure {
		d.scarceAt = s.now
		if s.now.Sub(d.releasedAt) > releaseInterval {
			limit, d.releasedAt = limit*(1-releasedFraction/l.getUrgency()), s.now
		}
	}
	l.connectionLimit, d.loweredAt = max(limit, minConnections), s.now
	if !d.hasRecoveryTimer {
		l.recoverConnectionLimit(s)
	}
}

// recoverConnectionLimit raises the limit with time, because long transfers and an idle worker give few responses.
// While short requests wait for a connection, their dials raise it, so that a lasting shortage is not overrun.
func (l *concurrencyLimit) recoverConnectionLimit(s *Scheduler) {
	if l.dials.isRecovering(s.now) && l.arrivals.Len() == 0 {
		l.connectionLimit = min(2*l.connectionLimit, MaxConnections)
	}
	if l.dials.hasRecoveryTimer = l.connectionLimit < MaxConnections; l.dials.hasRecoveryTimer {
		s.startTimer(recoveryInterval, func() { l.recoverConnectionLimit(s) })
	}
}

// takeIdleClosing reports whether the idle connections are due to be closed. After an unanswered request they are
// suspect: the kernel completes connections that the store has never accepted. After a refused dial they are kept,
// because they cannot be replaced.
func (d *dialHistory) takeIdleClosing(now clock.Time, response Response) bool {
	isScarce := d.scarceAt != 0 && now.Sub(d.scarceAt) < scarcityDuration
	isSuspect := response.Outcome == OutcomeUnanswered && !response.IsRefused
	if (!isScarce && !isSuspect) || now.Sub(d.idleClosedAt) < idleClosingInterval {
		return false
	}
	d.idleClosedAt = now
	return true
}
