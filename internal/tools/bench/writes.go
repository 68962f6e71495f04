package bench

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// A shard has writerCount and proberCount callers, and as many again for each writesPerCallerGroup writes per second.
const (
	writerCount, proberCount              = 16, 8
	writesPerCallerGroup, maxCallerGroups = 200, 64
)

// writeStream is one kind of write. A stream that is listed twice gets twice the writes.
type writeStream struct {
	files          []*mutableFile
	isWriteThrough bool
	// isOrdered writes the files one after another, and not at random.
	isOrdered bool
	// onAcknowledged, if it is not nil, takes the place of the lookups around each write.
	onAcknowledged func(*mutableFile)
}

// probe is a stat that is due when a direct write must have become visible.
type probe struct {
	file  *mutableFile
	dueAt time.Duration
}

// writer overwrites, creates and deletes files, and tests the visibility of each write at its worst moment: the path
// is looked up just before the write, and again as soon as the promise applies.
type writer struct {
	run     *run
	streams []writeStream
	probes  chan probe
}

// getStreams returns writes from both sides to the mutable files of f.
func (f *fileSet) getStreams() []writeStream {
	return []writeStream{{files: f.mutables}, {files: f.mutables, isWriteThrough: true}}
}

// startWrites writes at this shard's part of the write rate until the returned function is called.
func (r *run) startWrites(ctx context.Context, streams []writeStream) (stop func(), err error) {
	rate := r.WriteRate / float64(r.ShardCount)
	w := &writer{run: r, probes: make(chan probe, min(int(2*rate*r.StalenessBound.Seconds())+100, 1<<20))}
	for _, stream := range streams {
		stream.files = slices.DeleteFunc(slices.Clone(stream.files), func(m *mutableFile) bool { return m.isForeign })
		stream.isWriteThrough = stream.isWriteThrough && !r.IsTTLCache
		if len(stream.files) > 0 {
			w.streams = append(w.streams, stream)
		}
	}
	if rate == 0 || len(w.streams) == 0 {
		return func() {}, nil
	}
	groupCount := min(1+int(rate/writesPerCallerGroup), maxCallerGroups)
	callers, err := r.newCallers(ctx, groupCount*(writerCount+proberCount), groupCount*(writerCount+proberCount))
	if err != nil {
		return nil, err
	}
	writers, probeCallers := callers[:groupCount*writerCount], callers[groupCount*writerCount:]
	for _, c := range writers {
		c.store = r.newStoreSession()
	}
	return startTask(ctx, func(ctx context.Context) {
		var probers sync.WaitGroup
		for _, c := range probeCallers {
			probers.Go(func() { w.runProbes(ctx, c) })
		}
		(&load{run: r, callers: writers, workload: w.writeNext}).runFor(ctx, rate, never)
		close(w.probes)
		probers.Wait()
	}), nil
}

func (w *writer) runProbes(ctx context.Context, c *caller) {
	for next := range w.probes {
		sleepUntil(ctx, next.dueAt)
		if ctx.Err() == nil {
			w.runStep(c, meter.Probe, func() meter.Outcome { return c.statFile(next.file.getFile()) })
		}
	}
}

// runStep records one request of a write under its own latency.
func (w *writer) runStep(c *caller, operation meter.Operation, request func() meter.Outcome) {
	c.startedAt = getElapsed()
	outcome := request()
	outcome.Operation = operation
	w.run.record(c, &outcome, getElapsed()-c.startedAt)
}

func (w *writer) writeNext(c *caller, sequence int64) meter.Outcome {
	stream, random := w.streams[sequence%int64(len(w.streams))], newDraw(^w.run.shardSeed, sequence)
	m := stream.files[random.nextBelow(int64(len(stream.files)))]
	if stream.isOrdered {
		m = stream.files[sequence/int64(len(w.streams))%int64(len(stream.files))]
	}
	if stream.onAcknowledged != nil {
		_, isAcknowledged := w.writeGeneration(c, m, stream.isWriteThrough)
		if isAcknowledged {
			stream.onAcknowledged(m)
		}
		return meter.Outcome{Operation: meter.Unrecorded}
	}
	w.runStep(c, meter.Probe, func() meter.Outcome { return c.statFile(m.getFile()) })
	switch requiredAt, isAcknowledged := w.writeGeneration(c, m, stream.isWriteThrough); {
	case isAcknowledged && stream.isWriteThrough:
		w.runStep(c, meter.ReadFirst, func() meter.Outcome { return c.readFile(m.getFile()) })
	case isAcknowledged:
		w.probes <- probe{m, requiredAt}
	}
	return meter.Outcome{Operation: meter.Unrecorded}
}

// writeGeneration writes the next version of m, and returns the time from which every request must serve it.
func (w *writer) writeGeneration(c *caller, m *mutableFile, isWriteThrough bool) (requiredAt time.Duration, isAcknowledged bool) {
	m.writeMu.Lock()
	defer m.writeMu.Unlock()
	generation := m.getNextGeneration()
	if m.hasUnknownOutcome || generation > maxGeneration {
		return 0, false
	}
	var content []byte
	var etag object.ETag
	if !m.isAbsent(generation) {
		content = dataset.Generate(m.getContent(generation))
		etag = object.ETag{Digest: md5.Sum(content), Form: 1}
	}
	session, operation, delay := c.store, meter.WriteDirect, w.run.StalenessBound
	if isWriteThrough {
		session, operation, delay = c.session, meter.WriteThrough, 0
	}
	m.beginWrite(etag)
	w.runStep(c, operation, func() meter.Outcome {
		var err error
		if etag.IsZero() {
			err = deleteFile(c.ctx, session, m.path, m.isDirectlyWritten)
		} else {
			err = putFile(c.ctx, session, m.path, content, etag)
		}
		m.hasUnknownOutcome, m.isDirectlyWritten = err != nil, !isWriteThrough
		return meter.Outcome{ByteCount: int64(len(content)), Err: err}
	})
	if m.hasUnknownOutcome {
		return 0, false
	}
	requiredAt = getElapsed() + delay
	m.requireGeneration(generation, requiredAt)
	return requiredAt, true
}

// deleteFile reads the file and repeats the delete if an S3 endpoint refuses it for a direct write that this client has
// not read. Any other refusal is an error.
func deleteFile(ctx context.Context, session target.Session, path object.Path, followsDirectWrite bool) error {
	err := session.Delete(ctx, path)
	if followsDirectWrite && err != nil && object.ToError(err).Code == readguard.ErrObjectChanged.Code {
		if _, err = session.Stream(ctx, path, io.Discard); err == nil {
			err = session.Delete(ctx, path)
		}
	}
	return err
}

func putFile(ctx context.Context, session target.Session, path object.Path, content []byte, expected object.ETag) error {
	etag, err := session.Put(ctx, path, content)
	if err == nil && etag != expected {
		err = fmt.Errorf("%w: the put of %s returned ETag %s, expected %s", target.ErrWrongAnswer, path, etag, expected)
	}
	return err
}
