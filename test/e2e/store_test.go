package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

func TestBucketPolicies(t *testing.T) {
	runInOrder(t, startCluster(t, 2, "--staleness-bound="+shortStalenessBound.String()),
		testCase{"Encryption", checkEncryptionHeaders},
		testCase{"ArchivedObjects", checkArchivedObjects},
		testCase{"LifecycleTransition", checkLifecycleTransition})
}

func checkEncryptionHeaders(f *fixture) {
	f.SetSettings(emulator.Settings{EncryptsWithKMS: true})
	defer f.SetSettings(emulator.Settings{})
	for _, cache := range f.caches {
		var upload storetest.Upload
		for _, write := range []func(context.Context){
			func(ctx context.Context) { cache.WithContext(ctx).Put("key", "content") },
			func(ctx context.Context) { upload = cache.WithContext(ctx).UploadParts("key", "content") },
			func(ctx context.Context) {
				_, err := cache.WithContext(ctx).TryComplete(upload, unconditional)
				f.check(err)
			},
			func(ctx context.Context) {
				_, err := cache.Backend.Copy(ctx, cache.Path("copy"), object.CopySource{Path: cache.Path("key")}, localCopyOptions)
				f.check(err)
			},
		} {
			ctx, report := object.WithWriteReport(f.ctx)
			write(ctx)
			for name, headers := range map[string]object.Attributes{
				"the write": report.GetEncryption(), "HEAD": cache.Head("key").Attributes, "GET": cache.ExpectContent("key", "content").Attributes,
			} {
				if !strings.Contains(string(headers), string(storage.EncryptionHeaders)) {
					f.T.Errorf("%s: %s returned %q, expected %q", cache.Name, name, headers, storage.EncryptionHeaders)
				}
			}
		}
	}
	// An append on the mount writes the attributes that it has read.
	f.native.PutWithAttributes("key", "appended", f.native.Head("key").Attributes)
}

func checkArchivedObjects(f *fixture) {
	d := f.addDataset("prefix=d/,count=3,size=100")
	archivedKey := d.Key(1)
	f.SetSettings(emulator.Settings{ArchivedPrefixes: emulator.PrefixList(f.store.Path(archivedKey))})
	defer f.SetSettings(emulator.Settings{})
	expectClasses := func() {
		for _, worker := range f.workers {
			entries := worker.List(worker.NewListRequest("d/", "/"))
			if findETag(entries, archivedKey) == absent {
				f.T.Errorf("%s does not list %q", worker.Name, archivedKey)
			}
			for _, entry := range entries {
				headClass := worker.Head(entry.Key).Attributes.GetStorageClass()
				if entry.StorageClass != headClass || headClass.IsArchived() != (entry.Key == archivedKey) {
					f.T.Errorf("%s: %q is %v in LIST and %v in HEAD, expected only %q to be archived",
						worker.Name, entry.Key, entry.StorageClass, headClass, archivedKey)
				}
			}
			_, _, err := worker.TryGet(archivedKey, object.GetOptions{})
			worker.ExpectError("GET of an archived object", err, &object.Error{Code: "InvalidObjectState"})
		}
	}
	expectClasses()
	f.workers[0].Put("d/new", "content")
	expectClasses()

	// A restore changes the attributes and nothing in a listing.
	headCount := f.GetStats().Requests["HeadObject"]
	f.workers[0].Head(archivedKey)
	if f.GetStats().Requests["HeadObject"] == headCount {
		f.T.Error("the HEAD of an archived object did not reach the store")
	}

	// A native client that does not ask for storage classes may be unable to decode them.
	for _, entry := range f.native.List(f.native.NewListRequest("d/", "/")) {
		if entry.StorageClass != object.StorageClassStandard {
			f.T.Errorf("the native listing has the storage class %v, which it did not request", entry.StorageClass)
		}
	}
}

// A transition keeps the fingerprint, so the listings that confirm the version must not confirm its cached attributes.
func checkLifecycleTransition(f *fixture) {
	key, worker := f.addCachedFiles().Key(0), f.workers[0]
	f.SetSettings(emulator.Settings{ArchivedPrefixes: emulator.PrefixList(f.store.Path(key))})
	defer f.SetSettings(emulator.Settings{})
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		isDue := time.Since(start) > shortStalenessBound
		listedClass := worker.List(worker.NewListRequest("d/", "/"))[0].StorageClass
		headClass := worker.Head(key).Attributes.GetStorageClass()
		if listedClass.IsArchived() && headClass.IsArchived() {
			return
		}
		if isDue {
			f.T.Fatalf("after the staleness bound, %q is %v in LIST and %v in HEAD, expected GLACIER", key, listedClass, headClass)
		}
	}
}
