package trash

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// A copy between two shards reads its source first and commits last, as in a distributed store.
func TestKnownIssuePurgeMissesRunningCopy(t *testing.T) {
	t.Parallel()
	server := emulatortest.StartFrontend(t, emulatortest.StartShards(t, 4))
	f := newWorker(t, server, Config{})
	f.maxWait = 100 * time.Millisecond
	_, err := f.config.Store.Put(t.Context(), testPath, newBody("erased"), object.PutOptions{})
	f.check(err)
	hold := storetest.Control{T: t, Client: server.Client}.Inject(emulator.Fault{Kind: emulator.FaultHoldRequest, Operations: []string{"CopyObject"}})
	for err = nil; !errors.Is(err, object.ErrTrashCopyPending); {
		if err = f.delete(testPath, object.RetainDefault); !errors.Is(err, object.ErrTrashCopyPending) && !isTransient(err) {
			t.Fatalf("the delete returned %v, expected %v", err, object.ErrTrashCopyPending)
		}
	}
	hold.Wait(1)
	f.check(f.delete(testPath, object.RetainNothing))
	_, purgeErr := f.readAllPages(f.purgePage, administrator, testPath)
	hold.Remove()
	f.tasks.Wait()
	knownissue.Check(t, purgeErr != nil || len(f.list(testPath)) == 0, "after a permanent delete and a purge, the trash gets no copy of the path")
}
