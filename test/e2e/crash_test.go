package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestProcessFailures(t *testing.T) {
	longtest.Require(t)
	runInOrder(t, startCluster(t, 3, "--memory-limit=128MiB"),
		testCase{"P1/OwnerKilledAfterAcknowledgment", checkOwnerKilledAfterAcknowledgment},
		testCase{"P1/PausedWriterPreservesLaterWrite", checkPausedWriter},
		testCase{"P2/PausedOwnerServesNoOldVersion", checkPausedOwner},
		testCase{"P5/ListingAcrossPause", func(f *fixture) { checkListingAcrossFailure(f, 1000, f.cluster.Workers[1].Pause) }},
		testCase{"P5/ListingAcrossKill", func(f *fixture) { checkListingAcrossFailure(f, 333, f.cluster.Workers[2].Kill) }},
		testCase{"P5/ReadResumesAfterKill", func(f *fixture) { checkReadResumesAfterKill(f, false) }},
		testCase{"P4/ReadResumesAfterKillAndOverwrite", func(f *fixture) { checkReadResumesAfterKill(f, true) }},
		testCase{"P4/OutdatedReadAcrossRestart", checkOutdatedReadAcrossRestart},
		testCase{"P4/DamagedDiskTier", checkDamagedDiskTier},
		testCase{"P1/EveryProcessKilledAfterAcknowledgment", checkEveryProcessKilled})
}

func (f *fixture) findOwner(key string) *localcluster.Worker {
	address := f.router.Ring().GetOwner(f.store.Path(key).Hash()).Address
	return f.cluster.Workers[slices.Index(f.cluster.NativeAddresses(), address)]
}

// excludeWorker returns a fixture without the S3 endpoint of worker.
func (f *fixture) excludeWorker(worker *localcluster.Worker) *fixture {
	survivors := *f
	survivors.workers = slices.Delete(slices.Clone(f.workers), worker.Index, worker.Index+1)
	survivors.caches = append(slices.Clone(survivors.workers), f.native)
	return &survivors
}

// restoreCluster resumes or restarts every process, and waits until all workers serve.
func (f *fixture) restoreCluster() {
	f.T.Helper()
	if !f.cluster.Emulator.IsRunning() {
		f.check(f.cluster.Emulator.Restart(f.ctx))
	}
	for _, worker := range f.cluster.Workers {
		worker.Resume()
		if !worker.IsRunning() {
			f.check(worker.Start())
		}
	}
	f.check(f.cluster.WaitUntilReady(f.ctx))
}

func checkOwnerKilledAfterAcknowledgment(f *fixture) {
	defer f.restoreCluster()
	f.addCachedFiles()
	for _, c := range changes[:3] {
		owner := f.findOwner(c.key)
		etag := c.apply(f.workers[owner.Index], c.key)
		owner.Kill()
		if stored := f.store.Head(c.key).ETag; stored != etag {
			f.T.Fatalf("the store has ETag %q for %s, expected the acknowledged %q", stored, c.key, etag)
		}
		f.excludeWorker(owner).expectVersion(c.key, etag)
		f.restoreCluster() // Its disk may still hold the old bytes.
		f.expectVersion(c.key, etag)
	}
}

func checkEveryProcessKilled(f *fixture) {
	f.addCachedFiles()
	versions := map[string]object.ETag{"d/large": f.native.Put("d/large", generateContent(1, 10<<20))}
	for _, c := range changes {
		versions[c.key] = c.apply(f.workers[0], c.key)
	}
	for _, process := range slices.Backward(f.cluster.Processes()) {
		process.Kill()
	}
	f.restoreCluster()
	for key, etag := range versions {
		f.expectVersion(key, etag)
	}
}

// checkPausedWriter resumes a worker whose PUT got a 412 after its client gave up and a later write was acknowledged.
func checkPausedWriter(f *fixture) {
	defer f.restoreCluster()
	f.addCachedFiles()
	owner := f.findOwner("d/0")
	hold := f.inject(emulator.Fault{Kind: emulator.FaultHoldRequest, Count: 1}, "PutObject")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	waitForPut := storetest.Start(func() (object.ETag, error) {
		return f.workers[owner.Index].WithContext(ctx).TryPut("d/0", "abandoned", unconditional)
	})
	hold.Wait(1)
	owner.Pause()
	cancel()
	_, _ = waitForPut() // It was cancelled.
	survivors := f.excludeWorker(owner)
	survivors.workers[0].Head("d/0") // It waits for the takeover.
	etag := survivors.workers[0].Put("d/0", "acknowledged")
	hold.Remove()
	f.restoreCluster()
	time.Sleep(deliveryDelay)
	f.expectVersion("d/0", etag)
}

// checkPausedOwner queues requests in the sockets of a paused owner, which has the old version and finds them on waking.
func checkPausedOwner(f *fixture) {
	defer f.restoreCluster()
	f.addCachedFiles()
	owner := f.findOwner("d/0")
	owner.Pause()
	survivors := f.excludeWorker(owner)
	survivors.workers[0].Head("d/0") // It waits for the takeover.
	etag := survivors.workers[0].Put("d/0", "new")
	waits := map[string]func() (object.ETag, error){}
	for name, observe := range getObservers(f.workers[owner.Index], "d/0") {
		waits[name] = storetest.Start(observe)
	}
	survivors.expectVersion("d/0", etag)
	owner.Resume()
	for name, wait := range waits {
		if actual, err := wait(); err != nil {
			f.expectServerError(name, err)
		} else if actual != etag {
			f.T.Errorf("%s at the resumed owner serves ETag %q, expected %q", name, actual, etag)
		}
	}
}

func checkListingAcrossFailure(f *fixture, pageSize int, fail func()) {
	defer f.restoreCluster()
	d := f.addDataset("prefix=d/,count=300000,size=10,naming=hashed")
	f.check(listDataset(f.workers[0], d, pageSize, func(entryCount int64) {
		if entryCount == 50_000 {
			fail()
		}
	}))
}

func checkReadResumesAfterKill(f *fixture, isOverwritten bool) {
	defer f.restoreCluster()
	f.addDataset("prefix=big,count=1,size=200MiB,seed=1")
	owner := f.findOwner("big0")
	survivors := f.excludeWorker(owner)
	interrupted, err := openStream(f.workers[owner.Index], "big0", object.GetOptions{})
	f.check(err)
	surviving, err := openStream(survivors.workers[0], "big0", object.GetOptions{})
	f.check(err)
	f.check(errors.Join(interrupted.read(f.T, 1<<20), surviving.read(f.T, 1<<20)))
	owner.Kill()
	if isOverwritten {
		f.addDataset("prefix=big,count=1,size=200MiB,seed=2")
	}
	if interrupted.finish(f.T) == nil {
		f.T.Fatal("the read through the killed worker succeeded")
	}
	resumed, err := openStream(survivors.workers[1], "big0", object.GetOptions{
		Range:      object.Range{IsSet: true, Offset: interrupted.verifier.Offset, Length: -1},
		Conditions: object.ReadConditions{IfMatch: interrupted.ETag.Quoted()},
	})
	if err == nil {
		if err = resumed.finish(f.T); resumed.ETag != interrupted.ETag {
			f.T.Fatalf("the resumed read has ETag %q, expected %q", resumed.ETag, interrupted.ETag)
		}
	} else if isOverwritten {
		f.native.ExpectError("the resumed GET", err, object.ErrPreconditionFailed)
	}
	err = errors.Join(err, surviving.finish(f.T))
	if !isOverwritten {
		f.check(err)
	}
}

// damageFiles deletes, truncates or zeroes, by mode, every file of at least 1 MiB under directory.
func damageFiles(directory string, mode int) error {
	damagedCount := 0
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		info, statErr := os.Stat(path)
		if err != nil || statErr != nil || info.IsDir() || info.Size() < 1<<20 {
			return nil // A running worker can remove a file at any time.
		}
		damagedCount++
		switch mode % 3 {
		case 0:
			return os.Remove(path)
		case 1:
			return os.Truncate(path, info.Size()/3)
		}
		return errors.Join(os.Truncate(path, 4096), os.Truncate(path, info.Size()))
	})
	if err == nil && damagedCount == 0 {
		return fmt.Errorf("%s has no file of the disk tier", directory)
	}
	return err
}

func checkDamagedDiskTier(f *fixture) {
	defer f.restoreCluster()
	d := f.addDataset("prefix=d/,count=500,size=1KiB-2MiB") // More than the workers' memory, and less than their disks.
	readDataset := func() (fetchedBytes int64) {
		before := f.GetStats().BytesServed
		for index := range d.Count {
			expectObject(f.caches[index%int64(len(f.caches))], d, index)
		}
		return f.GetStats().BytesServed - before
	}
	readDataset()
	// The running workers come last: one whose open file is deleted may go on writing to it, and leave none to damage.
	for round, isStopped := range []bool{true, false} {
		for _, worker := range f.cluster.Workers {
			if isStopped {
				f.check(worker.Stop(f.ctx))
			}
			f.check(damageFiles(worker.DataDirectory, round+worker.Index))
			f.restoreCluster()
		}
		if readDataset() == 0 {
			f.T.Fatal("nothing was fetched again after the disk tier was damaged")
		}
	}
}
