package storeprobe

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestProbesShareOnlyLaterListings(t *testing.T) {
	const probeCount = 200
	var listCount, keyCount atomic.Int64
	hasStarted := make(chan struct{}, 1+probeCount)
	prober := &Prober{ListStore: func(context.Context, object.ListRequest) (object.ListPage, error) {
		page := object.ListPage{Count: int(keyCount.Load())}
		listCount.Add(1)
		hasStarted <- struct{}{}
		time.Sleep(100 * time.Millisecond)
		return page, nil
	}}
	var group sync.WaitGroup
	group.Go(func() { _, _ = prober.probePrefix(t.Context(), "bucket/out/") })
	<-hasStarted
	keyCount.Store(1)
	for range probeCount {
		group.Go(func() {
			if result, err := prober.probePrefix(t.Context(), "bucket/out/"); err != nil || !result.HasKey {
				t.Errorf("a probe after the write gave %+v and %v, expected a key", result, err)
			}
		})
	}
	group.Wait()
	if count := listCount.Load(); count > probeCount/4 {
		t.Errorf("%d probes took %d listings, expected them to share those", probeCount, count)
	}
}

func TestProbeContinuesAfterEmptyPage(t *testing.T) {
	pageByToken := map[string]object.ListPage{"": {NextToken: "next"}, "next": {Count: 1}}
	prober := &Prober{ListStore: func(_ context.Context, request object.ListRequest) (object.ListPage, error) {
		return pageByToken[request.Token], nil
	}}
	if result, err := prober.probePrefix(t.Context(), "bucket/out/"); err != nil || !result.HasKey {
		t.Errorf("the probe gave %+v and %v, expected a key", result, err)
	}
}

func TestProbeWaitsForSlowStoreUntilItsDeadline(t *testing.T) {
	const latency = 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		prober := &Prober{ListStore: func(context.Context, object.ListRequest) (object.ListPage, error) {
			time.Sleep(latency)
			return object.ListPage{Count: 1}, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), latency/2)
		defer cancel()
		if _, err := prober.probePrefix(ctx, "bucket/out/"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the probe with a deadline gave %v, expected %v", err, context.DeadlineExceeded)
		}
		if result, err := prober.probePrefix(t.Context(), "bucket/out/"); err != nil || !result.HasKey {
			t.Errorf("the probe gave %+v and %v, expected a key", result, err)
		}
	})
}
