package nodehost

import (
	"slices"
	"testing"
	"time"
)

func TestLookupsDoNotWaitForOneInstallEach(t *testing.T) {
	queue := eventQueue{ready: make(chan struct{}, 1)}
	for level, count := range [priorityCount]int{urgent: 1, shared: 3, routine: 150} {
		for range count {
			queue.push(priority(level), func() {})
		}
	}
	durations := [priorityCount]time.Duration{shared: time.Millisecond, routine: 10 * time.Microsecond}
	var order []priority
	for event, level := queue.pop(); event != nil; event, level = queue.pop() {
		queue.recordRunTime(level, durations[level])
		order = append(order, level)
	}
	lookups := slices.Repeat([]priority{routine}, 50)
	if expected := slices.Concat([]priority{urgent, shared}, lookups, lookups, []priority{shared}, lookups, []priority{shared}); !slices.Equal(order, expected) {
		t.Errorf("the events ran in the order %v, expected %v", order, expected)
	}
}

func TestPartitionsAndMissesEachGetHalfOfTheTime(t *testing.T) {
	queue := eventQueue{ready: make(chan struct{}, 1)}
	for level, count := range [priorityCount]int{shared: 1000, routine: 1000, background: 100} {
		for range count {
			queue.push(priority(level), func() {})
		}
	}
	durations := [priorityCount]time.Duration{shared: 50 * time.Microsecond, routine: 10 * time.Microsecond, background: 2 * time.Millisecond}
	var runTimes [priorityCount]time.Duration
	for range 1000 {
		_, level := queue.pop()
		queue.recordRunTime(level, durations[level])
		runTimes[level] += durations[level]
		if difference := runTimes[background] - runTimes[shared] - runTimes[routine]; difference.Abs() > durations[background] {
			t.Fatalf("the levels have run for %v, expected half of the time for background events", runTimes)
		}
	}
}

func TestEventGoroutineWakesOnlyForEventsThatNobodyRuns(t *testing.T) {
	queue, event := eventQueue{ready: make(chan struct{}, 1)}, func() {}
	expectSignal := func(step string, expected bool) {
		t.Helper()
		if isSignalled := len(queue.ready) > 0; isSignalled != expected {
			t.Fatalf("after %s, the signal is %v, expected %v", step, isSignalled, expected)
		}
		if expected {
			<-queue.ready
		}
	}
	queue.pushDeferred(event)
	if !queue.startInline(urgent, []func(){event}) {
		t.Fatal("a deferred event prevents an inline batch")
	}
	queue.push(shared, event)
	expectSignal("a push during an inline batch", false)
	queue.pop()
	queue.finishInline()
	expectSignal("a batch that has left events", true)
	if queue.startInline(urgent, []func(){event}) || queue.getLength() != 2 {
		t.Fatalf("an inline batch has overtaken others, or %d events wait, expected 2", queue.getLength())
	}
	for range maxDeferredCount {
		expectSignal("a few deferred events", false)
		queue.pushDeferred(event)
	}
	expectSignal("many deferred events", true)
}
