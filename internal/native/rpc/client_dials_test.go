package rpc_test

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestConcurrentStreamsShareTwoHandshakes(t *testing.T) {
	t.Parallel()
	server, upstream := startServer(t, rpc.ServerConfig{})
	proxy := nativetest.StartProxy(t, upstream)
	client := newClient(t, proxy.Address, user)
	const streamCount = 100
	sendStreams := func(expected error) {
		var streams errgroup.Group
		for range streamCount {
			streams.Go(func() error {
				if err := client.Stream(t.Context(), rpc.NewCall(methodEcho), strings.NewReader("body"), nil); !errors.Is(err, expected) {
					t.Errorf("a stream returned %v, expected %v", err, expected)
				}
				return nil
			})
		}
		check(t, streams.Wait())
	}
	proxy.SetSilent(true)
	sendStreams(rpc.ErrTimeout)
	if stats := server.GetStats(); stats.Connections+stats.FailedHandshakes > 2 {
		t.Errorf("%d streams opened %d connections to a silent server, expected 2", streamCount, stats.Connections+stats.FailedHandshakes)
	}
	proxy.SetSilent(false)
	waitUntil(t, "a stream succeeds", func() bool { return client.Stream(t.Context(), rpc.NewCall(methodEcho), nil, nil) == nil })
	sendStreams(nil)
}

func TestConnectionOutlastsTheTimeoutOfItsCalls(t *testing.T) {
	t.Parallel()
	for name, isConnected := range map[string]bool{"open connection": true, "handshake": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, upstream := startServer(t, rpc.ServerConfig{})
			proxy := nativetest.StartProxy(t, upstream)
			client := newClient(t, proxy.Address, user)
			if isConnected {
				check(t, callMethod(t.Context(), client, methodEcho, nil))
			}
			proxy.SetSilent(true)
			if err := callMethod(t.Context(), client, methodHold, nil); !errors.Is(err, rpc.ErrTimeout) {
				t.Fatalf("the call returned %v, expected ErrTimeout", err)
			}
			proxy.Redirect("127.0.0.1:0") // A new connection fails.
			proxy.SetSilent(false)
			check(t, callMethod(t.Context(), client, methodEcho, []byte("next")))
			waitUntil(t, "the server has cancelled the failed call", func() bool { return server.GetStats().InFlight == 0 })
		})
	}
}

func TestConnectionThatStaysSilentIsReplaced(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	_, upstream := startServer(t, rpc.ServerConfig{})
	silent := nativetest.StartProxy(t, upstream)
	proxy := nativetest.StartProxy(t, silent.Address)
	client := newClient(t, proxy.Address, user)
	check(t, callMethod(t.Context(), client, methodEcho, nil))
	silent.SetSilent(true)
	proxy.Redirect(upstream)
	waitUntil(t, "a call succeeds on a new connection", func() bool { return callMethod(t.Context(), client, methodEcho, nil) == nil })
}
