package scheduler

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// ErrHanging is the error of a request that was not sent, because its part of the store has stopped answering.
var ErrHanging = object.ErrUnavailable.Withf("the store has answered no request near this path for %v", hangFailureDelay)

// hangLimit is the circuit breaker of a top-level prefix. It covers only the kinds of the requests that have timed out,
// and the longest common prefix of their paths, so that one hanging file or directory does not stop its neighbors.
//
// Without it, retries keep an overloaded shard of the store from recovering, and each caller soon waits for that shard.
// It lets a few probes pass, each prompt answer pays for two more requests, and a late one leaves at most one of them.
//
// A slow part looks the same to attempts with a short timeout. So only the timeout of a long attempt confirms a hang,
// and a slow answer ends the limit and gives all covered attempts that timeout.
//
// An overloaded part also gives slow answers, and each worker of a large ring sends few requests to each of its prefixes.
// So for drainPeriod after any confirmation, the limit applies to all prefixes with recent timeouts, however slow they are.
type hangLimit struct {
	limiter
	commonPrefix object.Path
	kindMask     uint8
	// timeoutCount attempts have timed out since the latest answer. The first was sent at silentSince.
	timeoutCount            int
	silentSince, timedOutAt clock.Time
	// remainingAnswerCount is the consecutive answers that the prefix needs to be exempt from a drainPeriod.
	remainingAnswerCount int
	// isIsolated is true if the rest of the store has answered during the hang, as opposed to at the end of an outage.
	isIsolated bool
	// othersAnsweredAt is when such an answer was first seen, or 0.
	othersAnsweredAt clock.Time
	// longAttemptAt is when the latest attempt of this silence was given a long timeout, or 0.
	longAttemptAt       clock.Time
	isConfirmed, isSlow bool

	// isRecovering is true from the first answer after a limited hang until tokens reaches maxHangTokens.
	isRecovering, hasTimer bool
	tokens                 float64
	probes                 *probeBudget
}

// probeBudget is shared by the hanging prefixes of a worker, because one shard of the store has many.
type probeBudget struct {
	tokens     float64
	refilledAt clock.Time
	// timedOutAt is the latest timeout of a hanging prefix.
	timedOutAt      clock.Time
	hasFailureTimer bool
	// drainingUntil is drainPeriod after the latest confirmation of a hang.
	drainingUntil clock.Time
}

func (l *hangLimit) covers(r *Request, now clock.Time) bool {
	return l.kindMask&(1<<r.Kind) != 0 && now.Sub(l.timedOutAt) < hangMemory && r.Path.HasPrefix(l.commonPrefix)
}

// isSilentFor reports whether the covered requests have had only timeouts for at least duration.
func (l *hangLimit) isSilentFor(duration time.Duration, now clock.Time) bool {
	return l.timeoutCount >= minHangingCount && now.Sub(l.silentSince) >= duration
}

// isDraining reports whether the prefix may share a queue in the store in which a long attempt has timed out.
func (l *hangLimit) isDraining(now clock.Time) bool {
	return l.remainingAnswerCount > 0 && now < l.probes.drainingUntil
}

func (l *hangLimit) isLimiting(now clock.Time) bool {
	return l.isRecovering || l.isDraining(now) || l.isSilentFor(hangLimitDelay, now)
}

// selectMinTimeout returns the Request.MinTimeout of an attempt of r that is sent at now.
func (l *hangLimit) selectMinTimeout(r *Request, now clock.Time) time.Duration {
	needsLongAttempt := l.isSilentFor(0, now) && (l.longAttemptAt == 0 || now.Sub(l.longAttemptAt) >= longAttemptInterval)
	if (!l.isSlow && !needsLongAttempt) || !l.covers(r, now) {
		return 0
	}
	l.longAttemptAt = now
	return hangFailureDelay
}

func (l *hangLimit) recordResponse(s *Scheduler, r *Request, response Response) {
	latency := s.now.Sub(r.sentAt)
	// Unless a later one was answered, a new connection may only have waited to be accepted (connections.go).
	canBeShortage := response.IsNewConnection && s.concurrency.dials.newSentAt <= r.sentAt && l.timeoutCount == 0
	if response.isTimeout(latency) && !canBeShortage {
		l.recordTimeout(s, r)
	}
	if response.Outcome == OutcomeUnanswered || !l.covers(r, s.now) {
		return
	}
	if baseline := s.concurrency.latencies[getLatencyClass(r.Kind, response)].baseline; latency > max(promptLatency, 2*baseline) {
		l.tokens = min(l.tokens+tokensPerLateAnswer, 1)
	} else {
		l.tokens += tokensPerPromptAnswer
		if l.isSilentFor(hangLimitDelay, s.now) { // The other prefixes of its shard have probably recovered too.
			l.probes.tokens += tokensPerPromptAnswer
		}
	}
	if l.isSlow = latency > slowLatency && (l.isSlow || l.isSilentFor(0, s.now)); l.isSlow {
		l.timedOutAt = s.now // It would have timed out.
	}
	isOnlySlow := l.isSlow && !l.isDraining(s.now)
	l.isRecovering, l.timeoutCount = l.isLimiting(s.now) && l.tokens < maxHangTokens && !isOnlySlow, 0
	l.remainingAnswerCount = max(l.remainingAnswerCount-1, 0)
	s.dispatch(&l.limiter)
}

func (l *hangLimit) recordTimeout(s *Scheduler, r *Request) {
	if s.now.Sub(l.timedOutAt) >= hangMemory {
		l.timeoutCount, l.remainingAnswerCount, l.isRecovering, l.isSlow = 0, 0, false, false
	}
	if l.timeoutCount == 0 {
		l.silentSince, l.othersAnsweredAt, l.isIsolated = r.sentAt, 0, false
		l.longAttemptAt, l.isConfirmed = 0, false
		if !l.isRecovering && !l.isSlow && l.remainingAnswerCount == 0 {
			l.commonPrefix, l.kindMask, l.tokens = r.Path.Clone(), 0, 0
		}
	}
	for !r.Path.HasPrefix(l.commonPrefix) {
		l.commonPrefix = l.commonPrefix[:len(l.commonPrefix)-1]
	}
	l.kindMask |= 1 << r.Kind
	l.timeoutCount++
	isLongAttempt := s.now.Sub(r.sentAt) >= hangFailureDelay
	// A prefix whose timeouts begin during a drainPeriod is in another part of the store, and may be only slow.
	if isLongAttempt || l.isRecovering || l.remainingAnswerCount > 0 || s.now >= l.probes.drainingUntil {
		l.remainingAnswerCount = soundAnswerCount
	}
	if isLongAttempt {
		l.isConfirmed, l.isSlow, l.probes.drainingUntil = true, false, s.now.Add(drainPeriod)
	}
	l.timedOutAt = s.now
	if l.othersAnsweredAt != 0 {
		l.isIsolated = l.isIsolated || r.sentAt > l.othersAnsweredAt
	} else if s.concurrency.hasAnsweredAfter(l.silentSince) {
		l.othersAnsweredAt, l.isIsolated = s.now, s.now.Sub(l.silentSince) < hangLimitDelay
	}
	if l.isSilentFor(hangLimitDelay, s.now) {
		l.probes.timedOutAt = s.now
		if !l.probes.hasFailureTimer {
			s.failHangingRequests()
		}
	}
}

func (l *hangLimit) isAvailable(s *Scheduler) bool {
	if l.probes.tokens < probeBurst {
		l.probes.tokens = min(l.probes.tokens+probeRate*s.now.Sub(l.probes.refilledAt).Seconds(), probeBurst)
	}
	l.probes.refilledAt = s.now
	if l.tokens >= 1 || l.probes.tokens >= 1 || !l.isLimiting(s.now) {
		return true
	}
	if !l.hasTimer {
		l.hasTimer = true
		s.startTimer(maxTimerDelay, func() {
			l.hasTimer = false
			s.dispatch(&l.limiter)
		})
	}
	return false
}

func (l *hangLimit) acquire(*Request) {
	if l.tokens >= 1 {
		l.tokens--
	} else {
		l.probes.tokens = max(l.probes.tokens-1, 0)
	}
}

// failHangingRequests frees the callers of a lasting hang for the rest of the store. If that is silent too, they wait.
// It runs again for as long as probes time out.
func (s *Scheduler) failHangingRequests() {
	probes := &s.limits.probes
	if probes.hasFailureTimer = s.now.Sub(probes.timedOutAt) < hangLimitDelay; !probes.hasFailureTimer {
		return
	}
	s.startTimer(maxTimerDelay, s.failHangingRequests)
	for element := s.arrivals.Front(); element != nil; {
		r := element.Value.(*Request)
		element = element.Next()
		hang := &r.prefixLimit.hang
		isHanging := hang.isIsolated && hang.isConfirmed && hang.isSilentFor(hangFailureDelay, s.now) && hang.covers(r, s.now)
		if isHanging && r.Priority.Class == ClassForeground && s.now.Sub(r.submittedAt) >= maxTimerDelay {
			s.shedCount++
			s.reject(r, ErrHanging)
		}
	}
}
