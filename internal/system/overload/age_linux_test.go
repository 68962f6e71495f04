package overload

import (
	"net"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestInputIsLateOnlyIfItWaitedOnAnIdleConnection(t *testing.T) {
	const maxDelay = 200 * time.Millisecond
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	accepted := must.Get(listener.Accept())
	defer accepted.Close()
	socket := must.Get(accepted.(*net.TCPConn).SyscallConn())
	isRefused := func(idleFor time.Duration) bool {
		c, now := NewController(maxDelay), time.Now()
		c.overloadedUntil.Store(int64(time.Hour))
		return c.ShouldRefuse(socket, now.Add(-idleFor), now)
	}

	must.Get(client.Write([]byte("request")))
	for start := time.Now(); !isRefused(time.Minute); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("input that was unread for a minute was not refused")
		}
	}
	if isRefused(maxDelay / 2) {
		t.Error("input that waited behind the connection's previous response was refused")
	}
	for start := time.Now(); isRefused(time.Minute); must.Get(client.Write([]byte("request"))) {
		if time.Since(start) > time.Minute {
			t.Fatal("new input was refused for a minute")
		}
	}
}
