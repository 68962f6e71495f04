package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/system/tlsqueue"
	"github.com/loxbridge/ringcache/internal/testkit/tlstest"
)

func dialAndClose(ctx context.Context, address string, config rpc.DialConfig, clientTLS *tls.Config) error {
	config.TLS = clientTLS
	connection, err := rpc.DialRaw(ctx, address, config)
	if err == nil {
		connection.Close()
	}
	return err
}

func TestClientHandshakesWaitForTheCPUAndPeersDoNot(t *testing.T) {
	signer, serverTLS, clientTLS := tlstest.NewHeldSigner(t)
	defer signer.Release()
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS})
	slotCount := int64(max(1, runtime.GOMAXPROCS(0)/2))
	var served errgroup.Group
	for index := range slotCount {
		served.Go(func() error { return dialAndClose(t.Context(), address, user, clientTLS) })
		waitUntil(t, "a signature has started", func() bool { return signer.StartedCount.Load() == index+1 })
	}

	const leavingCount = 20
	leavingContext, leave := context.WithCancel(t.Context())
	var leaving sync.WaitGroup
	for range leavingCount {
		leaving.Go(func() { _ = dialAndClose(leavingContext, address, user, clientTLS) })
	}
	waitUntil(t, "the further handshakes have arrived", func() bool {
		return tlsqueue.CountWaiting() == leavingCount-1 || signer.StartedCount.Load() > slotCount
	})
	if count := signer.StartedCount.Load(); count != slotCount {
		t.Errorf("%d signatures are in progress, expected %d", count, slotCount)
	}
	served.Go(func() error { return dialAndClose(t.Context(), address, peer, clientTLS) })
	waitUntil(t, "the peer's signature has started", func() bool { return signer.StartedCount.Load() > slotCount })

	leave()
	leaving.Wait()
	waitUntil(t, "the clients that left are out of the queue", func() bool { return tlsqueue.CountWaiting() == 0 })
	signer.Release()
	check(t, served.Wait())
	check(t, dialAndClose(t.Context(), address, user, clientTLS))
	if count := signer.StartedCount.Load(); count != slotCount+2 {
		t.Errorf("the server made %d signatures, expected %d: none for a client that left", count, slotCount+2)
	}
}

func TestClientPastTheLimitIsRefusedBeforeItsSignature(t *testing.T) {
	signer, serverTLS, clientTLS := tlstest.NewHeldSigner(t)
	signer.Release()
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS, Limits: rpc.Limits{MaxConnections: 1}})
	for _, config := range []rpc.DialConfig{peer, user} { // The peer does not take the client's connection.
		config.TLS = clientTLS
		check(t, callMethod(t.Context(), newClient(t, address, config), methodEchoInline, nil))
	}
	if err := dialAndClose(t.Context(), address, user, clientTLS); !errors.Is(err, rpc.ErrOverloaded) || signer.StartedCount.Load() != 2 {
		t.Errorf("a client past the limit got %v after %d signatures, expected ErrOverloaded after 2", err, signer.StartedCount.Load())
	}
	check(t, dialAndClose(t.Context(), address, peer, clientTLS))
}

func TestSilentConnectionsExcludeNeitherPeerNorClient(t *testing.T) {
	const silentCount = 4096 + 10
	var limit syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	if limit.Cur < 18000 {
		t.Skipf("RLIMIT_NOFILE is %d, expected at least 18000", limit.Cur)
	}
	server, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{MaxConnections: 1}})
	for range silentCount {
		connection, err := net.DialTimeout("tcp", address, time.Minute)
		check(t, err)
		defer connection.Close()
	}
	for _, config := range []rpc.DialConfig{peer, user} {
		check(t, dialAndClose(t.Context(), address, config, nil))
	}
	waitUntil(t, "the oldest silent connections are closed", func() bool { return server.GetStats().Connections <= 4096 })
}

func TestDifferentTLSSettingsAreAMismatch(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	for name, configs := range map[string][2]*tls.Config{
		"plain client": {serverTLS, nil}, "plain server": {nil, clientTLS}, "unknown authority": {serverTLS, {}},
	} {
		_, address := startServer(t, rpc.ServerConfig{TLS: configs[0]})
		client := newClient(t, address, rpc.DialConfig{KeyID: user.KeyID, Secret: user.Secret, TLS: configs[1]})
		if err := callMethod(t.Context(), client, methodEcho, nil); !errors.Is(err, rpc.ErrMismatch) {
			t.Errorf("%s: the call returned %v, expected ErrMismatch", name, err)
		}
	}
}
