// Package alarm runs callbacks at given times with one thread wake-up each.
//
// A Go timer that fires in an idle process wakes three threads: the one that polls, the scheduler's monitor, and one that looks
// for the new goroutine. A timer of the kernel wakes only the first, as a packet does (journal/one-poller.md). Like a packet,
// it can wait 10 ms longer while every processor is busy.
package alarm

import (
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
)

// Queue runs callbacks one at a time, in the order of their times. A nil Queue gives each a Go timer instead.
type Queue struct {
	timer   *kernelTimer
	stopped chan struct{}

	mutex     sync.Mutex
	callbacks btree.Map[clock.Time, []func()]
}

// NewQueue returns a queue that runs until Close, or nil if the system has no timer descriptors.
func NewQueue() *Queue {
	timer := newKernelTimer()
	if timer == nil {
		return nil
	}
	q := &Queue{timer: timer, stopped: make(chan struct{})}
	go q.run()
	return q
}

// Schedule runs callback on another goroutine once dueAt has passed.
func (q *Queue) Schedule(dueAt clock.Time, callback func()) {
	if q == nil {
		time.AfterFunc(dueAt.Sub(clock.Now()), callback)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if firstAt, _, ok := q.callbacks.Min(); !ok || dueAt < firstAt {
		q.timer.set(dueAt)
	}
	others, _ := q.callbacks.Get(dueAt)
	q.callbacks.Set(dueAt, append(others, callback))
}

func (q *Queue) run() {
	defer close(q.stopped)
	for q.timer.wait() {
		for _, callback := range q.takeDue() {
			callback()
		}
	}
}

// takeDue also sets the timer for the remaining callbacks.
func (q *Queue) takeDue() (due []func()) {
	now := clock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for dueAt, callbacks, ok := q.callbacks.Min(); ok; dueAt, callbacks, ok = q.callbacks.Min() {
		if dueAt > now {
			q.timer.set(dueAt)
			break
		}
		due = append(due, callbacks...)
		q.callbacks.Delete(dueAt)
	}
	return due
}

// Close waits for the callbacks that are running. No later one runs.
func (q *Queue) Close() {
	if q != nil {
		q.timer.close()
		<-q.stopped
	}
}
