package emulator

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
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
	probe.endProbe(clock.Time(14 * time.Second))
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

func TestShardCountsTheRefusalsOfAFrontend(t *testing.T) {
	key := &auth.Key{ID: "id", Secret: "secret", Grants: []auth.Grant{{Access: auth.Write}}}
	shard, err := New(Config{
		DataDirectory: t.TempDir(), Storage: storage.Options{Shard: storage.Shard{Count: 1}}, Keys: auth.Keyring{key.ID: key},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer shard.Close()
	server := httptest.NewUnstartedServer(nil)
	server.Config = shard.server.(shardServer).Server
	server.Start()
	defer server.Close()
	f, err := NewFrontend(t.Context(), FrontendConfig{
		ShardAddresses: []string{server.Listener.Addr().String()}, Key: key, MaxShardDelay: DefaultMaxShardDelay, Logger: slog.Default(),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.probes[0].probeSentAt = clock.Now().Add(-time.Hour)
	for _, operation := range []s3server.Operation{s3server.HeadObject, s3server.ListObjectsV2, s3server.ListObjectsV2} {
		if err := f.checkBacklog(0, &shardCall{Operation: operation, Path: "b/p/key"}); !errors.Is(err, object.ErrThrottled) {
			t.Fatalf("%v returned %v, expected %v", operation, err, object.ErrThrottled)
		}
	}
	f.sendProbes(0)
	if stats := shard.GetStats(); stats.Throttled != 3 || stats.SumRequests() != 3 || stats.Requests["ListObjectsV2"] != 2 {
		t.Errorf("the stats are %+v, expected one HEAD and two LISTs, all throttled", stats)
	}
	if err := f.checkBacklog(0, &shardCall{Operation: s3server.HeadObject, Path: "b/p/key"}); err != nil {
		t.Errorf("a HEAD after the probes was refused: %v", err)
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
