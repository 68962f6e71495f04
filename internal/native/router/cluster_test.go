package router_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

const pathCount = 24

// startOtherCluster starts one worker with its own store and peer secret.
func startOtherCluster(t *testing.T, control, clusterID string, hasSameKeys bool) *nativetest.Cluster {
	other := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) {
		config.PeerSecret, config.Cluster = "other", rpc.NewClusterIdentity(control, "other")
		if !hasSameKeys {
			config.Keys = auth.Keyring{}
		}
	})
	editRing(other, func(document *ring.Document) {
		if document.ClusterID = clusterID; control != "control/" {
			document.Settings.Location.Control = control
		}
	})
	return other
}

// reuseAddress stops worker, and lets its address lead to successor.
func reuseAddress(worker, successor *nativetest.Worker) {
	worker.Proxy.Redirect(successor.Proxy.Upstream)
	worker.Server.Close()
}

func dialSeeds(t *testing.T, retryTimeout time.Duration, seeds ...string) *router.Router {
	routes, err := router.Dial(t.Context(), seeds, router.Config{Dial: nativetest.Unrestricted, RetryTimeout: retryTimeout})
	check(t, err)
	t.Cleanup(routes.Close)
	return routes
}

// requireServedBy writes and reads paths of every owner, which must be in the store of cluster.
func requireServedBy(t *testing.T, routes *router.Router, cluster *nativetest.Cluster) {
	t.Helper()
	for index := range pathCount {
		path := object.Path(fmt.Sprint("test/", index))
		_, err := routes.Put(t.Context(), path, object.Body{Reader: strings.NewReader("")}, object.PutOptions{Confirmer: object.LocalCaller})
		check(t, err)
		if _, err := cluster.Store.Head(t.Context(), path); err != nil {
			t.Fatalf("the acknowledged write of %s is not in the store: %v", path, err)
		}
	}
	for index := range pathCount {
		_, err := routes.Stat(t.Context(), object.Path(fmt.Sprint("test/", index)))
		check(t, err)
	}
}

// requireRefusal checks that writes fail with cause in their message, and do not reach the store of other.
func requireRefusal(t *testing.T, routes *router.Router, other *nativetest.Cluster, cause string) {
	t.Helper()
	_, _ = routes.Stat(t.Context(), testPath) // A write on a connection that was just closed has an unknown outcome.
	if err := putText(t.Context(), routes, ""); !errors.Is(err, object.ErrUnavailable) || !strings.Contains(err.Error(), cause) {
		t.Errorf("Put returned %v, expected ErrUnavailable with %q", err, cause)
	}
	if _, err := other.Store.Head(t.Context(), testPath); !errors.Is(err, object.ErrNotFound) {
		t.Errorf("Head in the other cluster's store returned %v, expected ErrNotFound", err)
	}
}

func TestOtherClusterAtReusedAddressGetsNoCall(t *testing.T) {
	for _, hasSameKeys := range []bool{true, false} {
		t.Run(fmt.Sprint("hasSameKeys=", hasSameKeys), func(t *testing.T) {
			t.Parallel()
			cluster, other := nativetest.Start(t, 3), startOtherCluster(t, "control/", "other", hasSameKeys)
			moved := cluster.Workers[2]
			routes := dialSeeds(t, 0, moved.Member.Address)
			cluster.SetMembership(moved, false)
			reuseAddress(moved, other.Workers[0])
			requireServedBy(t, routes, cluster)
		})
	}
}

func TestClusterOnCopyOfStoreGetsNoCall(t *testing.T) {
	t.Parallel()
	original, copied := startBranch(t, 3, 10), startBranch(t, 1, 99)
	editRing(copied, func(document *ring.Document) { document.Settings.Location.Store = "copy" })
	moved := original.Workers[2]
	routes := dialSeeds(t, 3*time.Second, moved.Member.Address)
	original.SetMembership(moved, false)
	reuseAddress(moved, copied.Workers[0])
	requireServedBy(t, routes, original)

	_, err := router.Dial(t.Context(), []string{original.Workers[0].Member.Address, moved.Member.Address}, router.Config{Dial: nativetest.Unrestricted})
	if !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("Dial with seeds of both clusters returned %v, expected ErrInvalidArgument", err)
	}

	for _, worker := range original.Workers {
		worker.Server.Close()
	}
	requireRefusal(t, routes, copied, "another --store-endpoint")
}

// startBranch starts workers whose ring has the identity, the cluster ID and the store endpoint of every other one.
func startBranch(t *testing.T, workerCount int, branchID uint64) *nativetest.Cluster {
	cluster := nativetest.Start(t, workerCount)
	setBranch(cluster, branchID)
	return cluster
}

func editRing(cluster *nativetest.Cluster, edit func(*ring.Document)) {
	document := cluster.Ring().Document
	document.Members = slices.Clone(document.Members)
	edit(&document)
	cluster.SetRing(document)
}

// setBranch starts a branch whose first epoch has the number branchID.
func setBranch(cluster *nativetest.Cluster, branchID uint64) {
	editRing(cluster, func(document *ring.Document) { document.Epoch, document.BranchID = branchID, branchID })
}

// inheritDirectory gives the first member of successor the data directory of worker.
func inheritDirectory(worker *nativetest.Worker, successor *nativetest.Cluster) {
	editRing(successor, func(document *ring.Document) { document.Members[0].DirectoryID = worker.Member.DirectoryID })
}

// The client gets the answers of TestRouterFollowsRestartOfAllWorkers, except for the data directories.
func TestCopyAtOriginalStoreURLGetsNoWriteWhileTheOriginalIsDown(t *testing.T) {
	t.Parallel()
	original, copied := startBranch(t, 1, 10), startBranch(t, 1, 20)
	routes := dialSeeds(t, 2*time.Second, original.GetAddresses()...)
	reuseAddress(original.Workers[0], copied.Workers[0])
	requireRefusal(t, routes, copied, "other data directories: restart this client")
}

func TestRemoteWithoutClusterIsBoundToItsFirstWorker(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]*nativetest.Cluster{
		"other cluster": startOtherCluster(t, "other/", "other", true), "copy of the store": nativetest.Start(t, 1),
	} {
		original := nativetest.Start(t, 1)
		remote := native.NewRemote(original.GetAddresses()[0], nativetest.Unrestricted)
		defer remote.Close()
		_, err := remote.GetRing(t.Context())
		check(t, err)
		reuseAddress(original.Workers[0], other.Workers[0])
		_, err = remote.Put(t.Context(), testPath, object.Body{Reader: strings.NewReader("")}, object.PutOptions{Confirmer: object.LocalCaller})
		if _, headErr := other.Store.Head(t.Context(), testPath); !errors.Is(err, rpc.ErrOtherCluster) || headErr == nil {
			t.Errorf("%s: Put returned %v and Head in its store %v, expected ErrOtherCluster and ErrNotFound", name, err, headErr)
		}
	}
}

func TestDialRefusesRingWithoutIdentity(t *testing.T) {
	cluster := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) { config.Cluster = rpc.ClusterIdentity{} })
	_, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
	if !strings.Contains(fmt.Sprint(err), "without a cluster identity") {
		t.Errorf("Dial returned %v, expected an error about the missing identity", err)
	}
}

func TestCopyAtOriginalStoreURLGetsNoCall(t *testing.T) {
	original, copied := startBranch(t, 3, 10), startBranch(t, 1, 20)
	moved := original.Workers[2]
	routes := dialSeeds(t, 0, moved.Member.Address)
	peerRoutes := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{
		Cluster: rpc.NewClusterIdentity("control/", nativetest.Peer.Secret), Service: original.Workers[0],
	})
	t.Cleanup(peerRoutes.Close)
	peerRoutes.SetRing(original.Ring())
	original.SetMembership(moved, false)
	reuseAddress(moved, copied.Workers[0])
	requireServedBy(t, routes, original)
	requireServedBy(t, peerRoutes, original)

	_, err := router.Dial(t.Context(), []string{original.Workers[0].Member.Address, moved.Member.Address}, router.Config{Dial: nativetest.Unrestricted})
	if !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("Dial with seeds of both clusters returned %v, expected ErrInvalidArgument", err)
	}
}

// The client's only seed is gone, so it finds the restarted workers at the address of a member.
func TestRouterFollowsRestartOfAllWorkers(t *testing.T) {
	cluster, restarted := startBranch(t, 2, 10), startBranch(t, 2, 20)
	inheritDirectory(cluster.Workers[0], restarted)
	routes := dialSeeds(t, 0, cluster.Workers[0].Member.Address)
	cluster.Workers[0].Server.Close()
	reuseAddress(cluster.Workers[1], restarted.Workers[1])
	requireServedBy(t, routes, restarted)
}

// Every worker gets a new data directory, without a failed call. Then all restart on those directories.
func TestIdleRouterFollowsRestartAfterReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, restarted := startBranch(t, 1, 10), startBranch(t, 1, 20)
	routes, err := router.Dial(t.Context(), cluster.GetAddresses(),
		router.Config{Dial: nativetest.Unrestricted, RingPollInterval: 50 * time.Millisecond})
	check(t, err)
	t.Cleanup(routes.Close)
	editRing(cluster, func(document *ring.Document) {
		document.Epoch, document.Members[0].DirectoryID = 11, restarted.Workers[0].Member.DirectoryID
	})
	waitUntil(t, "the router has the new ring", func() bool { return routes.Ring().Epoch == 11 })
	reuseAddress(cluster.Workers[0], restarted.Workers[0])
	_, _ = routes.Stat(t.Context(), testPath) // A write on a connection that was just closed has an unknown outcome.
	requireServedBy(t, routes, restarted)
}

// A mount's deadline is no later than the retry timeout.
func TestDeadlineNamesTheRefusedCluster(t *testing.T) {
	t.Parallel()
	original, other := startBranch(t, 1, 10), startBranch(t, 1, 20)
	routes := dialSeeds(t, 0, original.GetAddresses()...)
	reuseAddress(original.Workers[0], other.Workers[0])
	waitUntil(t, "a deadline names the cause", func() bool { // It does not if it interrupts a handshake.
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := routes.Stat(ctx, testPath)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), "restart this client")
	})
}

// The router has made no call between the events that it must follow.
func TestIdleRouterFollowsItsDataDirectories(t *testing.T) {
	for _, test := range []struct {
		name, store, control, secret, clusterID, cause string
		hasKnownDirectory                              bool
	}{
		{"new peer secret and ring document", "", "", "other", "other", "", true},
		{"copy of the store", "copy", "", nativetest.Peer.Secret, "cluster", "another --store-endpoint", true},
		{"copy of the control prefix", "", "other/", nativetest.Peer.Secret, "cluster", "another --control", true},
		{"other cluster", "", "", "other", "other", "peer secret: restart", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster := startBranch(t, 1, 10)
			next := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) {
				config.Cluster = rpc.NewClusterIdentity(cmp.Or(test.control, "control/"), test.secret)
			})
			editRing(next, func(document *ring.Document) {
				document.ClusterID, document.Settings.Location = test.clusterID, ring.Location{Store: test.store, Control: test.control}
			})
			if test.hasKnownDirectory {
				inheritDirectory(cluster.Workers[0], next)
			}
			setBranch(next, 20)
			routes := dialSeeds(t, 3*time.Second, cluster.GetAddresses()...)
			reuseAddress(cluster.Workers[0], next.Workers[0])
			if test.cause != "" {
				requireRefusal(t, routes, next, test.cause)
				return
			}
			_, _ = routes.Stat(t.Context(), testPath) // A write on a connection that was just closed has an unknown outcome.
			requireServedBy(t, routes, next)
		})
	}
}

func TestRouterFollowsBranchOfItsMembers(t *testing.T) {
	cluster := startBranch(t, 2, 10)
	cluster.SetMembership(cluster.Workers[1], false)
	routes := dialSeeds(t, 0, cluster.Workers[0].Member.Address)
	cluster.SetMembership(cluster.Workers[1], true)
	setBranch(cluster, 20)
	requireServedBy(t, routes, cluster)
}

func TestWorkerPassesOnNoDenialOfItsPeerSecret(t *testing.T) {
	cluster, other := nativetest.Start(t, 2), startOtherCluster(t, "control/", "other", true)
	storeObject(t, cluster, 1, 100)
	owner := cluster.GetOwner(testPath.Hash())
	routes := newLocalRouter(t, cluster.Workers[2-owner.Member.Incarnation])
	routes.SetRing(cluster.Ring())
	reuseAddress(owner, other.Workers[0])
	done := runInBackground(func() error { _, err := routes.Stat(t.Context(), testPath); return err })
	waitUntil(t, "the handshake has failed", func() bool { return other.Workers[0].Server.GetStats().FailedHandshakes > 0 })
	cluster.SetMembership(owner, false)
	time.Sleep(50 * time.Millisecond) // A new ring would close the connection before the denial arrives.
	routes.SetRing(cluster.Ring())
	check(t, <-done)
}

func TestRouterChangesIdentityOnlyWithItsRingDocument(t *testing.T) {
	for _, test := range []struct {
		name, control, clusterID, cause string
		// The first worker's address is reused. Both workers are seeds, unless isOnlySeed.
		isOnlySeed, isMemberAlive bool
	}{
		{name: "new peer secret", control: "control/", clusterID: "cluster"},
		{name: "new peer secret beside a drained worker", control: "control/", clusterID: "cluster", isMemberAlive: true},
		{name: "other cluster at every seed", control: "control/", clusterID: "other", isOnlySeed: true, cause: "peer secret: restart"},
		{name: "other control prefix", control: "other/", clusterID: "other", isOnlySeed: true, cause: "--control: restart"},
		{name: "other seed is down", control: "control/", clusterID: "other", cause: "peer secret: restart"},
		{name: "member is joining", control: "control/", clusterID: "other", isOnlySeed: true, isMemberAlive: true, cause: "peer secret: restart"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster, other := nativetest.Start(t, 2), startOtherCluster(t, test.control, test.clusterID, true)
			seeds, retryTimeout := cluster.GetAddresses(), 2*time.Second
			if test.isOnlySeed {
				seeds = seeds[:1]
			}
			if test.cause == "" {
				inheritDirectory(cluster.Workers[0], other)
				retryTimeout = router.DefaultRetryTimeout
			}
			routes := dialSeeds(t, retryTimeout, seeds...)
			cluster.Workers[1].IsOutOfRing.Store(true)
			if !test.isMemberAlive {
				cluster.Workers[1].Server.Close()
			}
			reuseAddress(cluster.Workers[0], other.Workers[0])
			if test.cause == "" {
				requireServedBy(t, routes, other)
			} else {
				requireRefusal(t, routes, other, test.cause)
			}
		})
	}
}

func TestRouterRefusesWorkerOfAnotherVersion(t *testing.T) {
	t.Parallel()
	const cause = "the worker has protocol version 2, and this program has version 6"
	cluster := nativetest.Start(t, 1)
	routes := dialSeeds(t, time.Second, cluster.GetAddresses()...)
	cluster.Workers[0].Proxy.Redirect(nativetest.StartWorkerOfVersion(t, 2))
	cluster.Workers[0].Server.Close()
	requireRefusal(t, routes, cluster, cause)
	if _, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted}); !strings.Contains(fmt.Sprint(err), cause) {
		t.Errorf("Dial returned %v, expected %q", err, cause)
	}
}

func TestDialWithSeedOfOtherCluster(t *testing.T) {
	cluster := nativetest.Start(t, 1)
	for hasSameKeys, expected := range map[bool]error{true: object.ErrInvalidArgument, false: nil} {
		seeds := append(cluster.GetAddresses(), startOtherCluster(t, "control/", "other", hasSameKeys).GetAddresses()...)
		for range 10 { // The seeds are asked in random order.
			routes, err := router.Dial(t.Context(), seeds, router.Config{Dial: nativetest.Unrestricted})
			if err == nil {
				routes.Close()
			}
			if !errors.Is(err, expected) {
				t.Fatalf("Dial returned %v with hasSameKeys=%t, expected %v", err, hasSameKeys, expected)
			}
		}
	}
}

func TestDrainedWorkerDoesNotHideSeeds(t *testing.T) {
	cluster := nativetest.Start(t, 2)
	drained, replacement := cluster.Workers[0], cluster.Workers[1]
	cluster.SetMembership(replacement, false)
	routes := dialSeeds(t, 10*time.Second, replacement.Member.Address)
	cluster.SetMembership(replacement, true)
	cluster.SetMembership(drained, false)
	drained.IsOutOfRing.Store(true)
	requireServedBy(t, routes, cluster)
}

func TestRouterAdoptsRestoredRing(t *testing.T) {
	for _, restoredEpoch := range []uint64{1, 2} {
		t.Run(fmt.Sprint("epoch ", restoredEpoch), func(t *testing.T) {
			t.Parallel()
			cluster := nativetest.Start(t, 3)
			restored := cluster.Ring().Document
			cluster.SetMembership(cluster.Workers[2], false)
			routes := dialSeeds(t, 10*time.Second, cluster.Workers[0].Member.Address)
			restored.Epoch = restoredEpoch
			cluster.SetRing(restored)
			requireServedBy(t, routes, cluster)
		})
	}
}

func TestRouterIgnoresRingOfLaggingWorker(t *testing.T) {
	t.Parallel()
	cluster, lagging := nativetest.Start(t, 2), nativetest.Start(t, 1)
	cluster.SetRing(ring.Document{ClusterID: "cluster", Epoch: 5, Members: slices.Clone(cluster.Ring().Members)})
	routes := dialSeeds(t, 2*time.Second, cluster.GetAddresses()...)
	routes.SetRingListener(func() { t.Error("the router has adopted another ring") })
	reuseAddress(cluster.Workers[0], lagging.Workers[0])
	for _, workers := range []*nativetest.Cluster{cluster, lagging} {
		workers.SetHook(func(context.Context, string, any) error { return object.ErrNotOwner })
	}
	storeObject(t, cluster, 1, 100)
	storeObject(t, lagging, 1, 100)
	if _, err := routes.Head(t.Context(), testPath); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("Head returned %v, expected ErrUnavailable", err)
	}
}

// The workers drain one after another, and the last does not return. The restarted ring has the directory of the first.
func TestRouterFollowsOnlyDirectoriesThatLeftRecently(t *testing.T) {
	for name, pollInterval := range map[string]time.Duration{"recent": time.Minute, "expired": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, restarted := startBranch(t, 2, 10), startBranch(t, 1, 20)
			inheritDirectory(cluster.Workers[0], restarted)
			routes, err := router.Dial(t.Context(), cluster.GetAddresses(),
				router.Config{Dial: nativetest.Unrestricted, RingPollInterval: pollInterval, RetryTimeout: 3 * time.Second})
			check(t, err)
			t.Cleanup(routes.Close)
			advanceEpoch := func() {
				cluster.SetMembership(cluster.Workers[0], false)
				routes.RequestRefresh()
				waitUntil(t, "the router has the new ring", func() bool { return routes.Ring().Epoch == cluster.Ring().Epoch })
			}
			advanceEpoch()
			time.Sleep(50 * time.Millisecond)
			advanceEpoch()
			for _, worker := range cluster.Workers {
				reuseAddress(worker, restarted.Workers[0])
			}
			if name == "expired" {
				requireRefusal(t, routes, restarted, "other data directories")
				return
			}
			_, _ = routes.Stat(t.Context(), testPath) // A write on a connection that was just closed has an unknown outcome.
			requireServedBy(t, routes, restarted)
		})
	}
}
