package emulator

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

func TestOnlyALateProbeRefusesCalls(t *testing.T) {
	var probe backlogProbe
	expectAdmission := func(second time.Duration, expected [2]bool) {
		t.Helper()
		if isAdmitted, needsProbe := probe.admitCall(clock.Time(second*time.Second), 2*time.Second); [2]bool{isAdmitted, needsProbe} != expected {
			t.Errorf("at %d s isAdmitted is %t and needsProbe is %t, expected %v", second, isAdmitted, needsProbe, expected)
		}
	}
	probe.recordAnswer(clock.Time(10 * time.Second))
	expectAdmission(11, [2]bool{true, false})
	expectAdmission(12, [2]bool{true, true})
	expectAdmission(13, [2]bool{true, false})
	expectAdmission(14, [2]bool{false, false})
	probe.endProbe()
	expectAdmission(15, [2]bool{true, true})
}

func TestFrontendAnswersSlowDownForALateShard(t *testing.T) {
	f := &Frontend{probes: []backlogProbe{{probeSentAt: clock.Now().Add(-time.Hour)}}, config: FrontendConfig{
		ShardAddresses: []string{"unused"}, MaxShardDelay: DefaultMaxShardDelay, Control: DefaultControl, Logger: slog.Default(),
	}}
	call := shardCall{Method: methodHead, Operation: s3server.HeadObject, Path: "b/p/key"}
	if _, err := f.callShard(t.Context(), 0, call, nil); !errors.Is(err, object.ErrThrottled) {
		t.Errorf("HEAD returned %v, expected %v", err, object.ErrThrottled)
	}
	call.Path = DefaultControl + "ring"
	if err := f.checkBacklog(0, &call); err != nil {
		t.Errorf("a HEAD in the control location was refused: %v", err)
	}
}

func TestShardDropsOnlyAbandonedReads(t *testing.T) {
	shard, err := New(Config{DataDirectory: t.TempDir(), Storage: storage.Options{Shard: storage.Shard{Count: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	defer shard.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for operation, isApplied := range map[s3server.Operation]bool{s3server.ListObjectsV2: false, s3server.PutObject: true} {
		err := shard.newRequest(context.WithValue(ctx, forwardedOperationKey{}, operation), "b/key").run(func() error { return nil })
		if (err == nil) != isApplied {
			t.Errorf("an abandoned %v returned %v, expected isApplied to be %t", operation, err, isApplied)
		}
	}
}
