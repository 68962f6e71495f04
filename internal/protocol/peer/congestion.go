package peer

import (
	"math"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// A timeout after which a worker repeats a request, or asks the store instead of a view, adds work. If it expires only
// because workers are short of CPU time, that work lengthens the round trips, and more timeouts expire. So such timeouts
// grow with the longest recent round trip: waiting callers accumulate at the slowest worker, while the median stays low.
// None of this affects safety.

const (
	// Timeouts are unscaled up to a round trip of maxUncongestedRoundTrip, and grow in proportion to a longer one.
	maxUncongestedRoundTrip = 50 * time.Millisecond
	// congestionHalfLife is the time in which the factor of one round trip halves.
	congestionHalfLife = 2 * time.Second
)

// congestion is the factor of the timeouts at measuredAt.
type congestion struct {
	factor     float64
	measuredAt clock.Time
}

func (n *Network) getTimeoutFactor() float64 {
	return max(n.congestion.factor*math.Exp2(-float64(n.Now().Sub(n.congestion.measuredAt))/float64(congestionHalfLife)), 1)
}

// recordRoundTrip measures c, which can be nil, if reply answers its first transmission directly. Otherwise a lost message
// or a broken link would look like congestion.
func (n *Network) recordRoundTrip(c *call, reply *Envelope) {
	if c == nil || c.getHandlerDelay == nil || reply.Error != nil || reply.IsRepeated || reply.Via.Incarnation != 0 {
		return
	}
	roundTrip := n.Now().Sub(c.startedAt) - c.getHandlerDelay(reply.Body)
	if factor := float64(roundTrip) / float64(maxUncongestedRoundTrip); factor > n.getTimeoutFactor() {
		n.congestion = congestion{factor, n.Now()}
	}
}

// IsCongested reports whether a message has recently waited for this worker or another.
func (n *Network) IsCongested() bool { return n.getTimeoutFactor() > 1 }

// ScaleTimeout returns timeout, or while the ring is congested a multiple of it, of up to half of RequestTimeout.
func (n *Network) ScaleTimeout(timeout time.Duration) time.Duration {
	return max(min(time.Duration(float64(timeout)*n.getTimeoutFactor()), n.RequestTimeout/2), timeout)
}

// StartScaledTimer is startReplyTimer for the ScaleTimeout of timeout. Congestion that starts meanwhile counts too.
func (n *Network) StartScaledTimer(timeout time.Duration, isPending func() bool, callback func()) {
	var check func()
	elapsed := timeout
	check = func() {
		rest := min(n.ScaleTimeout(timeout)-elapsed, timeout)
		if rest <= 0 {
			callback()
			return
		}
		elapsed += rest
		n.startReplyTimer(rest, isPending, check)
	}
	n.startReplyTimer(timeout, isPending, check)
}
