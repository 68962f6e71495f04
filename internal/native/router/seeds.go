package router

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	seedDelay = 200 * time.Millisecond
	// maxSeedConnectionAge is the age from which a seed's connection is replaced after a timeout. A middlebox can have dropped it.
	maxSeedConnectionAge = 5 * time.Second
	// Dial asks up to maxCheckedSeeds seeds that are not in the first ring for their cluster, and waits seedCheckTimeout.
	maxCheckedSeeds, seedCheckTimeout = 8, 500 * time.Millisecond
)

// Dial fetches the ring from the first of seeds, which are native addresses, to answer. It waits up to Config.RetryTimeout for one
// that is restarting or busy. It fails if the seeds belong to different clusters.
func Dial(ctx context.Context, seeds []string, config Config) (*Router, error) {
	if len(seeds) == 0 {
		return nil, object.ErrInvalidArgument.Withf("no endpoint is configured")
	}
	r := newRouter(config, nil)
	r.seeds = slices.Compact(slices.Sorted(slices.Values(seeds)))
	rand.Shuffle(len(r.seeds), func(first, second int) { r.seeds[first], r.seeds[second] = r.seeds[second], r.seeds[first] })
	r.seedClients = map[string]*seedClient{}
	defer r.closeSeedClients()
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
	r.seedClients[first.seed].hasSentRing = true
	r.setRingLocked(ring.New(first.Document), first.Cluster)
	r.warnOfUnknownZone()
	r.tasks.Go(r.refreshOnRequest)
	return r, nil
}

// seedClient is the connection to a seed, which becomes that to the member with its address. When thousands of clients start, each
// asks several seeds, and those handshakes would otherwise all be repeated.
type seedClient struct {
	*rpc.Client
	// hasSentRing is true for the seed whose ring is the router's first.
	hasSentRing bool
	// member is nil until takeSeedClient.
	member atomic.Pointer[target]
}

func (r *Router) connectToSeed(seed string, client *seedClient) *native.Remote {
	client.Client = rpc.NewClient(seed, r.config.Dial, func() {
		if member := client.member.Load(); member != nil {
			r.markSuspected(member)
		}
	})
	return native.WrapClient(client.Client)
}

// takeSeedClient returns nil unless Dial has a connection to member that is, or will be, checked for its identity.
func (r *Router) takeSeedClient(member *target) *rpc.Client {
	client := r.seedClients[member.address]
	if client == nil || !client.ExpectCluster(member.identity, client.hasSentRing) {
		return nil
	}
	delete(r.seedClients, member.address)
	client.member.Store(member)
	return client.Client
}

func (r *Router) closeSeedClients() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, client := range r.seedClients {
		client.Close()
	}
	r.seedClients = nil
}

type seedAnswer struct {
	native.RingUpdate
	seed string
	err  error
}

// fetchFirstRing asks one seed after another, and each again after a failure that can pass.
func (r *Router) fetchFirstRing(ctx context.Context) (seedAnswer, error) {
	var queries sync.WaitGroup
	defer queries.Wait() // Each query owns its seedClient.
	ctx, cancel := context.WithTimeout(ctx, r.config.RetryTimeout)
	defer cancel()
	answers, startedAt := make(chan seedAnswer), time.Now()
	failures := map[string]error{} // by seed, the latest
	var nextSeed <-chan time.Time
	for startedCount, startsSeed := 0, true; len(failures) < len(r.seeds) || !hasFinalFailure(failures); {
		if startsSeed && startedCount < len(r.seeds) {
			seed := r.seeds[startedCount]
			client := new(seedClient)
			r.seedClients[seed] = client
			queries.Go(func() { r.repeatSeedQuery(ctx, seed, client, answers) })
			startedCount++
			nextSeed = time.After(max(seedDelay, getRepeatDelay(seedDelay, time.Since(startedAt))))
		}
		select {
		case <-nextSeed:
			startsSeed = true
		case answer := <-answers:
			if answer.err == nil {
				return answer, nil
			}
			startsSeed, failures[answer.seed] = failures[answer.seed] == nil, answer.err
			if startsSeed && len(failures) == len(r.seeds) && !hasFinalFailure(failures) {
				slog.Warn("no endpoint answers; trying again", "timeout", r.config.RetryTimeout, "error", answer.err)
			}
		case <-ctx.Done():
			return seedAnswer{}, joinSeedFailures(failures, ctx.Err())
		}
	}
	return seedAnswer{}, joinSeedFailures(failures, nil)
}

// isTransient reports whether a seed can answer later: it is restarting, joining or busy.
func isTransient(err error) bool {
	return (isRoutingError(err) || errors.Is(err, object.ErrUnavailable) || errors.Is(err, rpc.ErrOverloaded)) && !errors.Is(err, rpc.ErrMismatch)
}

// hasFinalFailure ends Dial only once every seed has failed, since one seed's address can have passed to another cluster.
func hasFinalFailure(failures map[string]error) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(failures)), func(err error) bool { return !isTransient(err) })
}

// joinSeedFailures returns a denial alone. contextErr can be nil.
func joinSeedFailures(failures map[string]error, contextErr error) error {
	var joined []error
	for _, seed := range slices.Sorted(maps.Keys(failures)) {
		if errors.Is(failures[seed], object.ErrAccessDenied) {
			return failures[seed]
		}
		joined = append(joined, failures[seed])
	}
	if len(joined) == 0 || errors.Is(contextErr, context.Canceled) {
		joined = append(joined, contextErr)
	}
	return errors.Join(joined...)
}

// repeatSeedQuery sends the result of each attempt to answers, until one is final or ctx ends. The connection outlasts a timeout:
// when thousands of clients start, most handshakes take longer, and each new one would delay the others.
func (r *Router) repeatSeedQuery(ctx context.Context, seed string, client *seedClient, answers chan<- seedAnswer) {
	remote, connectedAt := r.connectToSeed(seed, client), time.Now()
	for startedAt := time.Now(); ; {
		attemptedAt := time.Now()
		update, err := fetchSeedUpdate(ctx, remote, seed, &ring.Document{})
		if ctx.Err() != nil {
			return
		}
		select {
		case answers <- seedAnswer{update, seed, err}:
		case <-ctx.Done():
		}
		if !isTransient(err) || clock.Sleep(ctx, getRepeatDelay(seedDelay, time.Since(startedAt))-time.Since(attemptedAt)) != nil {
			return
		}
		// A Remote is bound to its first worker, and another can have taken the address.
		if !errors.Is(err, rpc.ErrTimeout) || time.Since(connectedAt) >= maxSeedConnectionAge {
			remote.Close()
			remote, connectedAt = r.connectToSeed(seed, client), time.Now()
		}
	}
}

// querySeed uses a connection of its own, which expects no cluster and so must carry no other call.
func (r *Router) querySeed(ctx context.Context, seed string, known *ring.Document) (native.RingUpdate, error) {
	remote := native.NewRemote(seed, r.config.Dial)
	defer remote.Close()
	return fetchSeedUpdate(ctx, remote, seed, known)
}

func fetchSeedUpdate(ctx context.Context, remote *native.Remote, seed string, known *ring.Document) (native.RingUpdate, error) {
	update, err := remote.GetRingUpdate(ctx, known)
	if err == nil && update.Cluster.IsZero() {
		err = object.ErrInternal.Withf("worker %s has returned a ring without a cluster identity", seed)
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
