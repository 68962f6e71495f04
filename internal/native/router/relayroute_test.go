package router_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// startRelayingCluster gives each worker a router that reaches the others without their proxies.
func startRelayingCluster(t *testing.T, workerCount int, configure ...func(*nativetest.Worker, *native.ServerConfig)) *nativetest.Cluster {
	var relays []*router.Router
	cluster := nativetest.Start(t, workerCount, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relay := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Proxy.Upstream, Service: worker, Cached: worker})
		t.Cleanup(relay.Close)
		relays, config.Relay = append(relays, relay), relay
		for _, apply := range configure {
			apply(worker, config)
		}
	})
	document := cluster.Ring().Document
	document.Members = slices.Clone(document.Members)
	for index, worker := range cluster.Workers {
		document.Members[index].Address = worker.Proxy.Upstream
	}
	for _, relay := range relays {
		relay.SetRing(ring.New(document))
	}
	return cluster
}

func TestBrokenLinkIsBypassed(t *testing.T) {
	for brokenIndex := range 3 {
		t.Run(fmt.Sprint("worker ", brokenIndex), func(t *testing.T) {
			t.Parallel()
			cluster := startRelayingCluster(t, 3)
			storeObject(t, cluster, 1, 2<<20)
			routes, broken := dialCluster(t, cluster, router.Config{}), cluster.Workers[brokenIndex]
			broken.Proxy.SetSilent(true)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()

			data, readErr := getAll(ctx, routes, object.GetOptions{})
			page, listErr := routes.List(ctx, object.ListRequest{Prefix: "test/", MaxKeys: 10})
			check(t, errors.Join(readErr, listErr, routes.Sync(ctx, testPath), routes.SyncPrefix(ctx, "test/"), putText(ctx, routes, "new")))
			if !bytes.Equal(data, dataset.Generate(1, 2<<20)) || page.Count != 1 {
				t.Errorf("read %d bytes and listed %d entries, expected the one object", len(data), page.Count)
			}

			broken.Proxy.SetSilent(false)
			owner := cluster.GetOwner(testPath.Hash())
			waitUntil(t, "a stat goes straight to the owner", func() bool {
				countRelayed := func() (count int64) {
					for _, worker := range cluster.Workers {
						if worker != owner {
							count += worker.Server.GetStats().Calls["Stat"]
						}
					}
					return count
				}
				before := countRelayed()
				_, err := routes.Stat(ctx, testPath)
				check(t, err)
				return countRelayed() == before
			})
		})
	}
}

func TestRelayWithBrokenLinkIsBypassed(t *testing.T) {
	t.Parallel()
	relays := map[*nativetest.Worker]*router.Router{}
	cluster := nativetest.Start(t, 3, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relays[worker] = newLocalRouter(t, worker)
		config.Relay = relays[worker]
	})
	storeObject(t, cluster, 1, 100)
	ranks := cluster.Ring().RankMembers(testPath.Hash())
	owner, document := cluster.Workers[ranks[0]], cluster.Ring().Document
	owner.Proxy.Redirect("127.0.0.1:0")
	relays[cluster.Workers[ranks[1]]].SetRing(cluster.Ring())
	document.Members = slices.Clone(document.Members)
	document.Members[ranks[0]].Address = owner.Proxy.Upstream
	relays[cluster.Workers[ranks[2]]].SetRing(ring.New(document))

	if _, err := dialCluster(t, cluster, router.Config{}).Stat(t.Context(), testPath); err != nil {
		t.Errorf("Stat returned %v, expected success through the only worker that reaches the owner", err)
	}
}

func TestStatBatchAsksForHitsTogether(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	spec, err := dataset.ParseSpec("bucket=test,prefix=d/,count=1500,size=1")
	check(t, err)
	check(t, cluster.Store.AddDataset(spec))
	files, err := dataset.New(spec)
	check(t, err)
	paths, expected := []object.Path{"test/absent"}, []object.Fingerprint{{}}
	for index := range spec.Count {
		paths, expected = append(paths, files.Path(index)), append(expected, files.Fingerprint(index))
		if index%100 != 0 {
			check(t, cluster.CachePath(t.Context(), files.Path(index)))
		}
	}
	routes := dialCluster(t, cluster, router.Config{})
	versions, err := routes.StatBatch(t.Context(), paths)
	check(t, err)
	var callCount int64
	for _, worker := range cluster.Workers {
		callCount += worker.Server.GetStats().InlineCalls + worker.Server.GetStats().Calls["Stat"]
	}
	if !slices.Equal(versions, expected) || callCount > 40 {
		t.Errorf("StatBatch made %d calls, expected the dataset's versions from 16 misses and a few groups", callCount)
	}
	if _, err := routes.StatBatch(t.Context(), append(paths, "no-bucket")); !errors.Is(err, object.ErrInvalidBucketName) {
		t.Errorf("StatBatch with an invalid path returned %v, expected ErrInvalidBucketName", err)
	}
}

func TestRelayedCallWaitsInsteadOfRetrying(t *testing.T) {
	var relay *router.Router
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relay = newLocalRouter(t, worker)
		config.Relay = relay
	})
	storeObject(t, cluster, 1, 100)
	crashed := nativetest.Listen(t)
	relay.SetRing(ring.New(ring.Document{Members: []ring.Member{{ID: "crashed", Incarnation: 99, Address: crashed.Addr().String()}}}))
	remote := native.NewRemote(cluster.Workers[0].Member.Address, nativetest.Unrestricted)
	defer remote.Close()

	startedAt := time.Now()
	done := runInBackground(func() error {
		_, err := remote.NewRelayed().Stat(t.Context(), native.StatRequest{Path: testPath})
		return err
	})
	const connectionCount, minDuration = 5, 500 * time.Millisecond
	for range connectionCount {
		connection, err := crashed.Accept()
		check(t, err)
		check(t, connection.Close())
	}
	if elapsed := time.Since(startedAt); elapsed < minDuration {
		t.Errorf("the relay connected %d times in %v, expected that to take %v or more", connectionCount, elapsed, minDuration)
	}
	relay.SetRing(cluster.Ring())
	check(t, <-done)
}
