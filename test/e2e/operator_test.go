package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func TestRestoreAfterFailedRestoreNeedsAnID(t *testing.T) {
	f := newFixture(t, startCluster(t, 1))
	f.store.Put("model", "direct write")
	f.native.Put("model", "overwrite")
	c, path, options := clustertest.Dial(t, f.cluster), f.store.Path("model"), client.RestoreOptions{Replace: true}

	fault := f.inject(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusServiceUnavailable}, "CopyObject")
	if _, err := c.RestoreFromTrash(f.ctx, path, options); err == nil {
		t.Fatal("the restore succeeded, expected the store's 503")
	}
	fault.Remove()
	_, err := c.RestoreFromTrash(f.ctx, path, options)
	f.native.ExpectError("the repetition", err, object.ErrInvalidArgument)
	options.ID = clustertest.ListTrash(t, f.cluster, path)[0].ID
	_, err = c.RestoreFromTrash(f.ctx, path, options)
	f.check(err)
	f.store.ExpectContent("model", "direct write")
}

func TestPurgeCoversTrashLocationOfOtherWorkers(t *testing.T) {
	const objectCount = 64
	f := newFixture(t, startCluster(t, 2))
	location := f.store.Path("copies/")
	restarted := f.cluster.Workers[0]
	f.check(restarted.Stop(f.ctx))
	restarted.Arguments = append(restarted.Arguments, fmt.Sprintf("--trash=%s=s3://%s", f.store.Bucket, location))
	f.check(restarted.Restart(f.ctx))

	c := clustertest.Dial(t, f.cluster)
	for index := range objectCount {
		key := fmt.Sprint("users/", index)
		f.store.Put(key, "personal data")
		f.check(c.Delete(f.ctx, f.store.Path(key)))
	}
	for index := range objectCount {
		_, err := c.RestoreFromTrash(f.ctx, f.store.Path(fmt.Sprint("users/", index)), client.RestoreOptions{})
		f.check(err)
	}
	if purgedCount, _, err := c.PurgeTrash(f.ctx, f.store.Path("users/")); err != nil || purgedCount != objectCount {
		t.Errorf("the purge deleted %d copies and returned %v, expected %d", purgedCount, err, objectCount)
	}
}

func TestRestartWithDamagedPolicyKeepsPins(t *testing.T) {
	const objectCount, objectSize = 32, 4096
	f := newFixture(t, startCluster(t, 2))
	f.addDataset("prefix=pinned/,count=%d,size=%d", objectCount, objectSize)
	prefix := "s3://" + string(f.store.Path("pinned/"))
	clustertest.RunCommand(t, f.cluster, "pin", prefix)

	const damaged = `{"format_version":`
	_, err := f.store.Backend.Put(f.ctx, emulator.DefaultControl+prefixpolicy.ObjectName,
		object.Body{Reader: strings.NewReader(damaged), Size: int64(len(damaged))}, object.PutOptions{})
	f.check(err)
	for _, worker := range f.cluster.Workers {
		f.check(worker.Stop(f.ctx))
		f.check(worker.Restart(f.ctx))
	}
	clustertest.RunCommand(t, f.cluster, "preload", prefix)
	var usage preload.Usage
	f.check(json.Unmarshal([]byte(clustertest.RunCommand(t, f.cluster, "status", "--json", prefix)), &usage))
	if usage.PinnedBytes != objectCount*objectSize {
		t.Errorf("%d bytes are pinned, expected %d", usage.PinnedBytes, objectCount*objectSize)
	}
}
