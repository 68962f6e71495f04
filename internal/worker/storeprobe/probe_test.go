package storeprobe

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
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

func TestProbeOfSlowStoreFails(t *testing.T) {
	prober := &Prober{ListStore: func(context.Context, object.ListRequest) (object.ListPage, error) {
		<-t.Context().Done()
		return object.ListPage{}, t.Context().Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := prober.probePrefix(ctx, "bucket/out/"); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the probe gave %v, expected %v", err, object.ErrUnavailable)
	}
}
