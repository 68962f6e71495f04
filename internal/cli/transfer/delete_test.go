package transfer_test

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/cli/transfer"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestDeleteVersionOnStoreWithoutConditionalDelete(t *testing.T) {
	expectError := func(step string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("%s returned %v, expected %v", step, err, expected)
		}
	}
	cluster, ctx := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--allow-unconditional-writes"}}), t.Context()
	control := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	_, err := control.AddFault(ctx, emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{"DeleteObject"}})
	expectError("AddFault", err, nil)
	// A worker probes the store when it starts.
	expectError("Stop", cluster.Workers[0].Stop(ctx), nil)
	expectError("Restart", cluster.Workers[0].Restart(ctx), nil)

	cache, path := clustertest.Dial(t, cluster), object.NewPath(cluster.Bucket, "source")
	oldETag, oldErr := cache.Put(ctx, path, []byte("old"), client.PutOptions{})
	newETag, newErr := cache.Put(ctx, path, []byte("new"), client.PutOptions{})
	expectError("Put", errors.Join(oldErr, newErr), nil)
	err = cache.DeleteIf(ctx, path, client.WriteConditions{IfMatch: newETag.Quoted()})
	expectError("DeleteIf", err, object.ErrNotImplemented)
	_, err = (&transfer.Mover{Client: cache}).Move(ctx, []transfer.Pair{{Source: path, Destination: path + "-moved"}})
	expectError("Move", err, object.ErrNotImplemented)
	_, err = cache.Stat(ctx, path+"-moved")
	expectError("Stat of the refused move's destination", err, object.ErrNotFound)

	expectError("DeleteVersion of the old version", transfer.DeleteVersion(ctx, cache, path, oldETag), object.ErrPreconditionFailed)
	_, err = cache.Stat(ctx, path)
	expectError("Stat of the new version", err, nil)
	expectError("DeleteVersion of the new version", transfer.DeleteVersion(ctx, cache, path, newETag), nil)
	_, err = cache.Stat(ctx, path)
	expectError("Stat of the deleted path", err, object.ErrNotFound)
	expectError("DeleteVersion of the deleted path", transfer.DeleteVersion(ctx, cache, path, newETag), nil)
}
