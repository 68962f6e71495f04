package datapath

import (
	"context"
	"math"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// syncHook is a metadata service whose syncs call onSync.
type syncHook struct {
	native.MetadataService
	onSync func()
}

func (h syncHook) Sync(context.Context, object.Path, bool) error {
	h.onSync()
	return nil
}

func TestSyncEndTimeCoversPendingAndFinishedSyncs(t *testing.T) {
	const path object.Path = "b/k"
	service := startCluster(t, 1).getBlockOwner(path, 0)
	var runningAt clock.Time
	syncPath := func(onSync func()) { _ = service.WrapMetadata(syncHook{onSync: onSync}).Sync(t.Context(), path, false) }
	syncPath(func() {
		syncPath(func() {})
		if endTime := service.GetSyncEndTime(path); endTime != math.MaxInt64 {
			t.Errorf("the end time is %d while a sync is pending, expected no bound", endTime)
		}
		runningAt = clock.Now()
	})
	if endTime := service.GetSyncEndTime(path); endTime < runningAt || endTime > clock.Now() {
		t.Errorf("the end time is %d, expected one from %d until now", endTime, runningAt)
	}
	if endTime := service.GetSyncEndTime("b/other"); endTime != 0 {
		t.Errorf("the end time of another path is %d, expected 0", endTime)
	}
}
