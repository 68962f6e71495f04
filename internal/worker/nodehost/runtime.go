// Package nodehost runs a node.Node over real time, the store and peer connections, and gives it a blocking API.
//
// One goroutine runs the node's events, in batches under a lock that hits take shared. If each request took the lock
// itself, a heartbeat would wait behind thousands of misses, each of which must be scheduled before it can release it.
// While that goroutine is idle, an event runs on the goroutine that has caused it, unless it is a large peer message.
// Nothing blocks while the lock is held: store requests run on their own goroutines, and messages are encoded afterwards.
package nodehost

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/alarm"
	"github.com/loxbridge/ringcache/internal/system/cpulimit"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// Config is the configuration of a Runtime.
type Config struct {
	// Node is the configuration of every incarnation. The Runtime sets the incarnation and the seed.
	Node node.Config
	// Document is the ring document.
	Document *DocumentStore
	// Store, if it is not nil, is the client of the data requests, whose connections membership watches.
	Store *store.Client
	// Observe reads the version of a path from the store, and List reads one page.
	Observe func(ctx context.Context, handle *store.RequestHandle, path object.Path, hint *scheduler.ObserveHint) (scheduler.ObserveResult, error)
	List    func(ctx context.Context, handle *store.RequestHandle, request object.ListRequest) (object.ListPage, scheduler.Timing, error)
	// GetEstimate returns the state of the store's capacity for a path.
	GetEstimate func(path object.Path) scheduler.Estimate
	// Admission starts the lookups and listings that are not hits, and the prefix syncs.
	Admission *admission.Controller
	// Send queues a copy of a message without blocking, and can lose it. isAlone is true if few others go out with it.
	Send func(address string, class uint8, payload []byte, isAlone bool) (isQueued bool)
	// OnRing receives each adopted epoch. It must not block or call the Runtime.
	OnRing func(*ring.Ring)
	// BeforeWait, if it is not nil, runs before a hit waits for a batch of events. It must not block.
	BeforeWait func()
	// Alarms runs the timers, except those of membership, which must be punctual on busy processors. It can be nil. The Runtime
	// closes it.
	Alarms *alarm.Queue
	Logger *slog.Logger
}

// Runtime runs one incarnation after another, until it is drained or closed.
type Runtime struct {
	config Config
	// ctx ends the store requests when the Runtime is closed.
	ctx                      context.Context
	cancel                   context.CancelFunc
	group                    sync.WaitGroup
	drained                  chan struct{}
	queue                    eventQueue
	timers, membershipTimers timerSet
	hedger                   hedger
	idleMeter                *cpulimit.IdleMeter
	// stopped is closed after the last event, and *unlocked when the latest exclusive hold of the lock ends.
	stopped  chan struct{}
	unlocked atomic.Pointer[chan struct{}]
	// waitingPageCount counts the listings that wait for *unlocked, or have not tried the lock again since.
	waitingPageCount atomic.Int32
	// pacedUntil is a clock.Time from half to all of pacingDuration after the latest hit of a lookup.
	pacedUntil atomic.Int64
	// acceptFailureExpiry is the clock.Time until which the latest failed Accept counts.
	acceptFailureExpiry atomic.Int64
	// isSettled means that the latest batch ended with the leases held in a settled epoch.
	isSettled atomic.Bool
	// document is the current epoch, or nil between incarnations.
	document atomic.Pointer[ring.Document]
	// policy is that of the latest epoch, also between incarnations.
	policy atomic.Pointer[freshness.Policy]

	// consumer is held by the goroutine that runs events and sends their messages, and for good once it has stopped.
	consumer sync.Mutex

	mutex sync.RWMutex // guards the node and the fields below
	node  *node.Node
	// lastTime is the latest time given to the node. unlockedAt is its value when the lock was last released: the
	// state that hits read is as of that time.
	lastTime, unlockedAt clock.Time
	// outbox holds the messages to send after the current batch.
	outbox                     []outgoingMessage
	eventCounts, messageCounts map[string]uint64
	isDraining                 bool
	pinnedPrefixes             []object.Path
	changeLogLimit             *rate.Limiter
	encoded                    bytes.Buffer // of the message being sent
}

// New returns a Runtime that answers object.ErrNotOwner or waits until Start has joined the ring.
func New(config Config) *Runtime {
	r := &Runtime{config: config, drained: make(chan struct{}), stopped: make(chan struct{}), eventCounts: map[string]uint64{}, messageCounts: map[string]uint64{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.changeLogLimit = rate.NewLimiter(10, 100)
	r.queue.ready = make(chan struct{}, 1)
	r.timers = timerSet{level: urgent, submit: r.runOrQueue, alarms: config.Alarms, callbacks: map[clock.Time][]func(){}}
	r.membershipTimers = timerSet{level: heartbeat, submit: r.runOrQueue, callbacks: map[clock.Time][]func(){}}
	r.createNode()
	r.idleMeter = cpulimit.NewIdleMeter()
	r.group.Go(func() { r.idleMeter.Run(r.ctx) })
	r.group.Go(r.runEvents)
	return r
}

func (r *Runtime) createNode() {
	config := r.config.Node
	config.Membership.Self.Incarnation, config.Membership.Seed = ring.Incarnation(rand.Uint64()|1), rand.Uint64()
	config.Membership.GetStepCount = clock.GetStepCount
	config.Membership.ReadPolicy, config.Membership.ReadOutageLease = (*host)(r).readPolicy, (*host)(r).readOutageLease
	if r.config.Store != nil {
		config.Membership.Connectivity = (*host)(r)
	}
	if r.node != nil {
		config.Membership.Previous = r.node.Membership.GetStatus()
	}
	config.Membership.MeasureLoad = r.newLoadMeter(config.Membership.Previous.SlowCount > 0)
	config.Membership.OnSlowness, config.Membership.OnChanges = (*host)(r).logSlowness, (*host)(r).logChanges
	config.OnImmutableChange = (*host)(r).logImmutableChange
	r.node = node.New(config, (*host)(r))
	r.node.SetPinnedPrefixes(r.pinnedPrefixes)
}

func (h *host) GetIdleCPUShare() float64 { return h.idleMeter.GetIdleShare() }

// Start joins the ring.
func (r *Runtime) Start() { r.queue.push(urgent, func() { r.node.Membership.Start() }) }

// Drain leaves the ring, and returns once the other workers have taken over, or ctx ends.
func (r *Runtime) Drain(ctx context.Context) error {
	r.queue.push(urgent, func() {
		if !r.isDraining {
			r.isDraining = true
			r.node.Membership.Drain()
		}
	})
	select {
	case <-r.drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close stops all events and waits for the store requests.
func (r *Runtime) Close() {
	r.cancel()
	r.group.Wait()
	r.config.Alarms.Close()
}

// maxBatchTime is how long hits wait for the lock, unless one event takes longer.
const maxBatchTime = 200 * time.Microsecond

func (r *Runtime) runEvents() {
	defer close(r.stopped)
	for r.consumer.Lock(); r.ctx.Err() == nil; {
		if event, level := r.queue.pop(); event != nil {
			r.runBatch(event, level)
			r.waitForPages()
			continue
		}
		r.consumer.Unlock()
		select {
		case <-r.queue.ready:
		case <-r.ctx.Done():
		}
		r.consumer.Lock()
	}
}

// waitForPages gives the listings that a batch has delayed the time to wake. They would otherwise build their pages
// in events, each of which delays more of them. The event of a lookup is too short for that.
func (r *Runtime) waitForPages() {
	for startedAt := time.Now(); r.waitingPageCount.Load() > 0 && time.Since(startedAt) < maxBatchTime; {
	}
}

func (r *Runtime) runBatch(event func(), level priority) {
	r.lockExclusive()
	clock.Now() // counts a step of the wall clock, after which no event may use the node's timestamps
	r.node.Membership.CheckClock()
	startedAt := time.Now()
	for elapsed := time.Duration(0); event != nil; event, level = r.queue.pop() {
		event()
		duration := time.Since(startedAt) - elapsed
		r.queue.recordRunTime(level, duration)
		if elapsed += duration; elapsed > maxBatchTime {
			break
		}
	}
	r.unlockExclusive()
	r.sendOutbox()
}

func (r *Runtime) lockExclusive() {
	r.unlocked.Store(new(make(chan struct{})))
	r.mutex.Lock()
}

func (r *Runtime) unlockExclusive() {
	r.unlockedAt = r.lastTime
	r.isSettled.Store(!r.node.Coherence.GetRecoveryStatus(r.lastTime).IsTakingOver)
	r.mutex.Unlock()
	close(*r.unlocked.Load())
}

// tryLockShared takes the lock shared, now or after the current batch. It never queues on the lock: a reader that is
// granted it while it waits for a processor would stall the events for as long as the scheduler's backlog.
func (r *Runtime) tryLockShared() bool {
	if r.mutex.TryRLock() {
		return true
	}
	if r.config.BeforeWait != nil {
		r.config.BeforeWait()
	}
	<-*r.unlocked.Load()
	return r.mutex.TryRLock()
}

// tryLockForPage is tryLockShared, except that the next batch waits briefly for the caller.
func (r *Runtime) tryLockForPage() bool {
	if r.mutex.TryRLock() {
		return true
	}
	r.waitingPageCount.Add(1)
	defer r.waitingPageCount.Add(-1)
	return r.tryLockShared()
}

// Inspect calls read with the current node, as one event, unless the Runtime is closed. read must not block or keep the node.
func (r *Runtime) Inspect(read func(*node.Node)) {
	done := make(chan struct{})
	r.runOrQueue(urgent, func() {
		read(r.node)
		close(done)
	})
	select {
	case <-done:
	case <-r.stopped:
	}
}

// IsSettled reports, without waiting for an event, whether no request has to wait for a takeover or a lease.
func (r *Runtime) IsSettled() bool { return r.isSettled.Load() }

// IsServing reports whether the worker holds its leases in a settled epoch, and is not draining.
func (r *Runtime) IsServing() (isServing bool) {
	r.Inspect(func(n *node.Node) {
		isServing = !r.isDraining && n.Network.Settled != nil && n.Network.HoldsLeases(n.Network.Now())
	})
	return isServing
}
