package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	// A rolling restart starts no drain in the last rollingMargin of its phase. A slow or paused worker runs normally
	// in the last recoveryMargin.
	rollingMargin, recoveryMargin = 6 * time.Second, 5 * time.Second
	restartTimeout                = time.Minute
	throttlePeriod                = 100 * time.Millisecond
)

// injector changes the workers of a cluster.
type injector struct {
	*Config
	cluster *localcluster.Cluster
	killed  []*localcluster.Worker
	// mu guards cluster.Workers against listProcessIDs.
	mu sync.Mutex
}

// fault starts at the beginning of its phase, which ends at end.
type fault func(i *injector, ctx context.Context, end time.Time) error

var faultsByName = map[string]fault{
	"steady": func(*injector, context.Context, time.Time) error { return nil },
	"crash": func(i *injector, _ context.Context, _ time.Time) error {
		workers := i.listLiveWorkers()
		return i.killWorkers(workers[len(workers)-1:])
	},
	"tenth": func(i *injector, _ context.Context, _ time.Time) error {
		workers := i.listLiveWorkers()
		return i.killWorkers(workers[len(workers)*9/10:])
	},
	"zone": func(i *injector, _ context.Context, _ time.Time) error {
		return i.killWorkers(slices.DeleteFunc(i.listLiveWorkers(), func(w *localcluster.Worker) bool {
			return w.ZoneIndex != i.Cluster.ZoneCount-1
		}))
	},
	"rejoin":  (*injector).restartKilledWorkers,
	"rolling": (*injector).restartWorkersInSequence,
	"slow":    (*injector).throttleWorker,
	"pause":   (*injector).pauseWorker,
	"double":  (*injector).doubleRing,
}

// listLiveWorkers returns at least one worker.
func (i *injector) listLiveWorkers() []*localcluster.Worker {
	return slices.DeleteFunc(slices.Clone(i.cluster.Workers), func(w *localcluster.Worker) bool { return slices.Contains(i.killed, w) })
}

func (i *injector) listProcessIDs() (pids []int) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, worker := range i.cluster.Workers {
		if worker.IsRunning() {
			pids = append(pids, worker.PID())
		}
	}
	return pids
}

// checkLiveWorkers fails if a worker has exited by itself, which would add a fault to the timeline.
func (i *injector) checkLiveWorkers() error {
	for _, worker := range i.listLiveWorkers() {
		if !worker.IsRunning() {
			return fmt.Errorf("%s has exited; its log ends with:\n%s", worker.Name, worker.ReadLogTail(2048))
		}
	}
	return nil
}

// killWorkers does not wait for each exit, so that the workers fail together.
func (i *injector) killWorkers(workers []*localcluster.Worker) error {
	if liveCount := len(i.listLiveWorkers()); len(workers) == 0 || len(workers) == liveCount {
		return fmt.Errorf("it would kill %d of %d workers, expected some but not all: see --workers and --zones", len(workers), liveCount)
	}
	for _, worker := range workers {
		worker.Signal(syscall.SIGKILL)
	}
	i.killed = append(i.killed, workers...)
	return nil
}

func (i *injector) restartKilledWorkers(context.Context, time.Time) error {
	for _, worker := range slices.Backward(i.killed) {
		<-worker.Exited()
		if err := worker.Start(); err != nil {
			return err
		}
	}
	i.killed = nil
	return nil
}

// restartWorkersInSequence drains and restarts one worker after another, each once the previous one is ready.
func (i *injector) restartWorkersInSequence(ctx context.Context, end time.Time) error {
	for _, worker := range slices.Backward(i.listLiveWorkers()) {
		if time.Until(end) < rollingMargin {
			break
		}
		next := time.Now().Add(i.RestartInterval)
		if err := restartWorker(ctx, worker); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, time.Until(next)); err != nil {
			return err
		}
	}
	return nil
}

func restartWorker(ctx context.Context, worker *localcluster.Worker) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	if err := worker.Stop(ctx); err != nil {
		return fmt.Errorf("drain %s: %w; its log ends with:\n%s", worker.Name, err, worker.ReadLogTail(2048))
	}
	return worker.Restart(ctx)
}

func (i *injector) throttleWorker(ctx context.Context, end time.Time) error {
	worker, stopTime := i.listLiveWorkers()[0], throttlePeriod*time.Duration(i.StopPercent)/100
	for time.Until(end) > recoveryMargin && ctx.Err() == nil {
		worker.Signal(syscall.SIGSTOP)
		time.Sleep(stopTime)
		worker.Resume()
		time.Sleep(throttlePeriod - stopTime)
	}
	return ctx.Err()
}

func (i *injector) pauseWorker(ctx context.Context, end time.Time) error {
	worker := i.listLiveWorkers()[0]
	worker.Pause()
	defer worker.Resume()
	return clock.Sleep(ctx, time.Until(end)-recoveryMargin)
}

func (i *injector) doubleRing(context.Context, time.Time) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	for range i.Cluster.WorkerCount {
		if _, err := i.cluster.AddWorker(); err != nil {
			return err
		}
	}
	return nil
}
