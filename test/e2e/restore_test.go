package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestCancelledRestoreHasUnknownOutcome(t *testing.T) {
	f := newFixture(t, startCluster(t, 1))
	f.store.Put("file", "earlier")
	f.native.Put("file", "current")
	c, hold := clustertest.Dial(t, f.cluster), f.holdResponse("CopyObject")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	waitForRestore := storetest.Start(func() (client.TrashEntry, error) {
		return c.RestoreFromTrash(ctx, f.store.Path("file"), client.RestoreOptions{Replace: true})
	})
	hold.Wait(1)
	cancel()
	_, err := waitForRestore()
	hold.Remove()
	f.store.ExpectContent("file", "earlier")
	f.native.ExpectError("the restore whose context has ended after it was applied", err, client.ErrInternal)
}

// A repetition would succeed, and the first attempt would then undo a later delete.
func TestRestoreThatTheStoreHoldsIsNotRepeated(t *testing.T) {
	f := newFixture(t, startCluster(t, 2))
	f.store.Put("file", "content")
	f.native.Delete("file")
	c, hold := clustertest.Dial(t, f.cluster), f.inject(emulator.Fault{Kind: emulator.FaultHoldRequest, Count: 1}, "CopyObject")
	waitForRestore := storetest.Start(func() (client.TrashEntry, error) {
		return c.RestoreFromTrash(f.ctx, f.store.Path("file"), client.RestoreOptions{})
	})
	hold.Wait(1)
	f.killOwner("file")
	_, err := waitForRestore()
	f.native.ExpectError("the restore at the crashed worker", err, client.ErrInternal)
	f.store.ExpectAbsent("file")
}

func TestPurgeFailsWhileTheStoreCanApplyACopy(t *testing.T) {
	f := newFixture(t, startCluster(t, 3))
	c := clustertest.Dial(t, f.cluster)
	f.store.Put("users/42/file", "content")
	f.Inject(emulator.Fault{Kind: emulator.FaultApplyLate, Operations: []string{"CopyObject"}, Count: 1})
	f.native.Delete("users/42/file")
	copyCount, _, err := c.PurgeTrash(f.ctx, f.store.Path("users/42"))
	if !errors.Is(err, client.ErrUnavailable) || copyCount != 1 {
		t.Errorf("the purge deleted %d copies and returned %v, expected 1 and ErrUnavailable", copyCount, err)
	}
	_, _, err = c.PurgeTrash(f.ctx, f.store.Path("users/43"))
	f.check(err)
}
