package worker

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestStoppingWorkerStaysIfItsSuccessorFailsDuringTheOverlap(t *testing.T) {
	cluster := nativetest.Start(t, 2)
	self, successor := cluster.Workers[0], cluster.Workers[1]
	var holdCount atomic.Int64
	var hasRecovered atomic.Bool
	type holdRequest struct {
		Holder                 string
		MinCertificateLifetime time.Duration
	}
	native.RegisterMethod(successor.Server, "hold", native.PeerOnly, func(context.Context, *auth.Key, holdRequest) (struct{}, error) {
		if holdCount.Add(1) > 1 && !hasRecovered.Load() {
			return struct{}{}, native.ErrDraining
		}
		return struct{}{}, nil
	})
	w := &worker{self: self.Member, config: Config{Logger: slog.New(slog.DiscardHandler)}}
	w.router = router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: self.Member.Address, Service: self, Cached: self})
	defer w.router.Close()
	w.router.SetRing(cluster.Ring())
	finished, returned := make(chan struct{}), make(chan struct{})
	defer close(finished)
	go func() {
		defer close(returned)
		w.waitForSuccessor(finished)
	}()
	select {
	case <-returned:
		t.Fatal("waitForSuccessor returned although every renewal of the hold has failed")
	case <-time.After(successorOverlap + successorPollInterval):
	}
	hasRecovered.Store(true)
	recoveredAt := time.Now()
	select {
	case <-returned:
		// A worker that resumes after a pause can accept one hold before it learns of its removal.
		if elapsed := time.Since(recoveredAt); elapsed < successorOverlap-successorPollInterval/2 {
			t.Errorf("waitForSuccessor returned %s after its successor's recovery, expected a new overlap of %s", elapsed, successorOverlap)
		}
	case <-time.After(time.Minute):
		t.Fatal("waitForSuccessor has not returned a minute after its successor's recovery")
	}
}
