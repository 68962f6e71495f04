package scheduler

import (
	"testing"
	"time"
)

var pacedPriority = Priority{Class: ClassSpeculative, IsPaced: true}

// newPacerFixture returns a lone worker whose LISTs have taken parseDuration to parse.
func newPacerFixture(parseDuration time.Duration) *queueFixture {
	m := newModel(1)
	f := &queueFixture{model: m, Scheduler: m.workers[0].Scheduler, rejected: map[string]error{}}
	for range 8 * latencySmoothing {
		f.RecordResponse(f.enqueue("", KindList, Priority{}), Response{LocalDuration: parseDuration})
		f.runFor(10 * time.Millisecond)
	}
	f.admitted = nil
	return f
}

func TestPacedListsFollowTheParseDuration(t *testing.T) {
	for parseDuration, expected := range map[time.Duration]int{
		250 * time.Microsecond: 400, time.Millisecond: 100, time.Minute: 20,
	} {
		f := newPacerFixture(parseDuration)
		for range 1000 {
			f.enqueue("paced", KindList, pacedPriority)
		}
		f.runFor(time.Second)
		if count := len(f.admitted); count < expected-2 || count > expected+2 {
			t.Errorf("%d LISTs were sent in a second after parses of %v, expected %d", count, parseDuration, expected)
		}
	}
}

func TestAwaitedListsAreNotPaced(t *testing.T) {
	f := newPacerFixture(time.Millisecond)
	f.enqueue("first", KindList, pacedPriority)
	f.enqueue("second", KindList, pacedPriority)
	f.SetPriority(f.enqueue("awaited", KindList, pacedPriority), Priority{})
	f.enqueue("refresh", KindList, Priority{Class: ClassRefresh})
	if count := f.GetStats().QueuedCount; count != 1 {
		t.Errorf("%d requests wait, expected 1", count)
	}
	f.expectOrder(t, "first", "awaited", "refresh", "second")
}
