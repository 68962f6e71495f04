package simulation

import (
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

// worker is one machine: a stable ID, an address and a clock.
type worker struct {
	index       int
	id, address string
	weight      int
	clock       driftingClock
	// process is nil while no worker process runs. The machine then refuses connections, unless isPoweredOff.
	process      *process
	isPoweredOff bool
	// hasLowMemoryLimit gives the next process room for only a few watches and views.
	hasLowMemoryLimit bool
	// diskDelay is the duration of disk reads that the worker reports.
	diskDelay time.Duration
	// load is what the worker measures in each second. It slows no event.
	load membership.Load
	// busyCPUShare is the use of its processors that the worker measures. It slows no event.
	busyCPUShare float64
	// location is that of the next incarnation.
	location ring.Location
}

// process runs one incarnation after another, as the real worker does. It is the node.Host of each.
type process struct {
	acceptedBranches map[uint64]bool
	*worker
	s    *simulation
	node *node.Node

	incarnation           ring.Incarnation
	hasExited, isDraining bool
	// pauseCount is the number of pauses in effect, and deferred holds the events that wait for their end.
	pauseCount int
	deferred   []func()
	// interruption is a pause that starts at the process's clock reading number interruptionCountdown from now.
	interruption          time.Duration
	interruptionCountdown int
	// requests are the calls into the node that have not been answered.
	requests []*request
	leases   leaseRecord
	// responses outlive an incarnation, as those of the data path do.
	responses map[*keyHistory]attributeResponse
	// storeScheduler is nil until its first use.
	storeScheduler *storescheduler.Scheduler
}

func (s *simulation) addWorker() *worker {
	index := len(s.workers)
	w := &worker{index: index, id: fmt.Sprintf("w%d", index), weight: 1 + s.random.IntN(s.config.maxWeight)}
	w.busyCPUShare = float64(s.config.clientCount % 2) // in half of the seeded runs
	s.workers = append(s.workers, w)
	s.assignAddress(w)
	s.resetClock(w)
	return w
}

func (s *simulation) assignAddress(w *worker) {
	delete(s.workersByAddress, w.address)
	s.addressCount++
	w.address = fmt.Sprintf("%s:%d", w.id, s.addressCount)
	s.workersByAddress[w.address] = w
}

// resetClock boots the machine. Most clocks drift as much as the protocol allows.
func (s *simulation) resetClock(w *worker) {
	drift := pick(s.random, -maxDriftPPM, maxDriftPPM, s.random.Int64N(2*maxDriftPPM)-maxDriftPPM)
	w.clock = driftingClock{driftPPM: drift}
	w.clock.initialTime = clock.Time(time.Second+s.drawScaledDuration(time.Hour)) - w.clock.convert(s.now)
}

func (s *simulation) startProcess(w *worker) {
	if w.process != nil {
		return
	}
	if w.isPoweredOff {
		w.isPoweredOff = false
		s.resetClock(w)
	}
	w.process = &process{worker: w, s: s, acceptedBranches: map[uint64]bool{}}
	prefix := w.process.getControlPrefix()
	prefix.outageLease = max(prefix.outageLease, s.config.node.Membership.Settings.OutageLease)
	w.process.startIncarnation()
}

func (p *process) startIncarnation() {
	s, config := p.s, p.s.config.node
	config.Membership.Self = ring.Member{
		ID: p.id, Incarnation: ring.Incarnation(s.random.Uint64() | 1), Address: p.address, Weight: p.weight,
	}
	config.Membership.Self.Zone = fmt.Sprint(p.index % max(s.config.zoneCount, 1))
	config.Membership.MeasureLoadDelay = func() time.Duration { return p.diskDelay }
	config.Membership.MeasureLoad = func() membership.Load { return p.load }
	config.Membership.OnSlowness = func(slowness membership.Slowness) { s.count("measure: " + string(slowness.Measure)) }
	config.Membership.OnChanges = func(changes []membership.Change) {
		for _, change := range changes {
			s.count("change: " + change.Cause)
		}
	}
	config.Membership.OnBranch = func(document *ring.Document) { p.acceptedBranches[document.BranchID] = true }
	config.Membership.IsStoreNew = func() bool {
		return s.config.hasNewStore && s.store.document != nil && s.store.latestRank.generation == 1
	}
	config.Membership.Settings.Location = p.location
	config.Membership.Seed = s.random.Uint64()
	if s.store.outageLease > 0 { // Without the object, the read only delays a first epoch.
		config.Membership.ReadOutageLease = p.readOutageLease
	}
	if s.config.hasPolicies {
		config.Membership.ReadPolicy, config.OnImmutableChange = p.readPolicy, s.checkImmutableChange
	}
	if p.hasLowMemoryLimit {
		config.MemoryLimit = 2<<10 + s.random.Int64N(pick[int64](s.random, 2<<10, 24<<10)) // Under 4 KiB, a home keeps one marker.
	}
	if p.node != nil {
		config.Membership.Previous = p.node.Membership.GetStatus()
	}
	p.node, p.incarnation, p.leases = node.New(config, p), config.Membership.Self.Incarnation, leaseRecord{}
	s.tracef("%s starts incarnation %x", p.id, config.Membership.Self.Incarnation)
	s.schedule(p, 0, p.node.Membership.Start)
	if s.config.hasPolicies {
		s.schedule(p, 0, func() { p.node.SetPinnedPrefixes(s.pins) })
	}
}

// exit ends the process at once, and resets the connections of its clients.
func (p *process) exit() {
	if p.hasExited {
		return
	}
	p.hasExited, p.process = true, nil
	for _, r := range p.requests {
		p.s.schedule(nil, p.s.drawLatency(), r.reset)
	}
	p.requests = nil
}

func (p *process) drain() {
	p.s.schedule(p, 0, func() {
		p.isDraining = true
		p.node.Coherence.HandOverViews(p.node.Membership.Drain)
	})
}

func (p *process) runEvent(run func()) {
	switch {
	case p.hasExited:
	case p.pauseCount > 0:
		p.deferred = append(p.deferred, run)
	default:
		run()
		p.s.checkLeases(p)
	}
}

// resume ends one pause. Timers and messages that became due meanwhile run in any order, as goroutines do.
func (p *process) resume() {
	p.pauseCount--
	if p.pauseCount > 0 {
		return
	}
	for _, run := range p.deferred {
		p.s.schedule(p, p.s.drawDuration(0, time.Millisecond), run)
	}
	p.deferred = nil
}

// Now can pause the process just before or just after it reads the clock, in the middle of an event.
func (p *process) Now() clock.Time {
	s := p.s
	now := p.clock.read(s.now)
	if p.interruptionCountdown == 0 {
		return now
	}
	p.interruptionCountdown--
	if p.interruptionCountdown > 0 || s.now >= s.faultsEndAt {
		return now
	}
	s.count("fault_pause_within_event")
	s.tracef("%s pauses within an event for %v", p.id, p.interruption)
	p.pauseCount++
	s.runUntil(min(s.now+p.interruption, s.faultsEndAt), nil)
	p.resume()
	if s.drawChance(0.5) && !p.hasExited {
		now = p.clock.read(s.now)
	}
	return now
}

func (p *process) AfterFunc(delay time.Duration, callback func()) {
	p.s.schedule(p, p.clock.computeRealDelay(p.s.now, delay), callback)
}

func (p *process) StartMembershipTimer(delay time.Duration, callback func()) {
	p.AfterFunc(delay, callback)
}

func (p *process) Compute(work, done func()) {
	p.s.schedule(p, p.s.drawLatency(), func() {
		work()
		done()
	})
}

func (p *process) GetIdleCPUShare() float64 { return 1 - p.busyCPUShare }

func (p *process) CountEvent(name string) {
	p.s.count(name)
	if name == "marker_confirmed" {
		p.s.markerConfirmedAt = p.s.now
	}
	if p.s.trace != nil {
		p.s.tracef("%s: %s", p.id, name)
	}
}

func (p *process) HandleRing(current *ring.Ring) {
	if previous := p.leases.adoptedEpoch; previous != 0 && current.Epoch > previous+1 {
		p.s.count("epoch_skipped")
	}
	p.leases.adoptedEpoch = current.Epoch
	if p.s.trace != nil {
		p.s.tracef("%s adopts epoch %d", p.id, current.Epoch)
	}
}

func (p *process) HandleRemoved() {
	reason := p.node.Membership.GetStatus().EndReason
	p.s.count("ended: " + reason)
	p.s.tracef("%s ends its incarnation: %s", p.id, reason)
	if p.isDraining {
		p.s.schedule(p, time.Millisecond, p.exit)
	} else {
		p.startIncarnation()
	}
}
