package peer

import (
	"testing"
	"time"
)

// queueingHost collects the callbacks of timers in the order of their creation.
type queueingHost struct {
	Host
	events []func()
}

func (h *queueingHost) AfterFunc(_ time.Duration, callback func()) {
	h.events = append(h.events, callback)
}

func TestReplyTimerRunsAfterQueuedReplies(t *testing.T) {
	for _, isReplyQueued := range []bool{false, true} {
		host, isPending, hasExpired := new(queueingHost), true, false
		network := &Network{Host: host}
		network.startReplyTimer(time.Second, func() bool { return isPending }, func() { hasExpired = true })
		host.events = append(host.events, func() { isPending = !isReplyQueued })
		for ; len(host.events) > 0; host.events = host.events[1:] {
			host.events[0]()
		}
		if hasExpired == isReplyQueued {
			t.Errorf("with isReplyQueued %t, hasExpired is %t, expected the opposite", isReplyQueued, hasExpired)
		}
	}
}
