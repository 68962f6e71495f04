package transfer_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// startWithoutConditionalDelete starts a cluster whose store ignores the conditions of DELETE when the worker probes it.
func startWithoutConditionalDelete(t *testing.T, workerArguments ...string) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, WorkerArguments: workerArguments,
		ConfigureWorker: func(cluster *localcluster.Cluster, _ *localcluster.Worker) {
			control := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
			_, err := control.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{"DeleteObject"}})
			clustertest.RequireNoError(t, err)
		},
	})
}

func TestDeleteVersionOnStoreWithoutConditionalDelete(t *testing.T) {
	t.Parallel()
	expectError := func(step string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("%s returned %v, expected %v", step, err, expected)
		}
	}
	cluster, ctx := startWithoutConditionalDelete(t, "--allow-unconditional-writes"), t.Context()
	cache, path := clustertest.Dial(t, cluster), object.NewPath(cluster.Bucket, "source")
	oldETag, oldErr := cache.Put(ctx, path, []byte("old"), client.PutOptions{})
	newETag, newErr := cache.Put(ctx, path, []byte("new"), client.PutOptions{})
	expectError("Put", errors.Join(oldErr, newErr), nil)
	err := cache.DeleteIf(ctx, path, client.WriteConditions{IfMatch: newETag.Quoted()})
	expectError("DeleteIf", err, object.ErrNotImplemented)

	expectError("DeleteVersion of the old version", transfer.DeleteVersion(ctx, cache, path, oldETag, client.RetainDefault), object.ErrPreconditionFailed)
	_, err = cache.Stat(ctx, path)
	expectError("Stat of the new version", err, nil)
	expectError("DeleteVersion of the new version", transfer.DeleteVersion(ctx, cache, path, newETag, client.RetainDefault), nil)
	_, err = cache.Stat(ctx, path)
	expectError("Stat of the deleted path", err, object.ErrNotFound)
	expectError("DeleteVersion of the deleted path", transfer.DeleteVersion(ctx, cache, path, newETag, client.RetainDefault), nil)
}

func TestMoveOnStoreWithoutConditionalDeleteNeedsTheFlag(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"default": nil, "flag": {"--allow-unconditional-writes"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, startWithoutConditionalDelete(t, arguments...))
			f.putObject("a", "1", "")
			_, err := (&transfer.Mover{Client: f.cache}).Move(t.Context(), f.newPairs("a", "b"))
			if arguments != nil {
				f.expectError(err, nil)
				f.expectObjects("b=1")
				return
			}
			f.expectError(err, object.ErrNotImplemented)
			f.expectObjects("a=1")
			if !strings.Contains(err.Error(), "--allow-unconditional-writes") {
				t.Errorf("the error is %v, expected the name of the flag", err)
			}
		})
	}
}
