package router_test

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// hasWriteReachedStore reports whether a write through the only worker of original is in the store of other, after that
// worker's address has passed to other.
func hasWriteReachedStore(t *testing.T, original, other *nativetest.Cluster) bool {
	routes := dialSeeds(t, 3*time.Second, original.GetAddresses()...)
	reuseAddress(original.Workers[0], other.Workers[0])
	for range 2 { // The first write can fail on the closed connection.
		_ = putText(t.Context(), routes, "")
	}
	_, err := other.Store.Head(t.Context(), testPath)
	return err == nil
}

func TestKnownIssueCopyAtOriginalStoreURLGetsWrites(t *testing.T) {
	t.Parallel()
	setStoreHash := func(worker *nativetest.Worker, config *native.ServerConfig) {
		worker.Member.StoreHash, config.StoreHash = 1, 1
	}
	isMisdirected := hasWriteReachedStore(t, nativetest.Start(t, 1, setStoreHash), nativetest.Start(t, 1, setStoreHash))
	knownissue.Check(t, !isMisdirected, "no write reaches a copy of the store that has the original's URL")
}

func TestKnownIssueOtherClusterAtEverySeedGetsWrites(t *testing.T) {
	t.Parallel()
	isMisdirected := hasWriteReachedStore(t, nativetest.Start(t, 1), startOtherCluster(t, "control/", "other", true))
	knownissue.Check(t, !isMisdirected, "no write reaches another cluster with the same --control")
}

func TestKnownIssueRollbackWithoutOneMemberStrandsClient(t *testing.T) {
	t.Parallel()
	cluster := nativetest.Start(t, 3)
	routes := dialSeeds(t, 3*time.Second, cluster.GetAddresses()...)
	rollBack(t, cluster, 2)
	_ = putText(t.Context(), routes, "") // It starts the refresh.
	knownissue.Check(t, routes.Ring().ClusterID == "earlier", "a client follows a rollback after which one of its endpoints has no worker")
}
