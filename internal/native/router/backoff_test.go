package router_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// startCountingListener counts its connections. It closes each at once, or with isSilent leaves that to the client.
func startCountingListener(t *testing.T, isSilent bool, connectionCount *atomic.Int64) string {
	listener := nativetest.Listen(t)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			go func() {
				defer connection.Close()
				if isSilent {
					_, _ = io.Copy(io.Discard, connection)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// heldViews answers no detour within its timeout.
type heldViews struct {
	workerViews
	callCount *atomic.Int64
}

func (v heldViews) StatInViews(_ object.Path, _ object.Caller, isOwner bool) (_ object.Fingerprint, ok bool, err error) {
	if !isOwner {
		v.callCount.Add(1)
		time.Sleep(300 * time.Millisecond)
	}
	return object.Fingerprint{}, false, nil
}

// The messages are calls and new connections, to members and to a seed. A slow machine only lowers their count.
func TestStalledClientSendsFewMessages(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const callCount, stallDuration = 4, 30 * time.Second
	for _, fault := range []string{"not the owner", "held calls", "crashed workers", "silent workers"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var messageCount atomic.Int64
			views := new(viewCluster)
			views.isBusy.Store(true)
			cluster := nativetest.Start(t, 3, func(worker *nativetest.Worker, config *native.ServerConfig) {
				worker.OnGetRing = func() { messageCount.Add(1) }
				config.Views = heldViews{workerViews{views, worker}, &messageCount}
			})
			seed := nativetest.StartProxy(t, cluster.Workers[0].Proxy.Upstream)
			routes := dialSeeds(t, 2*stallDuration, seed.Address)
			cluster.SetHook(func(ctx context.Context, _ string, _ any) error {
				if messageCount.Add(1); fault == "held calls" {
					<-ctx.Done()
				}
				return object.ErrNotOwner
			})
			if isSilent := fault == "silent workers"; isSilent || fault == "crashed workers" {
				address := startCountingListener(t, isSilent, &messageCount)
				seed.Redirect(address)
				for _, worker := range cluster.Workers {
					worker.Proxy.Redirect(address)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), stallDuration)
			defer cancel()
			var calls sync.WaitGroup
			for index := range callCount {
				calls.Go(func() {
					if _, err := routes.Stat(ctx, testPath+object.Path(rune('a'+index))); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("Stat returned %v, expected it to wait until its deadline", err)
					}
				})
			}
			calls.Wait()
			limit := int64(2 * callCount * stallDuration.Seconds())
			if fault == "silent workers" { // Each message is a handshake.
				limit = int64(stallDuration.Seconds())
			}
			t.Logf("%d messages", messageCount.Load())
			if count := messageCount.Load(); count < callCount || count > limit {
				t.Errorf("%d calls sent %d messages in %v, expected %d to %d", callCount, count, stallDuration, callCount, limit)
			}
		})
	}
}
