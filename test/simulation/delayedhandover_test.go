package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// handoverRun has pulls whose requests and replies are delayed past syncs and ring changes.
type handoverRun struct {
	*script
	key *keyHistory
	// syncedAt is the latest start of an acknowledged sync.
	syncedAt      time.Duration
	syncs         map[*call]time.Duration
	asked, served []*attributePull
	importCount   int
}

// findServingOwner returns the process that can answer for the key, or nil.
func (r *handoverRun) findServingOwner() *process {
	for _, w := range r.workers {
		if p := w.process; p != nil && p.pauseCount == 0 && p.holdsLeases() && p.node.Network.IsSettled() &&
			p.node.Network.Ring.GetOwner(r.key.path.Hash()).Incarnation == p.incarnation {
			return p
		}
	}
	return nil
}

func (r *handoverRun) changeCluster() {
	w, duration := pick(r.random, r.workers...), r.drawScaledDuration(4*time.Second)
	switch choice := r.random.IntN(10); {
	case choice == 0 && len(r.store.document.Members) > 0:
		r.syncs[r.start(r.newSync(r.key, true))] = r.now
	case choice <= 1:
		r.syncs[r.startAt(w, r.newPrefixSync("d/"))] = r.now
	case choice == 2:
		r.schedule(nil, duration, r.applyEffect(pick(r.random, effectHold, effectDelay), pick(r.random, matchCut(w), matchRequest("announce_sync", w))))
	case w.process == nil:
		r.startProcess(w)
	case choice == 3:
		r.schedule(nil, duration, r.pause(w))
	case w.process.pauseCount > 0 || w.index == 0: // One worker keeps running, so that most takeovers are short.
	case choice == 4:
		r.crash(false, w)
	default:
		w.process.drain()
	}
}

// advancePulls delivers each message of a pull with some probability.
func (r *handoverRun) advancePulls() {
	r.served = slices.DeleteFunc(r.served, func(pull *attributePull) bool {
		isDelivered := r.drawChance(0.2)
		if isDelivered && !pull.recipient.hasExited && pull.importAttributes() {
			r.importCount++
		}
		return isDelivered
	})
	r.asked = slices.DeleteFunc(r.asked, func(pull *attributePull) bool {
		isDelivered := r.drawChance(0.4)
		if isDelivered && pull.exportAttributes() {
			r.served = append(r.served, pull)
		}
		return isDelivered
	})
	for _, w := range r.workers {
		for _, source := range r.key.finalHolders[max(len(r.key.finalHolders)-4, 0):] {
			if w.process != nil {
				r.asked = append(r.asked, w.process.startPull(r.key, source))
			}
		}
	}
}

func (r *handoverRun) checkOwner() {
	for sync, startedAt := range r.syncs {
		if sync.isDone && sync.err == nil {
			r.syncedAt = max(r.syncedAt, startedAt)
		}
	}
	p := r.findServingOwner()
	if p == nil {
		return
	}
	response, ok := r.key.finalResponses[p]
	switch canServe := ok && p.node.Coherence.CanServeFinalAttributes(r.key.path, response.clockTime); {
	case canServe && response.startedAt < r.syncedAt:
		r.t.Fatalf("at %v, %s serves attributes from %v, and an acknowledged sync started at %v", r.now, p.id, response.startedAt, r.syncedAt)
	case !canServe && r.drawChance(0.2):
		p.keepFinalAttributes(r.key, attributeResponse{r.now, p.clock.read(r.now)})
	}
}

func TestDelayedHandoversMissNoSync(t *testing.T) {
	skipIfShort(t)
	importCount := 0
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := startScript(t, seed, newProductionConfig(4))
			r := &handoverRun{script: s, key: s.addKey(fmt.Sprint("d/", seed)), syncs: map[*call]time.Duration{}}
			for range 500 {
				if r.drawChance(0.3) {
					r.changeCluster()
				}
				r.wait(time.Millisecond + r.drawScaledDuration(time.Second))
				r.advancePulls()
				r.checkOwner()
			}
			importCount += r.importCount
		})
	}
	if t.Logf("%d imports", importCount); importCount == 0 {
		t.Error("no attributes have moved")
	}
}
