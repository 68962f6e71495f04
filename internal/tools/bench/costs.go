package bench

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The operations per second and worker of the phases whose operations each reach one worker.
const (
	statsPerWorker, pagesPerWorker  = 250, 25
	syncsPerWorker, writesPerWorker = 25, 8
	// readDirectoryCount directories are read in the phases of cached pages and of stats.
	readDirectoryCount = 16
	// connectingPagesPerWorker cold pages reach 98% of the view servers, each of which then connects to every worker.
	connectingPagesPerWorker, connectingCallerCount = 4, 16
)

// costRun measures one operation after another, each in directories of one store page that no other phase has used.
type costRun struct {
	*run
	files              *fileSet
	callers            []*caller
	usedDirectoryCount int64
}

// runCosts reports the peer messages and the worker CPU of each operation, less those of an idle interval just before it.
func runCosts(ctx context.Context, r *run) (err error) {
	c, workerCount := &costRun{run: r}, float64(len(r.AdminEndpoints))
	if workerCount == 0 || len(r.NativeEndpoints) == 0 {
		return errors.New("scenario costs needs --endpoints, and --admin-endpoints with every worker")
	}
	spec := dataset.Spec{Count: dataset.MaxCount, MinSize: r.FileSize, FanOut: object.StorePageSize}
	if c.files, err = r.addFiles(ctx, r.name, spec); err != nil {
		return err
	}
	if c.callers, err = r.newCallers(ctx, r.Clients, r.CallersPerConnection); err != nil {
		return err
	}
	syncer, err := r.dialNative(ctx)
	if err != nil {
		return err
	}
	c.listNewDirectories(ctx, int64(connectingPagesPerWorker*workerCount))
	sleepUntil(ctx, getElapsed()+r.Ramp)
	// Only the first change of a path in a view is revoked, so each sync and each write has a path of its own.
	countDirectories := func(rate float64) int64 { return int64(rate*r.Duration.Seconds())/object.StorePageSize + 2 }
	w := &writer{run: r}
	for _, phase := range []struct {
		name        string
		rate        float64
		listedCount int64
		// operation gets a file of one of the listed directories, or else of a directory of its own.
		operation func(c *caller, f file, d *directory) meter.Outcome
	}{
		{"cold-page", r.Rate, 0, listPage},
		{"sync", syncsPerWorker * workerCount, countDirectories(syncsPerWorker * workerCount), func(c *caller, f file, _ *directory) meter.Outcome {
			return meter.Outcome{Operation: meter.Sync, Err: syncer.Sync(c.ctx, f.path)}
		}},
		{"write", writesPerWorker * workerCount, countDirectories(writesPerWorker * workerCount), func(c *caller, f file, _ *directory) meter.Outcome {
			w.writeGeneration(c, newMutableFile(f.path, f.expected, false, true), true)
			return meter.Outcome{Operation: meter.Unrecorded}
		}},
		{"prefix-sync", r.Rate, 0, func(c *caller, _ file, d *directory) meter.Outcome {
			return meter.Outcome{Operation: meter.Sync, Err: c.session.SyncPrefix(c.ctx, d.prefix)}
		}},
		// The views of the last two phases are refreshed afterwards.
		{"cached-page", pagesPerWorker * workerCount, readDirectoryCount, listPage},
		{
			"stat", statsPerWorker * workerCount, readDirectoryCount,
			func(c *caller, f file, _ *directory) meter.Outcome { return c.statFile(f) },
		},
	} {
		first := c.listNewDirectories(ctx, phase.listedCount)
		l := &load{run: r, callers: c.callers, workload: func(caller *caller, sequence int64) meter.Outcome {
			position := sequence * object.StorePageSize
			if phase.listedCount > 0 {
				position = getShuffledIndex(r.shardSeed, sequence, phase.listedCount*object.StorePageSize)
			}
			position += first * object.StorePageSize
			return phase.operation(caller, c.files.getFile(position), c.files.getSubdirectory(position/object.StorePageSize))
		}}
		if err := r.measureCosts(ctx, phase.name, l, phase.rate, r.Duration, 0); err != nil {
			return err
		}
		if phase.listedCount == 0 {
			c.usedDirectoryCount += l.sequence.Load()
		}
	}
	return nil
}

func listPage(c *caller, _ file, d *directory) meter.Outcome { return c.listDirectory(d, nil) }

// listNewDirectories lists count unused directories, and returns the index of the first.
func (c *costRun) listNewDirectories(ctx context.Context, count int64) (first int64) {
	first, c.usedDirectoryCount = c.usedDirectoryCount, c.usedDirectoryCount+count
	(&load{run: c.run, callers: c.callers[:min(len(c.callers),
		connectingCallerCount)], workload: func(caller *caller, sequence int64) meter.Outcome {
		return caller.listDirectory(c.files.getSubdirectory(first+sequence), nil)
	}}).runClosedLoop(ctx, count, never)
	return first
}

// countPeerMessages returns the messages that this shard's share of the workers has sent.
func (r *run) countPeerMessages(ctx context.Context) (count float64) {
	for _, metrics := range meter.ScrapeMetrics(ctx, getShareOf(r, r.AdminEndpoints)) {
		count += metrics["ringcache_peer_messages_total"]
	}
	return count
}

// measureCosts measures idle workers, applies l for ramp, and emits a report with the cost of an operation of l.
func (r *run) measureCosts(ctx context.Context, phase string, l *load, rate float64, idleTime, ramp time.Duration) error {
	rampEndsAt, countBefore := getElapsed()+r.getTimeUntil(idleTime+ramp), r.countPeerMessages(ctx)
	idle, err := r.measure(ctx, "", 0, func() { sleepUntil(ctx, getElapsed()+idleTime) })
	if err != nil {
		return err
	}
	idleMessageRate := (r.countPeerMessages(ctx) - countBefore) / idle.Seconds
	l.runFor(ctx, rate/float64(r.ShardCount), rampEndsAt-getElapsed())
	countBefore = r.countPeerMessages(ctx)
	report, err := r.measureLoad(ctx, phase, l, rate, r.Duration)
	if err != nil {
		return err
	}
	extraCount := r.countPeerMessages(ctx) - countBefore - idleMessageRate*report.Seconds
	report.SetBaseline(meter.Baseline{Seconds: idle.Seconds, WorkerCores: idle.Summary.WorkerCores, ExtraMessages: extraCount})
	report.WrongAnswers, report.Messages = report.WrongAnswers+idle.WrongAnswers, append(idle.Messages, report.Messages...)
	r.emit(report)
	return nil
}
