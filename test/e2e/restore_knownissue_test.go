package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestKnownIssueCancelledRestoreReportsNotApplied(t *testing.T) {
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
	knownissue.Check(t, errors.Is(err, client.ErrInternal), "a restore whose context ends after it was applied returns ErrInternal")
}
