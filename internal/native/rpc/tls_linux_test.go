package rpc_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// Only the poller calls TryPeerMessage.
func TestPollerReadsTLSConnections(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	var isPolled atomic.Bool
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS, OnPeerMessage: func([]byte) {}, TryPeerMessage: func([]byte) bool {
		isPolled.Store(true)
		return true
	}})
	dial := peer
	dial.TLS = clientTLS
	messenger := rpc.NewMessenger(dial, nil)
	defer messenger.Close()
	waitUntil(t, "the poller has read a message", func() bool {
		messenger.Send(address, 0, []byte("message"), true)
		return isPolled.Load()
	})
}

func TestTLSClientThatReadsNothingDelaysNoOther(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS, Limits: rpc.Limits{WriteTimeout: time.Hour}})
	dial := user
	dial.TLS = clientTLS
	stalled, err := rpc.DialRaw(t.Context(), address, dial)
	check(t, err)
	defer stalled.Close()
	other := newClient(t, address, dial)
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

// The messages exceed the socket's buffers, so the records of one are sent in part, and the connection's writer takes over.
func TestLoneTLSMessagesNeverBlockAndArriveInOrder(t *testing.T) {
	const messageCount, messageSize = 3000, rpc.MaxInlineRequestSize - 1
	serverTLS, clientTLS := newTLSConfigs(t)
	received := make(chan []byte)
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS, OnPeerMessage: func(payload []byte) {
		select {
		case received <- payload:
		case <-t.Context().Done():
		}
	}})
	dial := peer
	dial.TLS = clientTLS
	messenger := rpc.NewMessenger(dial, nil)
	defer messenger.Close()
	messenger.Send(address, 0, nil, true)
	<-received
	for seed := range uint64(messageCount) {
		if !messenger.Send(address, 0, dataset.Generate(seed, messageSize), true) {
			t.Fatalf("message %d was dropped", seed)
		}
	}
	for seed := range uint64(messageCount) {
		if !bytes.Equal(<-received, dataset.Generate(seed, messageSize)) {
			t.Fatalf("message %d differs from the one sent", seed)
		}
	}
}
