package transfer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

func TestBatch(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	// copyAroundRun publishes a second run while the store holds the response to the copy's operation on key.
	copyAroundRun := func(f *fixture, destination, operation string, key object.Path, marker string) {
		// A write through the cache would leave the bytes cached, and the download would send no request to hold.
		store := clustertest.NewS3Client(f.T, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
		f.expectError(clustertest.PutObject(f.T, store, f.prefix+"a/part-1", strings.Repeat("1", 8<<20)), nil)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Without a wait, both markers are of this second.
		f.putObject("a/_SUCCESS", "1", "")
		f.expectError(f.cache.SyncPrefix(f.Context(), f.prefix), nil)
		id, failures := f.addFault(emulator.FaultHoldResponse, operation, key, 0), make(chan error, 8)
		go func() {
			batch := transfer.NewBatch(f.Context(), f.cache, 4, func(err error) { failures <- err })
			batch.Copy([]string{config.FormatRemotePath(f.prefix + "a/")}, destination, transfer.CopyOptions{IsRecursive: true})
			_ = batch.Wait()
			close(failures)
		}()
		f.expectError(f.control.WaitForFault(f.Context(), id, 1), nil)
		f.putObject("a/part-2", "2", "")
		f.putObject("a/_SUCCESS", marker, "")
		f.expectError(f.control.RemoveFault(f.Context(), id), nil)
		f.expectError(<-failures, object.ErrVersionChanged)
	}
	for name, marker := range map[string]string{"equal bytes": "1", "other bytes": "2"} {
		t.Run("copies no marker of a later run with "+name, func(t *testing.T) {
			f := newFixture(t, cluster)
			copyAroundRun(f, config.FormatRemotePath(f.prefix+"b/"), "CopyObject", "b/", marker)
			_, err := f.cache.Stat(t.Context(), f.prefix+"b/_SUCCESS")
			f.expectError(err, object.ErrNotFound)
		})
		t.Run("downloads no marker of a later run with "+name, func(t *testing.T) {
			f, output := newFixture(t, cluster), t.TempDir()
			copyAroundRun(f, output, "GetObject", "a/part-1", marker)
			_, err := os.Stat(output + "/_SUCCESS")
			f.expectError(err, os.ErrNotExist)
		})
	}
	t.Run("copies the files of a run that is published between two pages", func(t *testing.T) {
		f := newFixture(t, cluster)
		var writes errgroup.Group
		writes.SetLimit(32)
		for index := range 1100 {
			writes.Go(func() error {
				_, err := f.cache.Put(t.Context(), f.prefix+object.Path(fmt.Sprintf("a/1%04d", index)), nil, client.PutOptions{})
				return err
			})
		}
		f.expectError(writes.Wait(), nil)
		id, err := f.control.AddFault(t.Context(), emulator.Fault{
			Kind: emulator.FaultHoldRequest, Operations: []string{"ListObjectsV2"}, Prefix: f.prefix + "a/", Skip: 1,
		})
		f.expectError(err, nil)
		done := make(chan error, 1)
		go func() {
			batch := transfer.NewBatch(t.Context(), f.cache, 32, func(err error) { t.Error(err) })
			source, destination := config.FormatRemotePath(f.prefix+"a/"), config.FormatRemotePath(f.prefix+"b/")
			batch.Copy([]string{source}, destination, transfer.CopyOptions{IsRecursive: true})
			done <- batch.Wait()
		}()
		f.expectError(f.control.WaitForFault(t.Context(), id, 1), nil)
		f.putObject("a/0", "2", "")
		f.putObject("a/_SUCCESS", "2", "")
		f.expectError(f.control.RemoveFault(t.Context(), id), nil)
		f.expectError(<-done, nil)
		for _, key := range []object.Path{"b/_SUCCESS", "b/0"} {
			_, err = f.cache.Stat(t.Context(), f.prefix+key)
			f.expectError(err, nil)
		}
	})
	t.Run("deletes a directory and one under it", func(t *testing.T) {
		f := newFixture(t, cluster)
		f.putObject("a/b/_SUCCESS", "", "")
		batch := transfer.NewBatch(t.Context(), f.cache, 4, func(err error) { t.Error(err) })
		batch.Delete(f.prefix+"a/", transfer.DeleteOptions{IsRecursive: true})
		batch.Delete(f.prefix+"a/b", transfer.DeleteOptions{IsRecursive: true})
		f.expectError(batch.Wait(), nil)
		f.expectObjects()
	})
}
