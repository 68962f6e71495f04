package rpc_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

func TestClientThatReadsNothingDelaysNoOther(t *testing.T) {
	_, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{WriteTimeout: time.Hour}})
	stalled, err := rpc.DialRaw(t.Context(), address, user)
	check(t, err)
	defer stalled.Close()
	other := newClient(t, address, user)
	check(t, callMethod(t.Context(), other, methodEchoInline, []byte("before")))
	_, err = stalled.Write(rpc.AppendRequest(nil, 1, methodLargeInline, nil))
	check(t, err)
	// The rest of the response is more than the sockets' buffers hold.
	_, err = io.CopyN(io.Discard, stalled, int64(len(rpc.AppendResponse(nil, 1, nil, nil))))
	check(t, err)
	check(t, callMethod(t.Context(), other, methodEchoInline, []byte("during")))
	_, err = io.CopyN(io.Discard, stalled, rpc.MaxResponseSize)
	check(t, err)
}

func TestMessageThatMustWaitDelaysNoCall(t *testing.T) {
	var isRefused, isBlocked atomic.Bool
	resume := make(chan struct{})
	defer close(resume)
	_, address := startServer(t, rpc.ServerConfig{
		TryPeerMessage: func([]byte) bool {
			isRefused.Store(true)
			return false
		},
		OnPeerMessage: func([]byte) {
			if isRefused.Swap(false) {
				isBlocked.Store(true)
				<-resume
			}
		},
	})
	messenger := rpc.NewMessenger(peer, nil)
	defer messenger.Close()
	waitUntil(t, "the poller has read a message", func() bool {
		messenger.Send(address, 0, []byte("message"), true)
		return isBlocked.Load()
	})
	check(t, callMethod(t.Context(), newClient(t, address, user), methodEchoInline, []byte("call")))
}
