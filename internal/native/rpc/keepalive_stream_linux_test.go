package rpc_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

func TestIdleStreamSendsKeepAlives(t *testing.T) {
	t.Parallel()
	_, address := startServer(t, rpc.ServerConfig{})
	client := newClient(t, address, user)
	check(t, client.Stream(t.Context(), rpc.NewCall(methodEcho), nil, nil))
	check(t, client.GetIdleStreamSocket().Control(func(descriptor uintptr) {
		if seconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); err != nil || seconds != 15 {
			t.Errorf("TCP_KEEPIDLE is %d with error %v, expected 15", seconds, err)
		}
	}))
}
