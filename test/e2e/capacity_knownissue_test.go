package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func (f *fixture) runOnPrefix(prefix string, arguments ...string) string {
	f.T.Helper()
	return clustertest.RunCommand(f.T, f.cluster, append(arguments, "s3://"+string(f.store.Path(prefix)))...)
}

func (f *fixture) getPinnedBytes(prefix string) int64 {
	f.T.Helper()
	var usage struct {
		PinnedBytes int64 `json:"pinned_bytes"`
	}
	f.check(json.Unmarshal([]byte(f.runOnPrefix(prefix, "status", "--json")), &usage))
	return usage.PinnedBytes
}

// With one worker, no removal on a busy machine can move a path.
func TestKnownIssuesOfCachedPrefixes(t *testing.T) {
	longtest.Require(t)
	runInOrder(t, startCluster(t, 1, "--disk-limit=0"),
		testCase{"FailedDownloadRevokesCachedFiles", checkDownloadInOutage},
		testCase{"DeletedFileStaysPinned", checkPinOfDeletedFile},
		testCase{"PinIsNotRefetchedAfterCrash", checkPinAfterCrash})
}

// The store answers no request for the bucket. The ring keeps its leases, as it does under an outage lease.
func checkDownloadInOutage(f *fixture) {
	key := f.addDataset("prefix=d/,count=1,size=100").Key(0)
	f.runOnPrefix("d/", "policy", "set", "--immutable")
	f.stat(key)
	outage := f.inject(emulator.Fault{Kind: emulator.FaultHoldResponse})
	f.stat(key)
	download := clustertest.NewCommand(f.T, f.cluster, "cp", "-r", "s3://"+string(f.store.Path("d/")), f.T.TempDir())
	f.check(download.Start())
	outage.Wait(1)
	f.check(download.Process.Kill())
	_ = download.Wait() // It was killed.
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_, err := f.router.StatBatch(ctx, []object.Path{f.store.Path(key)})
	outage.Remove()
	knownissue.Check(f.T, err == nil, "cached files stay readable after a download of their directory has failed in a store outage")
}

func checkPinOfDeletedFile(f *fixture) {
	f.store.Put("d/file", "content")
	f.runOnPrefix("d/", "pin")
	if f.getPinnedBytes("d/") == 0 {
		f.T.Fatal("no byte is pinned")
	}
	f.runOnPrefix("d/file", "rm")
	time.Sleep(time.Second)
	knownissue.Check(f.T, f.getPinnedBytes("d/") == 0, "the blocks of a file that was deleted through the cache do not stay pinned")
}

func checkPinAfterCrash(f *fixture) {
	const fileCount, fileSize = 64, 100
	f.addDataset("prefix=d/,count=%d,size=%d", fileCount, fileSize)
	f.runOnPrefix("d/", "pin")
	f.cluster.Workers[0].Kill()
	f.check(f.cluster.Workers[0].Start())
	f.check(f.cluster.WaitUntilReady(f.ctx))
	time.Sleep(3 * time.Second)
	pinnedBytes := f.getPinnedBytes("d/")
	f.T.Logf("%d of %d bytes are pinned", pinnedBytes, fileCount*fileSize)
	knownissue.Check(f.T, pinnedBytes == fileCount*fileSize, "pinned blocks that a crash has lost are fetched again")
}

// Idle connections and slow readers have the same cause: no budget counts the memory that waits for a client.
func TestKnownIssueSlowUploadsExceedMemoryLimit(t *testing.T) {
	longtest.Require(t)
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector's shadow memory is resident too")
	}
	const limit, uploadCount, sentSize = 256 << 20, 1700, 300 << 10
	f := newFixture(t, startCluster(t, 3, fmt.Sprint("--memory-limit=", limit)))
	ctx, cancel := context.WithCancel(f.ctx)
	var uploads errgroup.Group
	data := make([]byte, sentSize)
	for index := range uploadCount {
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
		uploads.Go(func() error {
			defer reader.Close()
			_, err := f.workers[0].Backend.Put(ctx, f.store.Path(fmt.Sprint(index%200)), object.Body{Reader: reader, Size: 1 << 20}, object.PutOptions{})
			return err
		})
		_, _ = writer.Write(data) // The worker may refuse the upload.
	}
	time.Sleep(time.Second)
	resident := f.getGauge("process_resident_memory_bytes")
	cancel()
	_ = uploads.Wait() // None has sent its whole body.
	t.Logf("%.0f MiB are resident", resident/(1<<20))
	knownissue.CheckRace(t, resident <= 1.1*limit, "a worker with slow uploads stays within 10% of its memory limit")
}

// The disk tier's index has what the heap leaves of the memory. Release 0.1.0 pinned all these files.
func TestKnownIssueSmallWorkerPinsFewerFiles(t *testing.T) {
	longtest.Require(t)
	if clustertest.IsRaceEnabled() {
		t.Skip("the test takes minutes with the race detector")
	}
	const fileCount, fileSize = 70_000, 100
	f := newFixture(t, startCluster(t, 1, "--memory-limit=64MiB", "--disk-limit=2GiB"))
	f.addDataset("prefix=d/,count=%d,size=%d", fileCount, fileSize)
	err := clustertest.NewCommand(t, f.cluster, "pin", "s3://"+string(f.store.Path("d/"))).Run()
	t.Logf("pin returned %v, and %d files are pinned", err, f.getPinnedBytes("d/")/fileSize)
	knownissue.CheckRace(t, err == nil, "a worker of 64 MiB pins 70,000 small files")
}
