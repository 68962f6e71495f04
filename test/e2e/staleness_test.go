package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const (
	shortStalenessBound = 3 * time.Second
	// storeLeaseOutage is longer than the store lease of 10 s.
	storeLeaseOutage = 11 * time.Second
)

func TestShortStalenessBound(t *testing.T) {
	longtest.Require(t)
	cluster := startCluster(t, 3, "--staleness-bound="+shortStalenessBound.String())
	cases := []testCase{
		{"P3/DirectWritesUnderReads", checkDirectWritesUnderReads},
		{"P3/ReplacedPartition", func(f *fixture) { checkReplacedPartition(f, func() { time.Sleep(shortStalenessBound) }) }},
		{"P3/AttributesOfOneSecond", func(f *fixture) { checkRewrittenAttributes(f, func(string) { time.Sleep(shortStalenessBound) }) }},
		{"P3/DirectDeleteAfterWriteThrough", checkDirectDeleteAfterWriteThrough},
	}
	for _, c := range changes[:3] {
		cases = append(cases,
			testCase{"P2/ListingFollowsStatAfterDirect" + c.name, func(f *fixture) {
				checkFirstObservation(f, c, func() object.ETag { return f.workers[0].Head(c.key).ETag })
			}},
			testCase{"P2/StatFollowsListingAfterDirect" + c.name, func(f *fixture) {
				checkFirstObservation(f, c, func() object.ETag { return findETag(f.workers[0].List(f.store.NewListRequest("d", "")), c.key) })
			}})
	}
	for name, fault := range map[string]emulator.Fault{
		"Errors": {Kind: emulator.FaultError}, "Throttling": {Kind: emulator.FaultError, Status: 503},
		"Hang": {Kind: emulator.FaultHoldRequest}, "DroppedConnections": {Kind: emulator.FaultDropRequest},
	} {
		cases = append(cases, testCase{"P5/BucketOutageWith" + name, func(f *fixture) {
			checkOutage(f, shortStalenessBound, func() func() { return f.inject(fault).Remove })
		}})
	}
	runConcurrently(t, cluster, cases...)
	runInOrder(t, cluster,
		testCase{"P5/StorePausedPastLease", func(f *fixture) {
			checkOutage(f, storeLeaseOutage, func() func() {
				cluster.Emulator.Pause()
				return cluster.Emulator.Resume
			})
		}},
		testCase{"P5/StoreKilled", func(f *fixture) {
			checkOutage(f, shortStalenessBound, func() func() {
				cluster.Emulator.Kill()
				return func() { f.check(cluster.Emulator.Restart(f.ctx)) }
			})
		}})
}

// applyDirectChanges overwrites, creates and deletes one key each, and returns their new versions.
func applyDirectChanges(f *fixture) map[string]object.ETag {
	versions := map[string]object.ETag{}
	for _, c := range changes[:3] {
		versions[c.key] = c.apply(f.store, c.key)
	}
	return versions
}

// checkDirectWritesUnderReads keeps entries and views in use, so that they are refreshed instead of expiring.
func checkDirectWritesUnderReads(f *fixture) {
	f.addCachedFiles()
	versions := applyDirectChanges(f)
	for deadline := time.Now().Add(shortStalenessBound); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		f.native.List(f.native.NewListRequest("d/", "/"))
		for key := range versions {
			f.stat(key)
		}
	}
	for key, etag := range versions {
		f.expectVersion(key, etag)
	}
}

// checkDirectDeleteAfterWriteThrough makes two consecutive store listings equal, with a write-through between them.
func checkDirectDeleteAfterWriteThrough(f *fixture) {
	f.addCachedFiles()
	f.expectVersion("d/new", f.workers[0].Put("d/new", "content"))
	f.store.Delete("d/new")
	time.Sleep(shortStalenessBound)
	f.expectVersion("d/new", absent)
}

// checkFirstObservation requires every interface to serve a direct change as soon as observe has.
func checkFirstObservation(f *fixture, c change, observe func() object.ETag) {
	f.addCachedFiles()
	etag := c.apply(f.store, c.key)
	storetest.WaitUntil(f.T, "the direct write is served", func() bool { return observe() == etag })
	f.expectVersion(c.key, etag)
}

// checkOutage makes direct changes and cuts the store off for duration, which is at least the staleness bound.
// From then on, a request may fail, wait, or return the changes, but not the cached versions.
func checkOutage(f *fixture, duration time.Duration, startOutage func() (endOutage func())) {
	f.addCachedFiles()
	versions := applyDirectChanges(f)
	endOutage := startOutage()
	time.Sleep(duration)
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	var group errgroup.Group
	for _, cache := range f.caches {
		for key, etag := range versions {
			for name, observe := range getObservers(cache.WithContext(ctx), key) {
				group.Go(func() error {
					if actual, err := observe(); (err == nil || errors.Is(err, object.ErrNotFound)) && actual != etag {
						return fmt.Errorf("%s %s returns ETag %q for %s during the outage, expected an error or %q", cache.Name, name, actual, key, etag)
					}
					return nil
				})
			}
		}
		group.Go(func() error {
			if _, err := cache.WithContext(ctx).TryPut("other/"+cache.Name, "content", unconditional); err == nil {
				return fmt.Errorf("%s acknowledged a PUT during the outage", cache.Name)
			}
			return nil
		})
	}
	err := group.Wait()
	endOutage()
	f.check(err)
	for key, etag := range versions {
		f.expectVersion(key, etag)
	}
}

func getObservers(cache storetest.Session, key string) map[string]func() (object.ETag, error) {
	return map[string]func() (object.ETag, error){
		"HEAD": func() (object.ETag, error) {
			info, err := cache.Backend.Head(cache.Context(), cache.Path(key))
			return info.ETag, err
		},
		"GET": func() (object.ETag, error) {
			result, _, err := cache.TryGet(key, object.GetOptions{})
			return result.ETag, err
		},
		"LIST": func() (object.ETag, error) {
			entries, err := cache.TryList(cache.NewListRequest("d/", "/"))
			return findETag(entries, key), err
		},
	}
}
