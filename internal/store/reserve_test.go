package store_test

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestControlClientHasConnectionsWhenTheStoreHasNoneLeft(t *testing.T) {
	const reservedCount, dataCount = 3, 4
	const controlPath = emulator.DefaultControl + "document"
	server, client := startStore(t)
	faults := storetest.Control{T: t, Client: server.Client}
	putObject(t, server.Store, controlPath, nil, "")
	faults.SetSettings(emulator.Settings{MaxConnections: reservedCount + dataCount})
	control := client.NewControlClient()
	defer control.Close()
	poll := func() error {
		_, err := control.Head(t.Context(), controlPath)
		return err
	}
	for range reservedCount {
		if err := poll(); err != nil {
			t.Fatal(err)
		}
	}
	faultID, err := server.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultHoldResponse})
	if err != nil {
		t.Fatal(err)
	}
	waitUntilHeld := func(count int64) {
		storetest.WaitUntil(t, "the store holds the requests", func() bool {
			status, _ := server.GetFault(t.Context(), faultID)
			return status.TriggerCount == count
		})
	}
	other := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	var reads, polls errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	for range 2 * dataCount {
		reads.Go(func() error {
			_, err := other.Head(ctx, testPath)
			return err
		})
	}
	waitUntilHeld(dataCount)
	for range reservedCount {
		polls.Go(poll)
	}
	waitUntilHeld(dataCount + reservedCount)
	cancel()
	_ = reads.Wait() // They were cancelled.
	if err := server.ClearFaults(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := polls.Wait(); err != nil {
		t.Error(err)
	}
}

// pollBesideIdleConnection sends a poll to a store whose only connection another client has left idle.
func pollBesideIdleConnection(t *testing.T, timeout time.Duration) error {
	server, idle := startStore(t)
	storetest.Control{T: t, Client: server.Client}.SetSettings(emulator.Settings{MaxConnections: 1})
	putObject(t, idle, testPath, nil, "")
	control := newClient(t, server.Endpoint).NewControlClient()
	defer control.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := control.Head(ctx, testPath)
	return err
}

func TestIdleConnectionIsReleasedWithinTheStoreLease(t *testing.T) {
	t.Parallel()
	if err := pollBesideIdleConnection(t, 7*time.Second); err != nil {
		t.Errorf("another worker's poll returned %v, expected it to get the idle connection's slot", err)
	}
}

func TestKnownIssueIdleConnectionsKeepAnotherWorkerFromPolling(t *testing.T) {
	knownissue.Check(t, pollBesideIdleConnection(t, 2*time.Second) == nil, "a worker without a connection gets one of those that others do not use")
}
