package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// seedDelay is how long Dial waits for one seed before it also asks the next.
	seedDelay       = 200 * time.Millisecond
	maxSeedAttempts = 4
	// Dial asks up to maxCheckedSeeds seeds that are not in the first ring for their cluster, and waits seedCheckTimeout.
	maxCheckedSeeds, seedCheckTimeout = 8, 500 * time.Millisecond
)

// Dial fetches the ring from the first of seeds, which are native addresses, to answer. It fails if all of them fail, or if
// they belong to different clusters.
func Dial(ctx context.Context, seeds []string, config Config) (*Router, error) {
	if len(seeds) == 0 {
		return nil, object.ErrInvalidArgument.Withf("no endpoint is configured")
	}
	r := newRouter(config, nil)
	for _, index := range rand.Perm(len(seeds)) {
		r.seeds = append(r.seeds, seeds[index])
	}
	first, err := r.fetchFirstRing(ctx)
	if err == nil {
		err = r.checkOtherSeeds(ctx, &first)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStrictKey.Store(first.IsStrictKey)
	r.setRingLocked(ring.New(first.Document), first.Cluster)
	r.warnOfUnknownZone()
	r.tasks.Go(r.refreshOnRequest)
	return r, nil
}

type seedAnswer struct {
	native.RingUpdate
	seed string
	err  error
}

func (r *Router) fetchFirstRing(ctx context.Context) (seedAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.RetryTimeout)
	defer cancel()
	answers := make(chan seedAnswer, len(r.seeds))
	var failures []error
	for startedCount := 0; len(failures) < len(r.seeds); {
		if startedCount < len(r.seeds) {
			seed := r.seeds[startedCount]
			r.tasks.Go(func() { answers <- r.queryBusySeed(ctx, seed) })
			startedCount++
		}
		select {
		case <-time.After(seedDelay):
		case answer := <-answers:
			if answer.err == nil {
				return answer, nil
			}
			failures = append(failures, answer.err)
		}
	}
	// One denial is not final, since that seed's address can have passed to another cluster.
	for _, err := range failures {
		if errors.Is(err, object.ErrAccessDenied) {
			return seedAnswer{}, err
		}
	}
	return seedAnswer{}, errors.Join(failures...)
}

// queryBusySeed tries again while seed is busy, as it is when thousands of clients start at once.
func (r *Router) queryBusySeed(ctx context.Context, seed string) seedAnswer {
	for attempt := 1; ; attempt++ {
		update, err := r.querySeed(ctx, seed, &ring.Document{})
		isBusy := errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrOverloaded)
		if !isBusy || attempt == maxSeedAttempts || clock.Sleep(ctx, rand.N(seedDelay)) != nil {
			return seedAnswer{update, seed, err}
		}
	}
}

// querySeed uses a connection of its own, which expects no cluster and so must carry no other call.
func (r *Router) querySeed(ctx context.Context, seed string, known *ring.Document) (native.RingUpdate, error) {
	remote := native.NewRemote(seed, r.config.Dial)
	defer remote.Close()
	update, err := remote.GetRingUpdate(ctx, known)
	if err == nil && update.Cluster.IsZero() {
		err = object.ErrUnavailable.Withf("worker %s has returned a ring without a cluster identity", seed)
	}
	return update, err
}

// checkOtherSeeds fails if a seed belongs to another cluster than first, since either could be the intended one.
func (r *Router) checkOtherSeeds(ctx context.Context, first *seedAnswer) error {
	others := slices.DeleteFunc(slices.Clone(r.seeds), func(seed string) bool {
		return seed == first.seed || hasAddress(&first.Document, seed)
	})
	ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, seed := range others[:min(len(others), maxCheckedSeeds)] {
		group.Go(func() error {
			other, err := r.querySeed(ctx, seed, &first.Document)
			if err == nil && findClusterDifference(&first.RingUpdate, &other) != "" {
				return object.ErrInvalidArgument.Withf("the endpoints %s and %s belong to different clusters", first.seed, seed)
			}
			return nil
		})
	}
	return group.Wait()
}

func hasAddress(document *ring.Document, address string) bool {
	return slices.ContainsFunc(document.Members, func(member ring.Member) bool { return member.Address == address })
}
