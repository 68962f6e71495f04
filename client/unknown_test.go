package client_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestMutationsOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	cache, control := clustertest.Dial(t, cluster), emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	direct := storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	addFault := func(t *testing.T, kind emulator.FaultKind, operation string, path object.Path) (id int64) {
		id, err := control.AddFault(t.Context(), emulator.Fault{Kind: kind, Operations: []string{operation}, Prefix: path, Count: 1})
		clustertest.RequireNoError(t, err)
		return id
	}
	put := func(path object.Path, content []byte, conditions client.WriteConditions) error {
		_, err := cache.Put(t.Context(), path, content, client.PutOptions{Conditions: conditions})
		return err
	}
	small, large, source := []byte("new"), make([]byte, 8<<20+1), object.NewPath(cluster.Bucket, "source")
	clustertest.RequireNoError(t, put(source, small, client.WriteConditions{}))
	for operation, test := range map[string]struct {
		mutate   func(object.Path) error
		expected []byte
	}{
		"PutObject":               {func(path object.Path) error { return put(path, small, client.WriteConditions{}) }, small},
		"CompleteMultipartUpload": {func(path object.Path) error { return put(path, large, client.WriteConditions{}) }, large},
		"CopyObject":              {func(path object.Path) error { _, err := cache.Copy(t.Context(), path, source); return err }, small},
		"DeleteObject":            {func(path object.Path) error { return cache.Delete(t.Context(), path) }, nil},
	} {
		for _, kind := range []emulator.FaultKind{emulator.FaultError, emulator.FaultLoseResponse, emulator.FaultApplyLate} {
			for _, previous := range []string{"absent", "old"} {
				t.Run(operation+" "+string(kind)+" "+previous, func(t *testing.T) {
					path := object.NewPath(cluster.Bucket, t.Name())
					if previous != "absent" {
						clustertest.RequireNoError(t, put(path, []byte(previous), client.WriteConditions{}))
					}
					id := addFault(t, kind, operation, path)
					clustertest.RequireNoError(t, errors.Join(test.mutate(path), control.RemoveFault(t.Context(), id), cache.Sync(t.Context(), path)))
					if content, err := cache.ReadFile(t.Context(), path); !bytes.Equal(content, test.expected) || (err != nil) != (test.expected == nil) {
						t.Errorf("the file has %d bytes (%v), expected %d", len(content), err, len(test.expected))
					}
				})
			}
		}
	}
	t.Run("a later write is not replaced", func(t *testing.T) {
		path, result := object.NewPath(cluster.Bucket, t.Name()), make(chan error)
		addFault(t, emulator.FaultLoseResponse, "PutObject", path)
		hold := addFault(t, emulator.FaultHoldResponse, "PutObject", path)
		go func() { result <- put(path, small, client.WriteConditions{}) }()
		clustertest.RequireNoError(t, control.WaitForFault(t.Context(), hold, 1))
		later, err := direct.Put(t.Context(), path, object.Body{Reader: bytes.NewReader(nil)}, object.PutOptions{})
		clustertest.RequireNoError(t, errors.Join(err, control.RemoveFault(t.Context(), hold)))
		putErr := <-result
		if stored, err := direct.Head(t.Context(), path); !errors.Is(putErr, client.ErrInternal) || stored.ETag != later {
			t.Errorf("Put returned %v, and the store has %v (%v), expected an unknown outcome and %v", putErr, stored.ETag, err, later)
		}
	})
	// Another client's creation of the same bytes would look the same.
	t.Run("known issue: exclusive creation", func(t *testing.T) {
		path := object.NewPath(cluster.Bucket, t.Name())
		addFault(t, emulator.FaultLoseResponse, "PutObject", path)
		knownissue.Check(t, put(path, small, client.WriteConditions{IfNoneMatch: "*"}) == nil, "a write survives one lost response")
	})
}
