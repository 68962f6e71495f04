package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// faultKind is one kind of failure. inject starts the fault, and makes it end within duration.
type faultKind struct {
	name      string
	maxWeight int
	inject    func(s *simulation, duration time.Duration)
}

var faultKinds = []faultKind{
	{"crash", 10, func(s *simulation, duration time.Duration) { s.crashWorker(s.drawWorker(), duration) }},
	{"view_server_failure", 8, (*simulation).failViewServer},
	{"crash_many", 2, (*simulation).crashMany},
	{"several_failures", 6, (*simulation).failSeveralWorkers},
	{"pause", 10, func(s *simulation, duration time.Duration) { s.pauseWorker(s.drawWorker(), duration) }},
	{"interruption", 10, (*simulation).interruptWorker},
	{"join", 8, func(s *simulation, _ time.Duration) { s.joinWorker() }},
	{"drain", 8, func(s *simulation, duration time.Duration) { s.drainWorker(s.drawWorker(), duration) }},
	{"ring_change_chain", 6, (*simulation).changeRingRepeatedly},
	{"missed_epochs", 6, (*simulation).hideEpochs},
	{"isolation", 8, (*simulation).isolateWorker},
	{"partition", 6, (*simulation).partitionWorkers},
	{"partial_partition", 6, (*simulation).cutRandomLinks},
	{"unreliable_messages", 10, (*simulation).injectMessageFault},
	{"one_call_kind", 8, (*simulation).injectMethodFault},
	{"store", 12, (*simulation).injectStoreFault},
	{"late_writes", 4, (*simulation).applyWritesLate},
	{
		"wall_clock_step", 2, func(s *simulation, _ time.Duration) {
			s.store.wallClockOffset = s.drawDuration(-time.Hour, time.Hour)
		},
	},
	{"document_deleted", 1, func(s *simulation, _ time.Duration) { s.deleteDocument() }},
	{"document_restored", 4, (*simulation).restoreDocumentLater},
}

// injectFaults starts one random fault after another until faultsEndAt.
func (s *simulation) injectFaults() {
	s.schedule(nil, s.drawDuration(0, 2*s.config.faultInterval), func() {
		index := pickWeighted(s.random, s.config.faultWeights)
		if s.now >= s.faultsEndAt || index < 0 {
			return
		}
		// Half of the faults are long enough to outlast a lease or a view.
		longest := 3 * max(s.config.node.Membership.StoreLease, s.config.node.StalenessBound) / 2
		duration := pick(s.random, s.drawScaledDuration(longest), s.drawDuration(0, longest))
		s.count("fault_" + faultKinds[index].name)
		s.tracef("fault: %s for %v", faultKinds[index].name, duration)
		faultKinds[index].inject(s, duration)
		s.injectFaults()
	})
}

// endFaultAfter runs repair after duration, or when all faults end.
func (s *simulation) endFaultAfter(duration time.Duration, repair func()) {
	s.schedule(nil, min(duration, s.faultsEndAt-s.now), repair)
}

// drawWorker favors the worker of the previous fault, so that faults combine.
func (s *simulation) drawWorker() *worker {
	if s.lastFaultTarget == nil || s.drawChance(0.7) {
		s.lastFaultTarget = pick(s.random, s.workers...)
	}
	return s.lastFaultTarget
}

func (s *simulation) crashWorker(w *worker, downtime time.Duration) {
	if w.process == nil {
		return
	}
	w.isPoweredOff = s.drawChance(0.4)
	s.tracef("%s crashes, powered off: %t", w.id, w.isPoweredOff)
	w.process.exit()
	s.restartAfter(w, downtime)
}

// restartAfter usually starts w again, sometimes at another address or with another weight.
func (s *simulation) restartAfter(w *worker, downtime time.Duration) {
	if s.drawChance(0.15) {
		return
	}
	s.endFaultAfter(downtime, func() {
		if w.process == nil && s.drawChance(0.2) {
			s.assignAddress(w)
			w.weight = 1 + s.random.IntN(s.config.maxWeight)
		}
		s.startProcess(w)
	})
}

// failViewServer crashes or isolates the worker with the most memory in views, whose replicas then outlive it.
func (s *simulation) failViewServer(duration time.Duration) {
	getViewBytes := func(w *worker) int64 {
		if w.process == nil {
			return -1
		}
		return w.process.node.Coherence.GetStats().ViewBytes
	}
	viewServer := slices.MaxFunc(s.workers, func(a, b *worker) int { return cmp.Compare(getViewBytes(a), getViewBytes(b)) })
	if s.drawChance(0.7) {
		s.crashWorker(viewServer, duration)
	} else {
		s.cutBetween(1<<viewServer.index, true, duration)
	}
}

func (s *simulation) crashMany(downtime time.Duration) {
	share := pick(s.random, 0.3, 0.6, 1)
	for _, w := range s.workers {
		if s.drawChance(share) {
			s.crashWorker(w, s.drawDuration(downtime/2, downtime))
		}
	}
}

func (s *simulation) pauseWorker(w *worker, duration time.Duration) {
	if p := w.process; p != nil {
		s.tracef("%s pauses", w.id)
		p.pauseCount++
		s.endFaultAfter(duration, p.resume)
	}
}

func (s *simulation) interruptWorker(duration time.Duration) {
	if p := s.drawWorker().process; p != nil {
		p.interruption, p.interruptionCountdown = duration, 1+s.random.IntN(100)
	}
}

func (s *simulation) joinWorker() *worker {
	if index := slices.IndexFunc(s.workers, func(w *worker) bool { return w.process == nil }); index >= 0 {
		s.lastFaultTarget = s.workers[index]
	} else if len(s.workers) < min(s.config.workerCount+4, maxWorkerCount) {
		s.lastFaultTarget = s.addWorker()
	}
	if s.lastFaultTarget != nil {
		s.startProcess(s.lastFaultTarget)
	}
	return s.lastFaultTarget
}

func (s *simulation) drainWorker(w *worker, downtime time.Duration) {
	if w != nil && w.process != nil {
		s.tracef("%s drains", w.id)
		w.process.drain()
		s.restartAfter(w, downtime+100*time.Millisecond)
	}
}

// changeRingRepeatedly makes epochs in quick succession. A range can move away and back while its owner is paused.
func (s *simulation) changeRingRepeatedly(duration time.Duration) {
	if s.drawChance(0.5) {
		s.pauseWorker(s.drawWorker(), duration)
	}
	var delay time.Duration
	for range 2 + s.random.IntN(3) {
		s.endFaultAfter(delay, func() {
			switch kind := s.random.IntN(4); {
			case s.now >= s.faultsEndAt:
			case kind < 2:
				s.joinWorker()
			case kind == 2:
				s.drainWorker(s.drawWorker(), duration)
			default:
				s.crashWorker(s.drawWorker(), duration)
			}
		})
		delay += s.drawDuration(0, 1500*time.Millisecond)
	}
}

// hideEpochs keeps one worker from polling, and from being removed, while another joins, takes over and leaves.
func (s *simulation) hideEpochs(duration time.Duration) {
	target, storeLease := s.drawWorker(), s.config.node.Membership.StoreLease
	membershipDuration := storeLease + s.drawDuration(time.Second/4, 2*time.Second)
	hiddenKinds := []membership.Kind{membership.KindReport, membership.KindDocumentRequest}[:1+s.random.IntN(2)]
	hiddenDuration, effect := membershipDuration+s.drawDuration(0, 1500*time.Millisecond), pick(s.random, effectDrop, effectHold)
	s.injectLinkFault(hiddenDuration, effect, func(t *transit) bool { return t.from == target && t.storeOperation == storeGetDocument })
	// The target skips the epochs only if no peer supplies them once it polls again.
	s.injectLinkFault(hiddenDuration+pick(s.random, 0, 2*time.Second), effect, func(t *transit) bool {
		return t.from == target && t.message != nil && slices.Contains(hiddenKinds, t.message.Kind)
	})
	joiner := s.joinWorker()
	s.schedule(nil, membershipDuration, func() {
		if s.now < s.faultsEndAt {
			s.drainWorker(joiner, duration+2*time.Second)
		}
	})
}

func (s *simulation) injectLinkFault(duration time.Duration, effect linkEffect, matches func(*transit) bool) {
	fault := s.addLinkFault(&linkFault{
		matches: matches, effect: effect, maxDelay: s.drawScaledDuration(8*time.Second) + s.drawDuration(0, time.Second),
	})
	s.tracef("  with effect %d and delays up to %v", effect, fault.maxDelay)
	s.endFaultAfter(duration, func() { s.removeLinkFault(fault) })
}

func (s *simulation) drawCutEffect() linkEffect {
	return pick(s.random, effectDrop, effectDrop, effectHold, effectHold, effectRefuse, effectDelay)
}

// cutBetween separates the workers whose bit is set in side from the others, in both directions or one. With
// cutsStore, they lose the store too.
func (s *simulation) cutBetween(side uint64, cutsStore bool, duration time.Duration) {
	cutsOutbound, cutsInbound := true, true
	if s.drawChance(0.3) {
		s.count("fault_one_way")
		cutsOutbound = s.drawChance(0.5)
		cutsInbound = !cutsOutbound
	}
	s.tracef("  cuts %b, outbound %t, inbound %t, store %t", side, cutsOutbound, cutsInbound, cutsStore)
	isInside := func(w *worker) bool { return w != nil && side>>w.index&1 != 0 }
	s.injectLinkFault(duration, s.drawCutEffect(), func(t *transit) bool {
		return (cutsStore || t.storeOperation == storeNone) && isInside(t.from) != isInside(t.to) &&
			((cutsOutbound && isInside(t.from)) || (cutsInbound && isInside(t.to)))
	})
}

func (s *simulation) isolateWorker(duration time.Duration) {
	s.cutBetween(1<<s.drawWorker().index, s.drawChance(0.6), duration)
}

func (s *simulation) partitionWorkers(duration time.Duration) {
	s.cutBetween(s.random.Uint64()&pick(s.random, s.random.Uint64(), ^uint64(0)), s.drawChance(0.6), duration)
}

func (s *simulation) cutRandomLinks(duration time.Duration) {
	var targets [maxWorkerCount]uint64
	for index := range s.workers {
		targets[index] = s.random.Uint64() & pick(s.random, s.random.Uint64(), ^uint64(0), 0)
	}
	s.injectLinkFault(duration, s.drawCutEffect(), func(t *transit) bool {
		return t.storeOperation == storeNone && targets[t.from.index]>>t.to.index&1 != 0
	})
}

func (s *simulation) injectMessageFault(duration time.Duration) {
	share, effect := pick(s.random, 0.02, 0.1, 0.5), pick(s.random, effectDrop, effectDelay, effectDelay, effectDuplicate)
	s.count([]string{effectDrop: "fault_loss", effectDelay: "fault_delay", effectDuplicate: "fault_duplication"}[effect])
	s.injectLinkFault(duration, effect, func(t *transit) bool { return t.storeOperation == storeNone && s.drawChance(share) })
}

// injectMethodFault holds back one kind of message while the workers stay healthy, which opens the narrowest races.
func (s *simulation) injectMethodFault(duration time.Duration) {
	method := pick(s.random, "revoke", "revoke", "recall", "recall", "fetch", "poll", "register", "publish", "report",
		"slice", "relay", "revoke_batch", "")
	kind, target := s.random.IntN(int(membership.KindSettlement)+1), pick(s.random, nil, s.drawWorker())
	s.tracef("  of method %q or membership kind %d", method, kind)
	s.injectLinkFault(duration, pick(s.random, effectDrop, effectHold, effectDelay), func(t *transit) bool {
		return (target == nil || t.from == target || t.to == target) &&
			((t.envelope != nil && t.envelope.Method == method) ||
				(t.message != nil && method == "" && int(t.message.Kind) == kind))
	})
}

// injectStoreFault is an outage, throttling, slowness or lost responses: for all requests or one kind, and for all workers
// or one.
func (s *simulation) injectStoreFault(duration time.Duration) {
	effect, share := s.drawCutEffect(), pick(s.random, 0.3, 1, 1)
	operation := pick(s.random, storeNone, storeNone, storeHead, storeList, storeMutation, storeGetDocument, storePutDocument,
		storeJoinToken)
	target, isResponse := pick(s.random, nil, s.drawWorker()), s.drawChance(0.5) && effect != effectRefuse
	switch {
	case effect == effectRefuse:
		s.count("fault_store_throttling")
	case effect == effectDrop && isResponse:
		s.count("fault_store_lost_responses")
	case effect != effectDelay && operation == storeNone && target == nil:
		s.count("fault_store_outage")
	}
	s.tracef("  of operation %d, responses %t, one worker %t", operation, isResponse, target != nil)
	s.injectLinkFault(duration, effect, func(t *transit) bool {
		return t.storeOperation != storeNone && (operation == storeNone || t.storeOperation == operation) &&
			(t.from == nil) == isResponse &&
			(target == nil || t.from == target || t.to == target) && s.drawChance(share)
	})
}

func (s *simulation) applyWritesLate(duration time.Duration) {
	s.store.lateWriteChance = 0.4
	s.endFaultAfter(duration, func() { s.store.lateWriteChance = 0 })
}
