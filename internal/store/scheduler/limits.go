package scheduler

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// rateLimit is the request limit of a top-level prefix, or the one that the prefixes of a bucket share.
type rateLimit struct {
	limiter
	controller rateController
	// throttledAt is the time of the latest 503 that lowered the rate.
	throttledAt clock.Time
	hasTimer    bool

	// A shared limit admits everything unless it is backing off.
	isShared bool
	// recentThrottles, of a shared limit, has the latest distinct prefixes that were throttled below their own rates.
	recentThrottles [maxSeparatePrefixes]prefixThrottle
	// throttledFraction, of a shared limit, is the smoothed fraction of its requests whose prefixes had a recent 503.
	throttledFraction float64
	// firstThrottleFraction, of a shared limit, is the smoothed fraction of 503s among its first attempts outside LIST bursts.
	firstThrottleFraction float64
	// A prefix passes the shared limit for its next remainingTrial requests, which were trialLength after its last 503.
	remainingTrial, trialLength int
	// waitingCount, of a prefix, is the number of its requests at any limiter.
	waitingCount int
	hang         hangLimit
	// excessAt, of a prefix, has its latest call of RecordExcess by access key ID. The empty ID has the latest of all.
	excessAt map[string]clock.Time
}

type prefixThrottle struct {
	prefixHash uint64
	time       float64
}

// limitTable has two generations of limits: one that is unused for a whole generation is dropped.
type limitTable struct {
	current, previous map[object.Path]*rateLimit
	probes            probeBudget
}

// getSharedName returns the name of the shared limit of path's bucket. Unlike a prefix, it has no slash.
func getSharedName(path object.Path) object.Path { return object.Path(path.Bucket()) }

func (t *limitTable) find(name object.Path) *rateLimit {
	if limit := t.current[name]; limit != nil {
		return limit
	}
	return t.previous[name]
}

func (t *limitTable) findOrCreate(name object.Path, now clock.Time) *rateLimit {
	limit := t.current[name]
	if limit != nil {
		return limit
	}
	limit = t.previous[name]
	if limit == nil {
		limit = &rateLimit{controller: newRateController(toSeconds(now)), isShared: name == getSharedName(name)}
		limit.hang.resource, limit.hang.probes = &limit.hang, &t.probes
		limit.resource, limit.remainingTrial, limit.trialLength = limit, minTrialLength, minTrialLength
	}
	if t.current == nil || len(t.current) >= maxLimitCount/2 {
		t.previous, t.current = t.current, map[object.Path]*rateLimit{}
	}
	t.current[name.Clone()] = limit
	return limit
}

func toSeconds(now clock.Time) float64 { return time.Duration(now).Seconds() }

func (l *rateLimit) advance(s *Scheduler) {
	l.controller.advance(toSeconds(s.now), AssumedPrefixLimit/float64(s.memberCount))
}

func (l *rateLimit) isAvailable(s *Scheduler) bool {
	l.advance(s)
	if l.getDelay(s.now) > backlogDelay {
		l.controller.shortenCycle(l.arrivals.Len())
	}
	if l.controller.tokens >= 1 || (l.isShared && !l.controller.isBackingOff()) {
		return true
	}
	if !l.hasTimer {
		l.hasTimer = true
		delay := time.Duration(l.controller.getTokenDelay()*float64(time.Second)) + time.Microsecond
		s.startTimer(min(delay, maxTimerDelay), func() {
			l.hasTimer = false
			s.dispatch(&l.limiter)
		})
	}
	return false
}

func (l *rateLimit) acquire(*Request) { l.controller.tokens = max(l.controller.tokens-1, 0) }

func (l *rateLimit) hasRecentThrottle(now clock.Time) bool {
	return l.throttledAt != 0 && now.Sub(l.throttledAt) < throttleMemory
}

// recordSharedSend counts a request of prefix in the shared limit l.
func (l *rateLimit) recordSharedSend(prefix *rateLimit, now clock.Time) {
	l.controller.recordSend()
	l.throttledFraction -= l.throttledFraction / fractionSmoothing
	if prefix.hasRecentThrottle(now) {
		l.throttledFraction += 1.0 / fractionSmoothing
	}
}

// recordSharedResponse counts a response in the shared limit l. Retries and the LISTs of a view are left out, because they
// would overstate the part of the requests that one shard has.
func (l *rateLimit) recordSharedResponse(r *Request, outcome Outcome) {
	if r.isBurst || r.submittedAt != r.firstSubmittedAt {
		return
	}
	l.firstThrottleFraction -= l.firstThrottleFraction / firstThrottleSmoothing
	if outcome == OutcomeThrottled {
		l.firstThrottleFraction += 1.0 / firstThrottleSmoothing
	}
}

func (l *rateLimit) recordThrottle(now clock.Time) {
	l.throttledAt = now
	l.controller.recordThrottle()
}

// recordThrottle lowers the rate of r's prefix. If the worker was far below that rate, the cause is other traffic:
// that of other senders to the prefix or, if many prefixes are affected, that of the prefixes that share its limit.
// 503s in a small part of the bucket's requests can be those of one shard, and must not slow the other prefixes. So they
// start no shared rate, and those that recur do not lower one.
func (s *Scheduler) recordThrottle(r *Request) {
	prefix, shared := r.prefixLimit, r.sharedLimit
	prefix.advance(s)
	shared.advance(s)
	isConfined := prefix.hasRecentThrottle(s.now) && shared.throttledFraction < maxConfinedFraction
	isConfined = isConfined || (!shared.controller.isBackingOff() && shared.firstThrottleFraction < minSharedThrottleFraction)
	if !prefix.controller.isBinding() && !r.isBurst && !isConfined && shared.recordPrefixThrottle(r.Path.TopPrefix().Hash()) {
		shared.recordThrottle(s.now)
		if prefix.remainingTrial == 0 {
			prefix.trialLength = min(prefix.trialLength*trialGrowth, maxTrialLength)
		}
		prefix.remainingTrial = prefix.trialLength
	}
	if r.Kind == KindList {
		prefix.controller.listTokens *= 1 - listDecreaseFraction
	}
	prefix.recordThrottle(s.now)
}

// recordPrefixThrottle reports whether the 503 of a prefix is attributed to the shared limit l.
func (l *rateLimit) recordPrefixThrottle(prefixHash uint64) bool {
	recent, now := l.recentThrottles[:], l.controller.updatedAt
	index := slices.IndexFunc(recent, func(t prefixThrottle) bool { return t.prefixHash == prefixHash })
	isAttributed := false
	if index < 0 {
		index = len(recent) - 1
		oldest := recent[index]
		isAttributed = (oldest.prefixHash != 0 && now-oldest.time < sharingWindow) || l.controller.isBackingOff()
	}
	copy(recent[1:], recent[:index])
	recent[0] = prefixThrottle{prefixHash, now}
	return isAttributed
}
