package bench

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

// ratePerScheduler is the most operations per second that one goroutine hands to callers.
const ratePerScheduler = 200_000

// workload runs the operation with the given sequence number, which alone determines it.
type workload func(c *caller, sequence int64) meter.Outcome

// load is a workload and the callers that run it. Successive runs continue its sequence.
type load struct {
	run      *run
	callers  []*caller
	workload workload
	rates    rateSchedule
	sequence atomic.Int64
}

// execute runs one operation and returns when it ended.
func (l *load) execute(c *caller, sequence int64, scheduledAt, startedAt time.Duration) time.Duration {
	c.startedAt = startedAt
	outcome := l.workload(c, sequence)
	endedAt := getElapsed()
	l.run.record(c, &outcome, endedAt-scheduledAt)
	return endedAt
}

// runFor applies the load for duration or until ctx ends, at rate per second or, if that is 0, in a closed loop.
// It returns the number of operations that were due and not started.
func (l *load) runFor(ctx context.Context, rate float64, duration time.Duration) (unsentCount int64) {
	getEnd := func(startAt time.Duration) time.Duration { return startAt + min(duration, never-startAt) }
	if rate == 0 {
		l.runClosedLoop(ctx, math.MaxInt64, getEnd(getElapsed()))
		return 0
	}
	var group sync.WaitGroup
	schedules := make([]chan time.Duration, min(int(rate/ratePerScheduler)+1, len(l.callers)))
	for index := range schedules {
		// Idle callers receive in turn, so every caller is used. The buffer fills only while all are busy, and then
		// saves each operation a switch to the scheduler, which would otherwise limit the rate.
		schedules[index] = make(chan time.Duration, len(l.callers)/len(schedules))
	}
	for index, c := range l.callers {
		group.Go(func() {
			for scheduledAt := range schedules[index%len(schedules)] {
				l.execute(c, l.sequence.Add(1)-1, scheduledAt, getElapsed())
			}
		})
	}
	// One reading of the clock gives both ends of the schedule, so a stall of this process cannot shorten it.
	startAt, firstSequence := getElapsed(), l.sequence.Load()
	var unsent atomic.Int64
	for index, schedule := range schedules {
		group.Go(func() {
			defer close(schedule)
			arrivals := newDraw(l.run.shardSeed+uint64(index), firstSequence)
			unsent.Add(l.scheduleArrivals(ctx, schedule, arrivals, rate/float64(len(schedules)), startAt, getEnd(startAt)))
		})
	}
	group.Wait()
	return unsent.Load()
}

// scheduleArrivals sends the times of a Poisson process, each when it is due. While every caller is busy it falls
// behind and keeps the times, so that the wait counts as latency. It stops a second after endAt.
func (l *load) scheduleArrivals(
	ctx context.Context, schedule chan<- time.Duration, arrivals draw, rate float64, startAt, endAt time.Duration,
) (unsentCount int64) {
	for next := float64(startAt); ctx.Err() == nil; {
		next -= math.Log(1-arrivals.nextFraction()) / rate * float64(time.Second)
		if next >= float64(endAt) {
			sleepUntil(ctx, endAt)
			break
		}
		dueAt := time.Duration(next)
		if !l.rates.isOffered(dueAt, &arrivals) {
			continue
		}
		if now := getElapsed(); now < dueAt {
			// The last caller is queued on this thread, and would wait for another one to wake while this one sleeps.
			runtime.Gosched()
			sleepUntil(ctx, dueAt)
		} else if now-time.Second > endAt {
			return int64(math.Ceil((endAt - dueAt).Seconds() * rate))
		}
		schedule <- dueAt
	}
	return 0
}

// sleepUntil returns at dueAt, or when ctx ends. Go's timers can fire a millisecond late, which would count as
// latency, so the last two milliseconds are a system call.
func sleepUntil(ctx context.Context, dueAt time.Duration) {
	for ctx.Err() == nil {
		switch remaining := dueAt - getElapsed(); {
		case remaining <= 0:
			return
		case remaining <= 2*time.Millisecond:
			timeout := unix.NsecToTimeval(remaining.Nanoseconds())
			_, _ = unix.Select(0, nil, nil, nil, &timeout) // After EINTR the loop sleeps again.
		default:
			_ = clock.Sleep(ctx, remaining-2*time.Millisecond)
		}
	}
}

// runClosedLoop keeps every caller busy until the sequence reaches sequenceLimit, until endAt, or until ctx ends.
func (l *load) runClosedLoop(ctx context.Context, sequenceLimit int64, endAt time.Duration) {
	var group sync.WaitGroup
	for _, c := range l.callers {
		group.Go(func() {
			for now := getElapsed(); now < endAt && ctx.Err() == nil; {
				sequence := l.sequence.Add(1) - 1
				if sequence >= sequenceLimit {
					return
				}
				now = l.execute(c, sequence, now, now)
			}
		})
	}
	group.Wait()
}

// runInBackground applies the load at rate until the returned function is called.
func (l *load) runInBackground(ctx context.Context, rate float64) (stop func()) {
	return startTask(ctx, func(ctx context.Context) { l.runFor(ctx, rate, never) })
}

// startTask runs task in a goroutine. The returned function cancels its context and waits for it.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

const progressInterval = 30 * time.Second

// logPeriodically calls logProgress once per progressInterval until the returned function is called.
func logPeriodically(ctx context.Context, logProgress func()) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for clock.Sleep(ctx, progressInterval) == nil {
			logProgress()
		}
	})
}
