package e2e

import (
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var readCases = []testCase{
	{"P4/OverwriteBetweenBlocksOverS3", func(f *fixture) { checkOverwriteBetweenBlocks(f, f.workers[0]) }},
	{"P4/OverwriteBetweenBlocksOverNative", func(f *fixture) { checkOverwriteBetweenBlocks(f, f.native) }},
	{"P4/OverwriteDuringStalledRead", checkOverwriteDuringStalledRead},
	{"P4/OverwriteAfterCutBody", checkOverwriteAfterCutBody},
	{"P4/FooterMatchesItsHeaders", checkFooterMatchesItsHeaders},
	{"P5/CutBodyIsNotCached", checkCutBodyIsNotCached},
	{"P5/StoreErrorIsNoAbsence", checkStoreErrorIsNoAbsence},
}

func generateContent(seed uint64, size int64) string { return string(dataset.Generate(seed, size)) }

// checkOverwriteBetweenBlocks replaces an object, unknown to the cache, before the store has read its later blocks.
func checkOverwriteBetweenBlocks(f *fixture, cache storetest.Session) {
	f.addDataset("prefix=big,count=1,size=40MiB,seed=1")
	hold := f.inject(emulator.Fault{Kind: emulator.FaultHoldRequest, Skip: 1}, "GetObject")
	body, err := openStream(cache, "big0", object.GetOptions{})
	f.check(err)
	f.check(body.read(f.T, 64<<10))
	waitForBody := storetest.Start(func() (any, error) { return nil, body.finish(f.T) })
	hold.Wait(1)
	replacement := f.addDataset("prefix=big,count=1,size=40MiB,seed=2")
	hold.Remove()
	if _, err := waitForBody(); err == nil {
		f.T.Fatal("the read succeeded although the store no longer has its version")
	}
	for _, cache := range f.caches { // The failed read has synced the path.
		expectObject(cache, replacement, 0)
	}
}

func checkOverwriteDuringStalledRead(f *fixture) {
	f.addDataset("prefix=big,count=1,size=256MiB,seed=1")
	body, err := openStream(f.workers[0], "big0", object.GetOptions{})
	f.check(err)
	f.check(body.read(f.T, 1<<20))
	replacement := f.addDataset("prefix=big,count=1,size=256MiB,seed=2")
	f.syncPath("big0")
	expectObject(f.workers[1], replacement, 0)
	_ = body.finish(f.T) // It is the whole old version, or ends in an error.
	expectObject(f.workers[2], replacement, 0)
}

// checkOverwriteAfterCutBody replaces an object between the two halves of one block's transfer.
func checkOverwriteAfterCutBody(f *fixture) {
	f.addDataset("prefix=big,count=1,size=512KiB,seed=1")
	hold := f.inject(emulator.Fault{Kind: emulator.FaultHoldBody, Count: 1, Limit: 100_000})
	f.inject(emulator.Fault{Kind: emulator.FaultCutBody, Count: 1, Limit: 200_000})
	waitForRead := storetest.Start(func() (any, error) {
		body, err := openStream(f.workers[0], "big0", object.GetOptions{})
		if err != nil {
			return nil, err
		}
		return nil, body.finish(f.T)
	})
	hold.Wait(1)
	replacement := f.addDataset("prefix=big,count=1,size=512KiB,seed=2")
	hold.Remove()
	_, _ = waitForRead() // It is one whole version, or ends in an error.
	f.syncPath("big0")
	expectObject(f.workers[1], replacement, 0)
}

// checkFooterMatchesItsHeaders reads the end of an object whose cached metadata is stale and whose blocks are evicted.
func checkFooterMatchesItsHeaders(f *fixture) {
	footer := object.Range{IsSet: true, IsSuffix: true, Length: 8}
	for _, cache := range f.caches {
		for _, isPinned := range []bool{false, true} {
			prefix := cache.Name + map[bool]string{true: "-pinned"}[isPinned] + "/"
			key := f.addDataset("prefix=%s,count=1,size=20MiB,seed=1", prefix).Key(0)
			original, _, err := cache.TryGet(key, object.GetOptions{})
			f.check(err)
			clustertest.RunCommand(f.T, f.cluster, "evict", "s3://"+string(cache.Path(prefix)))
			options := object.GetOptions{Range: footer}
			replacement := f.addDataset("prefix=%s,count=1,size=24MiB,seed=2", prefix).Fingerprint(0)
			if isPinned {
				options.Conditions.IfMatch = original.ETag.Quoted()
			}
			body, err := openStream(cache, key, options)
			if isPinned && errors.Is(err, object.ErrPreconditionFailed) {
				continue
			}
			cache.ExpectError("GET of the footer", err, nil)
			f.check(body.finish(f.T))
			if (body.Fingerprint != original.Fingerprint && (isPinned || body.Fingerprint != replacement)) || body.Offset != body.Size-8 || body.Length != 8 {
				f.T.Fatalf("%s: the footer is %d bytes at %d of %+v, expected the last 8 of one version", cache.Name, body.Length, body.Offset, body.Fingerprint)
			}
		}
	}
}

func checkCutBodyIsNotCached(f *fixture) {
	d := f.addDataset("prefix=d/,count=4,size=10MiB")
	for index, cache := range f.caches {
		cut := f.inject(emulator.Fault{Kind: emulator.FaultCutBody, Count: 2, Limit: 500_000})
		if body, err := openStream(cache, d.Key(int64(index)), object.GetOptions{}); err == nil {
			_ = body.finish(f.T) // It is complete, or ends in an error.
		}
		cut.Wait(1)
		cut.Remove()
		expectObject(cache, d, int64(index))
	}
}

func checkStoreErrorIsNoAbsence(f *fixture) {
	d := f.addDataset("prefix=d/,count=10,size=100")
	denied := f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 403})
	for _, cache := range f.caches {
		for _, o := range observations {
			cache.ExpectError(o.name, o.send(cache, "d/0"), object.ErrAccessDenied)
		}
	}
	denied.Remove()
	f.expectVersion("d/0", d.Fingerprint(0).ETag)
}
