// Package router turns a ring of workers into one object.Backend. The Go client, the gateway and each worker's own S3
// endpoint use it. It caches only the ring and hints for routing: every answer comes from a worker.
//
// A read is sent again until it succeeds, so a takeover delays it and does not fail it. A mutation is sent again only
// when it is proven not applied.
package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

// The defaults of Config.
const (
	DefaultReadAheadBytes = 128 << 20
	DefaultRetryTimeout   = timeouts.ClientRetry
)

// Config is the configuration of a Router.
type Config struct {
	Dial rpc.DialConfig
	// Zone names the workers from which blocks are read. If no worker is in it, they are read from all.
	Zone string
	// ReadAheadBytes is the memory for blocks that all sequential reads together hold ahead of their readers.
	ReadAheadBytes int64
	// RetryTimeout is how long a request is sent again while its worker is unreachable or is not the owner.
	RetryTimeout time.Duration
	// RingPollInterval is the longest time between two questions for the ring.
	RingPollInterval time.Duration
	// IgnoresSlowWorkers keeps reads at a slow worker, so that the bytes from the store and from other zones do not depend on timing.
	// It is only for tests that count those: a slow worker then delays its readers. See journal/bugs/zone-test-counts-a-hedge.md.
	IgnoresSlowWorkers bool
}

// Local is the worker in whose process a Router runs.
type Local struct {
	// Address is the worker's Member.Address.
	Address string
	// Cluster is the worker's identity, which its connections to members expect.
	Cluster rpc.ClusterIdentity
	Service native.Service
	Cached  native.CachedService
	// Copies can be nil without Config.Zone.
	Copies native.CopyService
	// HoldsLeases returns false while other workers may have taken over the worker's paths. It is nil for a worker without leases.
	HoldsLeases func() bool
}

// Router makes the requests of one caller. It is safe for concurrent use.
type Router struct {
	*routing
	caller object.Caller
	// key and reader are nil unless the caller is an S3 client.
	key    *auth.Key
	reader *native.Reader
	// isInBatch is true for the lookups of a batch, which counts as one request.
	isInBatch bool
}

// routing is the state that the Routers of all callers share.
type routing struct {
	config Config
	local  *Local // nil outside a worker
	seeds  []string
	table  atomic.Pointer[table]
	// isStrictKey is that of the latest answer about the ring. Workers enforce it meanwhile.
	isStrictKey atomic.Bool

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// failedQueryCount counts the consecutive questions for the ring that members have failed.
	failedQueryCount atomic.Int32
	isAskingSeed     atomic.Bool
	// hasFullWatchEnded means that a member has held a watch until its timeout, which only one with leases does.
	hasFullWatchEnded atomic.Bool

	refreshRequests   chan struct{}
	hotPaths          hotSet
	hotListings       hotSet
	hotBlocks         hotSet
	sharedObjects     sharedObjectSet
	streaks           streakTable
	predictor         predictor
	lookupCombiner    combiner[combinedLookup, native.LookupResult]
	listingCombiner   combiner[combinedListing, object.ListPage]
	viewHints         hintTable
	refusedPages      refusalSet
	hedgeDebt         hedgeDebt
	heldBytes         atomic.Int64
	parallelBudget    *semaphore.Weighted
	hedgeBudget       *semaphore.Weighted
	refusalSlots      *semaphore.Weighted
	activeStreamCount atomic.Int64
	createdAt         time.Time
	loop              loopDetector
	// hostCopy is nil without EnableHostCopy.
	hostCopy *hostCopy
	// lane is random, and selects among the copies of a shared object.
	lane uint32

	// replacementMutex is held during replaceRing.
	replacementMutex sync.Mutex

	mutex   sync.Mutex
	targets map[string]*target // by address: the members, and addresses passed to GetRemote
	// departures has, by DirectoryID, when the router of a client saw a member leave. See expireDepartures.
	departures map[uint64]time.Time
	// seedClients has, by address, the clients of the seeds that Dial has asked. It is nil afterwards.
	seedClients map[string]*seedClient
	// ringListener may be nil.
	ringListener func()
}

var (
	_ object.Backend      = (*Router)(nil)
	_ object.Syncer       = (*Router)(nil)
	_ native.CallerBinder = (*Router)(nil)
	_ native.Relay        = (*Router)(nil)
)

// target is one worker.
type target struct {
	service native.Service
	remote  *native.Remote // nil for the local worker
	address string
	// identity is what every connection of remote expects.
	identity rpc.ClusterIdentity
	// suspectedAt is the time, in Unix nanoseconds, of the last disconnect or stalled call.
	suspectedAt atomic.Int64
	// partFailedAt is the time, in Unix nanoseconds, of the last failed part that went to it as the owner of its blocks.
	partFailedAt atomic.Int64
	// isUnreachable is true from a disconnect until a probe succeeds.
	isUnreachable, isProbing atomic.Bool
	// firstFailedProbe is zero unless the last probe has failed. isProbing guards it.
	firstFailedProbe time.Time
	// isAskedForRing is true while a question for the ring is in progress.
	isAskedForRing atomic.Bool
	// *probeSucceeded is closed and replaced when isUnreachable becomes false.
	probeSucceeded atomic.Pointer[chan struct{}]
	// relay is the same worker as a relay, for calls that other workers own. It is nil for the local worker.
	relay *target
	// direct is the target whose relay this one is, or nil.
	direct *target
	hits   hitLatency
	// answerCount counts the answers to hedged calls.
	answerCount atomic.Uint32
}

// table is an immutable ring with a target for each member.
type table struct {
	*ring.Ring
	cluster  rpc.ClusterIdentity
	targets  []*target
	replaced chan struct{}
	// refusal names the last ring of another cluster that a seed or a member's address has offered, or is nil.
	refusal atomic.Pointer[string]
	// watchers are the members that hold a watch of this ring.
	watchers [watcherCount]atomic.Pointer[target]
}

// getIdentity returns what every connection under this ring expects.
func (t *table) getIdentity() rpc.ClusterIdentity { return t.cluster.Narrow(t.BranchID) }

// getOwner returns nil if the ring is empty.
func (t *table) getOwner(hash uint64) *target {
	if index := t.GetOwnerIndex(hash); index >= 0 {
		return t.targets[index]
	}
	return nil
}

func newRouter(config Config, local *Local) *Router {
	config.ReadAheadBytes = cmp.Or(config.ReadAheadBytes, DefaultReadAheadBytes)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	config.RingPollInterval = cmp.Or(config.RingPollInterval, defaultRingPollInterval)
	config.Dial = config.Dial.WithResumption()
	r := &Router{routing: &routing{
		config: config, local: local, targets: map[string]*target{}, createdAt: time.Now(), lane: rand.Uint32(),
		refreshRequests: make(chan struct{}, 1), departures: map[uint64]time.Time{},
		parallelBudget: semaphore.NewWeighted(maxParallelGoroutines), hedgeBudget: semaphore.NewWeighted(maxHedgeCount),
		refusalSlots: semaphore.NewWeighted(maxRefusedS3Requests),
	}}
	r.hedgeDebt.Store(maxHedgeDebt - minHedgeCredit)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.table.Store(&table{Ring: ring.New(ring.Document{}), replaced: make(chan struct{})})
	r.tasks.Go(r.expireHedgeCredit)
	return r
}

// NewLocal returns the router of a worker, which calls SetRing with every epoch that has it as a member. While it is
// out of the ring, the router asks the members, as that of a client does.
func NewLocal(config Config, local Local) *Router {
	r := newRouter(config, &local)
	r.table.Load().cluster = local.Cluster
	r.tasks.Go(r.refreshOnRequest)
	return r
}

// Ring returns the current ring. It is empty before a worker's first SetRing.
func (r *Router) Ring() *ring.Ring { return r.table.Load().Ring }

// SetRing replaces the ring. Calls in flight to a worker that has left it are sent again at once.
func (r *Router) SetRing(next *ring.Ring) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setRingLocked(next, r.table.Load().cluster)
}

// SetRingListener makes the router call listener before it adopts a ring. listener must not block or use the router.
func (r *Router) SetRingListener(listener func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ringListener = listener
}

func (r *Router) setRingLocked(next *ring.Ring, cluster rpc.ClusterIdentity) {
	if r.ringListener != nil {
		r.ringListener()
	}
	previous := r.table.Load()
	var removed []*target
	for _, member := range previous.Members {
		if current := next.FindMember(member.Incarnation); current == nil || current.Address != member.Address {
			removed = append(removed, r.targets[member.Address])
			delete(r.targets, member.Address)
			if r.local == nil {
				r.departures[member.DirectoryID] = time.Now()
			}
		}
	}
	updated := &table{Ring: next, cluster: cluster, replaced: make(chan struct{})}
	identity := updated.getIdentity()
	for _, member := range next.Members {
		if worker := r.targets[member.Address]; worker != nil && worker.identity != identity {
			removed = append(removed, worker)
			delete(r.targets, member.Address)
		}
		updated.targets = append(updated.targets, r.getTargetLocked(member.Address, identity))
	}
	r.table.Store(updated)
	close(previous.replaced)
	for _, worker := range removed {
		worker.close()
	}
}

func (t *target) close() {
	if t != nil && t.remote != nil {
		t.remote.Close()
	}
}

func (r *Router) getTarget(address string) *target {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	identity := r.table.Load().getIdentity()
	if worker := r.targets[address]; worker != nil && worker.identity != identity { // It is not a member, and predates this branch.
		worker.close()
		delete(r.targets, address)
	}
	return r.getTargetLocked(address, identity)
}

func (r *Router) getTargetLocked(address string, identity rpc.ClusterIdentity) *target {
	worker := r.targets[address]
	if worker != nil {
		return worker
	}
	worker = &target{address: address, identity: identity}
	worker.probeSucceeded.Store(new(make(chan struct{})))
	if r.local != nil && address == r.local.Address {
		worker.service = r.local.Service
	} else {
		dial := r.config.Dial
		dial.Cluster = identity
		client := r.takeSeedClient(worker)
		if client == nil {
			client = rpc.NewClient(address, dial, func() { r.markSuspected(worker) })
		}
		worker.remote = native.WrapClient(client)
		relayed := worker.remote.NewRelayed()
		worker.service, worker.relay = worker.remote, &target{service: relayed, remote: relayed, direct: worker}
	}
	r.targets[address] = worker
	if r.ctx.Err() != nil {
		worker.close()
	}
	return worker
}

// GetRemote returns the router's connection to address, or nil for the local worker's own address.
// The router closes it when the worker leaves the ring, so get it anew for each call.
func (r *Router) GetRemote(address string) *native.Remote { return r.getTarget(address).remote }

// Close fails the requests in flight, except mutations that a worker has accepted.
func (r *Router) Close() {
	r.mutex.Lock()
	r.cancel()
	for _, worker := range r.targets {
		worker.close()
	}
	r.mutex.Unlock()
	r.tasks.Wait()
}
