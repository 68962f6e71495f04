package rpc_test

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The messages exceed the socket's buffers, so one of them is written in part, and the connection's writer takes over.
func TestLoneMessagesNeverBlockAndArriveInOrder(t *testing.T) {
	const messageCount, messageSize = 3000, rpc.MaxInlineRequestSize - 1
	received := make(chan []byte)
	_, address := startServer(t, rpc.ServerConfig{OnPeerMessage: func(payload []byte) {
		select {
		case received <- payload:
		case <-t.Context().Done():
		}
	}})
	messenger := rpc.NewMessenger(peer, nil)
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

func TestProxyWithoutAWorkerCountsAsRefusal(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	refused := make(chan string, 1)
	messenger := rpc.NewMessenger(peer, func(address string) { refused <- address })
	defer messenger.Close()
	messenger.Send(proxy.Addr().String(), 0, nil, true)
	accepted, err := proxy.Accept()
	if err != nil {
		t.Fatal(err)
	}
	accepted.Close()
	select {
	case address := <-refused:
		if address != proxy.Addr().String() {
			t.Errorf("%s has refused, expected %s", address, proxy.Addr())
		}
	case <-time.After(10 * time.Second):
		t.Error("no refusal was reported for a connection that was closed before the handshake")
	}
}
