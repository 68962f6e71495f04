package simulation

import (
	"slices"
	"testing"
	"time"
)

// One member with a lease proves an epoch (S13). In these scripts it is a joiner, which has missed the same epochs as the
// removed worker that asks it.

// cacheKeyAt caches a key that owner keeps when joiner is added.
func (h *lostHistory) cacheKeyAt(owner *worker) {
	h.key = h.addKeyOwnedBy("k", owner)
	h.putThrough(h.key)
	h.stat(h.key)
}

// The joiner reads the restored document, which does not have it, before the store applies the put that adds it.
func TestScriptJoinerOfLatePutProvesNoEpochAfterRestore(t *testing.T) {
	for seed := range uint64(8) {
		h := &lostHistory{script: startScript(t, seed, newProductionConfig(4))}
		members, joiner := slices.Clone(h.workers), h.addWorker()
		var writer *worker
		releasePut := h.hold(func(t *transit) bool {
			if t.storeOperation == storePutDocument && writer == nil {
				writer = t.from
			}
			return t.storeOperation == storePutDocument && t.from == writer
		})
		h.backup = h.copyControlPrefix()
		h.startProcess(joiner)
		h.waitUntil("a member tries to add the joiner", 3*time.Second, func() bool { return writer != nil })
		reconnectJoiner := h.isolate(joiner)
		members = slices.DeleteFunc(members, func(w *worker) bool { return w == writer })
		h.removed, h.others = []*worker{members[0], writer}, members[1:]
		h.cacheKeyAt(members[0])
		h.pauseRemoved()
		h.waitUntilSettledWithout(members[0], writer, joiner)
		h.putThrough(h.key)
		h.wait(11 * time.Second)
		h.restoreBackup()
		dropPuts := h.applyEffect(effectDrop, func(t *transit) bool { return t.from == joiner && t.storeOperation == storePutDocument })
		reconnectJoiner()
		h.wait(1200 * time.Millisecond)
		releasePut()
		h.wait(1200 * time.Millisecond)
		dropPuts()
		h.repair()
		h.expectRecovery()
	}
}

// The backup has the epoch in which a restarted worker has added itself. That worker learns of it only after the restore,
// or from a response that is delayed until shortly before the restore.
func TestScriptRemovedFounderProvesNoEpochAfterRestore(t *testing.T) {
	for seed := range uint64(8) {
		h := &lostHistory{script: startScript(t, seed, newProductionConfig(4))}
		founder, branchID := h.workers[1], h.store.document.BranchID
		h.removed, h.others = h.workers[:1], h.workers[2:]
		h.cacheKeyAt(h.removed[0])
		allowPuts := h.applyEffect(effectRefuse, func(t *transit) bool {
			return t.from != nil && t.from != founder && t.storeOperation == storePutDocument
		})
		h.crash(false, founder)
		reconnectPeers := h.applyEffect(effectDrop, matchCut(founder))
		responseFault := &linkFault{effect: effectHold, matches: func(t *transit) bool { return t.to == founder && t.storeOperation == storePutDocument }}
		h.addLinkFault(responseFault)
		h.startProcess(founder)
		h.waitUntil("the restarted worker adds itself", 5*time.Second, func() bool { return h.store.document.BranchID != branchID })
		reconnectStore := h.applyEffect(effectDrop, func(t *transit) bool {
			return (t.from == founder && t.storeOperation == storePutDocument) || (matchStore(founder)(t) && t.storeOperation == storeGetDocument)
		})
		h.repairs, h.backup = append(h.repairs, reconnectPeers), h.copyControlPrefix()
		if seed%2 == 0 {
			h.schedule(nil, 8*time.Second, func() { h.removeLinkFault(responseFault) })
		}
		h.wait(2 * time.Second)
		h.pauseRemoved()
		allowPuts()
		h.waitUntilSettledWithout(h.removed[0], founder)
		h.putThrough(h.key)
		h.wait(10 * time.Second)
		h.restoreBackup()
		reconnectStore()
		h.wait(time.Duration(seed/2) * time.Second)
		h.repair()
		h.expectRecovery()
	}
}
