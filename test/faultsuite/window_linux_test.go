package faultsuite

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

// window holds what clients saw from the start of a fault until the recovery.
type window struct {
	faultTarget *localcluster.Worker
	start       time.Time

	mutex    sync.Mutex
	isClosed bool
	// lastSuccess holds the start of each client's latest successful operation.
	lastSuccess map[string]time.Time
	impact
}

// impact covers the reads through the native client and through every worker but the fault target.
type impact struct {
	duration                  time.Duration
	readCount, readErrorCount int
	firstError                string
	slowestRead               verify.Result
	// slowestCachedRead is among the stats and reads of keys that never change.
	slowestCachedRead time.Duration
	// removed lists the workers other than the fault target that lost their incarnation.
	removed []string
}

func (i impact) String() string {
	return fmt.Sprintf("%5.1f s, %7d reads, %5d failed, slowest %5.2f s (%s of a %s key through %s), slowest cached %5.2f s, others removed %v %s",
		i.duration.Seconds(), i.readCount, i.readErrorCount, i.slowestRead.Duration.Seconds(), i.slowestRead.Operation, i.slowestRead.Class,
		i.slowestRead.Target, i.slowestCachedRead.Seconds(), i.removed, i.firstError)
}

func (h *harness) openWindow(faultTarget *localcluster.Worker) *window {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.window = &window{faultTarget: faultTarget, start: time.Now(), lastSuccess: map[string]time.Time{}}
	return h.window
}

func (h *harness) getWindow() *window {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.window
}

func (h *harness) recordResult(result verify.Result) {
	w := h.getWindow()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if result.Err == nil && result.Target != "store" {
		w.lastSuccess[result.Client] = result.Start
	}
	if w.isClosed || w.faultTarget == nil || result.Target == w.faultTarget.Name || !result.Operation.IsRead() {
		return
	}
	w.readCount++
	if result.Duration > w.slowestRead.Duration {
		w.slowestRead = result
	}
	if result.Class == verify.ClassStable && result.Operation != verify.OperationList {
		w.slowestCachedRead = max(w.slowestCachedRead, result.Duration)
	}
	if result.Err != nil {
		w.readErrorCount++
		if w.firstError == "" {
			w.firstError = fmt.Sprintf("first at %.1f s: %s of a %s key through %s: %v", time.Since(w.start).Seconds(), result.Operation, result.Class, result.Target, result.Err)
		}
	}
}

func (w *window) hasProgressSince(since time.Time, workload verify.Config) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := 0
	for _, start := range w.lastSuccess {
		if start.After(since) {
			count++
		}
	}
	clientCount := len(workload.Targets) * (workload.ReaderCount + workload.StrictReaderCount + 2 + workload.WriterCount)
	if workload.ChangesRules {
		clientCount++
	}
	return count == clientCount
}

func (w *window) close(before, after map[string]ring.Incarnation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed, w.duration = true, time.Since(w.start)
	for id, incarnation := range before {
		if id != w.faultTarget.Name && after[id] != incarnation {
			w.removed = append(w.removed, id)
		}
	}
	slices.Sort(w.removed)
}
