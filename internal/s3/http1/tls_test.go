package http1

import (
	"crypto/tls"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/system/tlsqueue"
	"github.com/loxbridge/ringcache/internal/testkit/tlstest"
)

func TestHandshakesWaitForTheCPU(t *testing.T) {
	signer, serverTLS, clientTLS := tlstest.NewHeldSigner(t)
	defer signer.Release()
	slotCount := max(1, runtime.GOMAXPROCS(0)/2)
	const waitingCount = 20
	server := startServer(t, echoRequest, func(server *Server) { server.TLS, server.MaxConnections = serverTLS, 1000 })
	var clients errgroup.Group
	for index := range slotCount + waitingCount {
		clients.Go(func() error {
			connection, err := tls.Dial("tcp", server.address, clientTLS)
			if err != nil {
				return err
			}
			return connection.Close()
		})
		waitUntil(t, func() bool { return int(signer.StartedCount.Load()) >= min(index+1, slotCount) })
	}
	waitUntil(t, func() bool {
		return tlsqueue.CountWaiting() == waitingCount-1 || int(signer.StartedCount.Load()) > slotCount
	})
	if count := int(signer.StartedCount.Load()); count != slotCount {
		t.Errorf("%d signatures are in progress, expected %d", count, slotCount)
	}
	signer.Release()
	requireNoError(t, clients.Wait())
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout while waiting for a condition")
		}
	}
}
