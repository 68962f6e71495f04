package trash

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// holdCopyAndDelete deletes testPath permanently while the store holds its copy. A copy between two shards reads its source
// first and commits last, as in a distributed store.
func holdCopyAndDelete(t *testing.T) (*fixture, storetest.InjectedFault) {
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
	return f, hold
}

// purge makes the calls of client.PurgeTrash.
func (f *fixture) purge(prefix object.Path) error {
	_, waitErr := f.waitForCopies(f.t.Context(), administrator, native.TrashPageRequest{Prefix: prefix})
	_, err := f.readAllPages(f.purgePage, administrator, prefix)
	return errors.Join(waitErr, err)
}

func TestPurgeWaitsForRunningCopy(t *testing.T) {
	f, hold := holdCopyAndDelete(t)
	f.expectError(f.purge(testPath), object.ErrUnavailable, "still running")
	f.check(f.purge(testPath + "-other"))
	f.maxWait = time.Minute
	waitForPurge := storetest.Start(func() (struct{}, error) { return struct{}{}, f.purge(testPath) })
	hold.Remove()
	_, err := waitForPurge()
	f.check(err)
	f.tasks.Wait()
	f.expectCopies()
}

// The first worker stands for one that has crashed or left the ring: no purge reaches it.
func TestKnownIssuePurgeMissesCopyOfDepartedWorker(t *testing.T) {
	departed, hold := holdCopyAndDelete(t)
	f := newWorker(t, departed.server, Config{})
	purgeErr := f.purge(testPath)
	hold.Remove()
	departed.tasks.Wait()
	knownissue.Check(t, purgeErr != nil || len(f.list(testPath)) == 0, "after a permanent delete and a purge, the trash gets no copy of the path")
}
