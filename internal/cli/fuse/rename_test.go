package fuse

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/worker/storeprobe"
)

// rerunWorker lists a job's output on a store whose clock lags. In the second of the first listing, a rerun adds a file and
// rewrites the marker with equal bytes, which leaves its fingerprint as it is.
type rerunWorker struct {
	*nativetest.Worker
	getFirstListingTime func() time.Time
}

const (
	storeClockLag = time.Hour
	rerunDelay    = 900 * time.Millisecond
)

func (w rerunWorker) List(context.Context, object.ListRequest) (page object.ListPage, _ error) {
	listedAt, keys := w.getFirstListingTime(), []string{"tmp/_SUCCESS", "tmp/part-1"}
	if time.Since(listedAt) >= rerunDelay {
		keys = append(keys, "tmp/part-2")
	}
	for _, key := range keys {
		page.Entries = page.Entries.Append(key, object.Fingerprint{ETag: object.ParseETag("equal"), LastModified: listedAt.Add(-storeClockLag).Unix()})
	}
	page.Count = len(keys)
	return page, nil
}

func TestRenameWaitsForMarkerThatIsRecentByTheStoreClock(t *testing.T) {
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Service = rerunWorker{worker, sync.OnceValue(time.Now)}
	})
	prober := &storeprobe.Prober{ListStore: func(context.Context, object.ListRequest) (object.ListPage, error) {
		return object.ListPage{Date: time.Now().Add(-storeClockLag).Unix()}, nil
	}}
	prober.Register(cluster.Workers[0].Server)
	cache, err := client.Dial(t.Context(), client.Config{
		Endpoints: cluster.GetAddresses(), AccessKeyID: nativetest.Unrestricted.KeyID, SecretAccessKey: nativetest.Unrestricted.Secret,
	})
	nativetest.Check(t, err)
	defer cache.Close()
	f := &fileSystem{paths: &pathTable{}, Config: Config{Client: cache, Timeout: time.Minute}}
	sources, markers, err := f.listSettledSources("test/tmp/")
	nativetest.Check(t, err)
	if expected := []object.Path{"test/tmp/_SUCCESS", "test/tmp/part-1", "test/tmp/part-2"}; !slices.Equal(sources, expected) || len(markers) != 1 {
		t.Errorf("the rename has the sources %q and %d markers, expected %q and 1", sources, len(markers), expected)
	}
}
