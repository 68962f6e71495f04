package router_test

import (
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// hasWriteReachedStore reports whether a write through the only worker of original is in the store of other, after that
// worker's address has passed to other.
func hasWriteReachedStore(t *testing.T, writer object.Writer, original, other *nativetest.Cluster) bool {
	reuseAddress(original.Workers[0], other.Workers[0])
	for range 2 { // The first write can fail on the closed connection.
		_, _ = writer.Put(t.Context(), testPath, object.Body{Reader: strings.NewReader("")}, object.PutOptions{Confirmer: object.LocalCaller})
	}
	_, err := other.Store.Head(t.Context(), testPath)
	return err == nil
}

// The client gets the same answers as in TestRouterFollowsRestartOfAllWorkers.
func TestKnownIssueCopyAtOriginalStoreURLGetsWrites(t *testing.T) {
	t.Parallel()
	original := startBranch(t, 1, 10)
	isMisdirected := hasWriteReachedStore(t, dialSeeds(t, 3*time.Second, original.GetAddresses()...), original, startBranch(t, 1, 20))
	knownissue.Check(t, !isMisdirected, "no write reaches a copy of the store that has the original's URL")
}

// A client of the earlier release has the handshake of a Remote without DialConfig.Cluster.
func TestKnownIssueEarlierClientWritesToOtherCluster(t *testing.T) {
	t.Parallel()
	original := nativetest.Start(t, 1)
	remote := native.NewRemote(original.GetAddresses()[0], nativetest.Unrestricted)
	defer remote.Close()
	isMisdirected := hasWriteReachedStore(t, remote, original, startOtherCluster(t, "other/", "other", true))
	knownissue.Check(t, !isMisdirected, "no write of an earlier client reaches another cluster")
}

// After a new peer secret and a ring document that a worker with a new data directory has created, the client gets the answers of another cluster.
func TestKnownIssueIdleClientLosesItsOrigin(t *testing.T) {
	t.Parallel()
	original := nativetest.Start(t, 1)
	routes := dialSeeds(t, time.Second, original.GetAddresses()...)
	hasFollowed := hasWriteReachedStore(t, routes, original, startOtherCluster(t, "control/", "other", true))
	knownissue.Check(t, hasFollowed, "an idle client follows any sequence of the events that it follows one by one")
}

// The client gets the same answers as from a backup at a former store endpoint, in TestIdleRouterFollowsItsOrigin.
func TestKnownIssueIdleClientMissesMoveOfItsStore(t *testing.T) {
	t.Parallel()
	original := startBranch(t, 1, 10)
	moved := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		worker.Member.StoreHash, config.StoreHash = 2, 2
	})
	for _, cluster := range []*nativetest.Cluster{original, moved} {
		document := cluster.Ring().Document
		document.OriginID = 7
		cluster.SetRing(document)
	}
	setBranch(moved, 20)
	hasFollowed := hasWriteReachedStore(t, dialSeeds(t, time.Second, original.GetAddresses()...), original, moved)
	knownissue.Check(t, hasFollowed, "an idle client follows a rolling change of the store endpoint and a later restart of all workers")
}
