package transfer

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestChecksCoverEveryMarker(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	cache := clustertest.Dial(t, cluster)
	direct, err := store.New(t.Context(), store.Config{
		Endpoint: cluster.StoreEndpoint, Region: localcluster.Region, AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer direct.Close()
	for _, markerCount := range []int{32, 60, 100} {
		t.Run(fmt.Sprint(markerCount), func(t *testing.T) {
			directory := object.NewPath(cluster.Bucket, t.Name()+"/")
			// The first two markers share only one byte of a character, and the third shares no prefix.
			pairs := []Pair{{Source: directory + "ä.done"}, {Source: directory + "ö.done"}, {Source: directory + "z.done"}}
			for len(pairs) < markerCount {
				pairs = append(pairs, Pair{Source: directory + object.Path(fmt.Sprintf("part-%d.done", len(pairs)))})
			}
			file := directory + "part-50"
			if _, err := cache.Put(t.Context(), file, nil, client.PutOptions{}); err != nil {
				t.Fatal(err)
			}
			for _, index := range []int{0, 2, 3, markerCount / 2, markerCount - 1} {
				watch := newMarkerWatch(&Mover{Client: cache}, MarkerOrder{}, append(pairs, Pair{Source: file}))
				if err := watch.checkPublishers(t.Context(), file); err != nil {
					t.Fatalf("the check of absent markers returned %v, expected nil", err)
				}
				marker := pairs[index].Source
				if _, err := direct.Put(t.Context(), marker, object.Body{Reader: strings.NewReader("")}, object.PutOptions{}); err != nil {
					t.Fatal(err)
				}
				if err := watch.checkPublishers(t.Context(), file); !errors.Is(err, object.ErrVersionChanged) {
					t.Errorf("the first check after a direct write of %q returned %v, expected ErrVersionChanged", marker, err)
				}
				if err := cache.Delete(t.Context(), marker); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestKnownIssueMarkerCheckListsRemainingFiles(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	cache, directory := clustertest.Dial(t, cluster), object.NewPath(cluster.Bucket, "source/")
	control := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	direct, err := store.New(t.Context(), store.Config{
		Endpoint: cluster.StoreEndpoint, Region: localcluster.Region, AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer direct.Close()
	file := directory + "part-0"
	pairs := []Pair{{Source: file}}
	for index := range 100 {
		pairs = append(pairs, Pair{Source: directory + object.Path(fmt.Sprintf("part-%d.done", index))})
	}
	countListings := func() int64 {
		before, beforeErr := control.GetStats(t.Context())
		err := newMarkerWatch(&Mover{Client: cache}, MarkerOrder{}, pairs).checkPublishers(t.Context(), file)
		after, afterErr := control.GetStats(t.Context())
		if err = errors.Join(beforeErr, err, afterErr); err != nil {
			t.Fatal(err)
		}
		return after.Requests["ListObjectsV2"] - before.Requests["ListObjectsV2"]
	}
	initialCount := countListings()
	var group errgroup.Group
	group.SetLimit(pairParallelism)
	for index := range object.StorePageSize + 1 {
		group.Go(func() error {
			path := directory + object.Path(fmt.Sprint("part-", index))
			_, err := direct.Put(t.Context(), path, object.Body{Reader: strings.NewReader("")}, object.PutOptions{})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	knownissue.Check(t, countListings() <= initialCount, "the LIST count of a check does not grow with the remaining files")
}
