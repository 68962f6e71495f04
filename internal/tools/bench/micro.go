package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// addWarmFiles adds the working set and accesses each file once. Every file has the size of the options.
func (r *run) addWarmFiles(
	ctx context.Context, access func(*caller, file) meter.Outcome, prepare func(*fileSet),
) (*fileSet, error) {
	files, err := r.addWorkingSet(ctx, r.name, r.FileSize)
	if err != nil {
		return nil, err
	}
	if r.WriteRate > 0 {
		r.addSparseMutables(files)
	}
	if prepare != nil {
		prepare(files)
	}
	return files, r.warmUp(ctx, func(warm warmFunc) { warm(files, access) })
}

// runZipfHits warms the working set with warmFile, then applies access to Zipf keys.
func runZipfHits(
	ctx context.Context, r *run, warmFile func(*caller, file) meter.Outcome, access func(*caller, file, draw) meter.Outcome,
) error {
	files, err := r.addWarmFiles(ctx, warmFile, nil)
	if err != nil {
		return err
	}
	popularity := newZipf(files.count)
	_, err = r.runSteadyLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		random := newDraw(r.shardSeed, sequence)
		f := files.getFile(popularity.nextRank(&random))
		return access(c, f, random)
	}, files.getStreams())
	return err
}

func runStatHits(ctx context.Context, r *run) error {
	return runZipfHits(ctx, r, (*caller).statFile, func(c *caller, f file, _ draw) meter.Outcome { return c.statFile(f) })
}

func runReadHits(ctx context.Context, r *run) error {
	return runZipfHits(ctx, r, (*caller).readFile, func(c *caller, f file, _ draw) meter.Outcome { return c.readFile(f) })
}

func runRangeHits(ctx context.Context, r *run) error {
	return runZipfHits(ctx, r, (*caller).readFile, func(c *caller, f file, random draw) meter.Outcome {
		return c.readRange(f, object.Range{
			IsSet: true, Offset: random.nextBelow(f.expected.Size/mebibyte) * mebibyte, Length: mebibyte,
		})
	})
}

func runListHits(ctx context.Context, r *run) error {
	files, err := r.addFiles(ctx, r.name, dataset.Spec{Count: r.Files, MinSize: r.FileSize, Naming: r.Naming})
	if err != nil {
		return err
	}
	listAll := func(c *caller, _ int64) meter.Outcome { return c.listDirectory(files.getDirectory(), nil) }
	if r.IsWarm {
		callers, err := r.newCallers(ctx, 1, 1)
		if err != nil {
			return err
		}
		(&load{run: r, callers: callers, workload: listAll}).runClosedLoop(ctx, 1, never)
	}
	_, err = r.runSteadyLoad(ctx, listAll, nil)
	return err
}

// readEpochs returns the workload of shuffled epochs over files.
func (r *run) readEpochs(files *fileSet) workload {
	return func(c *caller, sequence int64) meter.Outcome {
		return c.readFile(files.getFile(getShuffledIndex(r.shardSeed, sequence, files.count)))
	}
}

// runShuffledHits reads every file equally often, so files that exceed the workers' memory come from their disks.
func runShuffledHits(ctx context.Context, r *run) error {
	files, err := r.addWarmFiles(ctx, (*caller).readFile, nil)
	if err != nil {
		return err
	}
	_, err = r.runSteadyLoad(ctx, r.readEpochs(files), files.getStreams())
	return err
}

// runEpochs measures whole epochs, because the hit rate of part of one depends on which part it is.
func runEpochs(ctx context.Context, r *run) error {
	const epochCount = 3
	files, err := r.addWarmFiles(ctx, (*caller).readFile, nil)
	if err != nil {
		return err
	}
	l, err := r.newLoad(ctx, r.readEpochs(files))
	if err != nil {
		return err
	}
	for epoch := range int64(epochCount) {
		l.sequence.Store(epoch * files.count)
		report, err := r.measure(ctx, fmt.Sprint(epoch+1), len(l.callers), func() {
			l.runClosedLoop(ctx, (epoch+1)*files.count, never)
		})
		if err != nil {
			return err
		}
		report.SetFigure("hit_percent", 100-meter.Divide(100*report.StoreBytes, files.count*r.FileSize))
		r.emit(report)
	}
	return nil
}

// streamFile reads all of an immutable file as one stream.
func (c *caller) streamFile(f file) meter.Outcome {
	seed, _ := dataset.SeedFromETag(f.expected.ETag)
	verifier := &streamVerifier{dataset.Verifier{Seed: seed}, f.path}
	served, err := c.session.Stream(c.ctx, f.path, verifier)
	if err == nil {
		_, err = c.checkVersion(&f, served)
	}
	if err == nil && verifier.Offset != served.Size {
		err = fmt.Errorf("%w: the stream of %s ended after %d bytes, expected %d",
			target.ErrWrongAnswer, f.path, verifier.Offset, served.Size)
	}
	return meter.Outcome{Operation: meter.ReadFirst, ByteCount: verifier.Offset, Err: err}
}

// streamVerifier marks the errors of a dataset.Verifier as wrong answers.
type streamVerifier struct {
	dataset.Verifier
	path object.Path
}

func (v *streamVerifier) Write(data []byte) (int, error) {
	count, err := v.Verifier.Write(data)
	if err != nil {
		err = fmt.Errorf("%w: %s: %w", target.ErrWrongAnswer, v.path, err)
	}
	return count, err
}

// measureOnce measures every caller running operation once, all at the same time.
func (r *run) measureOnce(
	ctx context.Context, phase string, callers []*caller, operation func(*caller) meter.Outcome,
) (*meter.Report, error) {
	l := &load{run: r, workload: func(c *caller, _ int64) meter.Outcome { return operation(c) }}
	return r.measure(ctx, phase, len(callers), func() {
		var group sync.WaitGroup
		startedAt := getElapsed()
		for _, c := range callers {
			group.Go(func() { l.execute(c, 0, startedAt, startedAt) })
		}
		group.Wait()
	})
}

// readColdFile has every client stream one new file.
func (r *run) readColdFile(ctx context.Context, phase string) error {
	files, err := r.addFiles(ctx, r.name, dataset.Spec{Count: 1, MinSize: r.FileSize})
	if err != nil {
		return err
	}
	_, callerCount := r.getShare(int64(r.Clients))
	callers, err := r.newCallers(ctx, int(callerCount), r.CallersPerConnection)
	if err != nil {
		return err
	}
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	report, err := r.measureOnce(ctx, phase, callers, func(c *caller) meter.Outcome { return c.streamFile(files.getFile(0)) })
	if err != nil {
		return err
	}
	report.SetFigure("store_bytes_per_file_byte", meter.Divide(report.StoreBytes, r.FileSize))
	r.emit(report)
	return nil
}

// runColdFile writes over the native protocol only: over S3, the client decides how parallel an upload is.
func runColdFile(ctx context.Context, r *run) error {
	if err := r.readColdFile(ctx, "read"); err != nil || r.Protocol != ProtocolNative {
		return err
	}
	shared, err := r.dialNative(ctx)
	if err != nil {
		return err
	}
	path, c := object.NewPath(r.Bucket, r.getPrefix("upload")+"file"), &caller{ctx: ctx}
	report, err := r.measureOnce(ctx, "write", []*caller{c}, func(*caller) meter.Outcome {
		upload := shared.Create(ctx, path, client.PutOptions{})
		count, err := io.Copy(upload, dataset.NewReader(r.shardSeed, r.FileSize))
		if err == nil {
			err = upload.Commit()
		} else {
			upload.Abort()
		}
		return meter.Outcome{Operation: meter.WriteThrough, ByteCount: count, Err: err}
	})
	if err != nil {
		return err
	}
	r.emit(report)
	verifier := &streamVerifier{dataset.Verifier{Seed: r.shardSeed}, path}
	if _, err = target.NewNativeSession(shared).Stream(ctx, path, verifier); err == nil && verifier.Offset != r.FileSize {
		err = fmt.Errorf("%w: %s has %d bytes after the upload, expected %d",
			target.ErrWrongAnswer, path, verifier.Offset, r.FileSize)
	}
	return errors.Join(err, shared.Delete(ctx, path))
}
