package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// randomWriter writes its own two paths in every way that the cache of written bytes must tell apart. Any request may fail.
type randomWriter struct {
	*fixture
	random *rand.Rand
	// writers includes the store, and readers does not.
	writers, readers []object.Backend
	paths            [2]object.Path
	source           []byte
}

func (w *randomWriter) drawWriter() object.Backend { return w.writers[w.random.IntN(len(w.writers))] }

// drawBody has few sizes, so that versions often differ only in their bytes.
func (w *randomWriter) drawBody() object.Body {
	size := oddPartSize + w.random.IntN(4)/3*native.BlockSize/2
	return newBytesBody(w.source[w.random.IntN(native.BlockSize):][:size])
}

func (w *randomWriter) drawCopySource() object.CopySource {
	path := w.paths[w.random.IntN(2)]
	info, _ := w.store.Backend.Head(w.ctx, path)
	return object.CopySource{Path: path, Conditions: object.ReadConditions{IfMatch: info.ETag.Quoted()}}
}

func (w *randomWriter) putConcurrently(path object.Path) {
	var group sync.WaitGroup
	for range 1 + w.random.IntN(2) {
		backend, body := w.drawWriter(), w.drawBody()
		group.Go(func() { _, _ = backend.Put(w.ctx, path, body, object.PutOptions{Confirmer: object.LocalCaller}) })
	}
	group.Wait()
}

// sendPart sends one or two concurrent versions of a part, and returns the acknowledged ones.
func (w *randomWriter) sendPart(upload object.Upload, number int) []object.Part {
	var group sync.WaitGroup
	parts := make([]object.Part, 1+w.random.IntN(3)/2)
	for index := range parts {
		part, backend, body, source := &parts[index], w.drawWriter(), w.drawBody(), w.drawCopySource()
		source.Range, part.Number = object.Range{IsSet: true, Offset: w.random.Int64N(9), Length: 5 << 20}, number
		if w.random.IntN(5) == 0 {
			group.Go(func() { part.Fingerprint, _ = backend.UploadPartCopy(w.ctx, upload, number, source) })
		} else {
			group.Go(func() { part.ETag, _ = backend.UploadPart(w.ctx, upload, number, body) })
		}
	}
	group.Wait()
	if w.random.IntN(6) == 0 { // No worker learns of this replacement.
		parts = parts[:1]
		parts[0].ETag, _ = w.store.Backend.UploadPart(w.ctx, upload, number, w.drawBody())
	}
	return slices.DeleteFunc(parts, func(part object.Part) bool { return part.ETag.IsZero() })
}

// uploadRandomParts repeats the completion with other lists, also after a success.
func (w *randomWriter) uploadRandomParts(path object.Path) {
	id, err := w.drawWriter().CreateUpload(w.ctx, path, object.PutOptions{})
	if err != nil {
		return
	}
	upload, versions := object.Upload{Path: path, ID: id}, [3][]object.Part{}
	for _, index := range w.random.Perm(len(versions)) {
		versions[index] = w.sendPart(upload, index+1)
	}
	for range 3 {
		var parts []object.Part
		for _, candidates := range versions {
			if len(candidates) > 0 && w.random.IntN(4) > 0 {
				parts = append(parts, candidates[w.random.IntN(len(candidates))])
			}
		}
		if w.random.IntN(8) == 0 {
			slices.Reverse(parts)
		}
		_, _ = w.drawWriter().CompleteUpload(w.ctx, upload, parts, object.MutationOptions{Confirmer: object.LocalCaller})
	}
	_ = w.drawWriter().AbortUpload(w.ctx, upload)
}

func (w *randomWriter) readVersion(backend object.Backend, path object.Path) (object.ETag, []byte, error) {
	result, err := backend.Get(w.ctx, path, object.GetOptions{})
	if err != nil {
		return object.ETag{}, nil, err
	}
	defer result.Body.Close()
	content := make([]byte, result.Size)
	_, err = io.ReadFull(result.Body, content)
	return result.ETag, content, err
}

// writeAndCompare returns the number of reads that it has compared with the store's bytes.
func (w *randomWriter) writeAndCompare() (comparedCount int64) {
	path := w.paths[w.random.IntN(2)]
	switch w.random.IntN(4) {
	case 0:
		w.putConcurrently(path)
	case 1:
		_, _ = w.drawWriter().Copy(w.ctx, path, w.drawCopySource(), object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
	default:
		w.uploadRandomParts(path)
	}
	_ = w.router.Sync(w.ctx, path)
	storedETag, expected, err := w.readVersion(w.store.Backend, path)
	if err != nil {
		return 0
	}
	for range 2 {
		if etag, actual, err := w.readVersion(w.readers[w.random.IntN(len(w.readers))], path); err == nil && etag == storedETag {
			if comparedCount++; !bytes.Equal(actual, expected) {
				w.T.Errorf("version %s of %s has other bytes than in the store", etag, path)
			}
		}
	}
	return comparedCount
}

func TestWrittenBytesMatchTheStoreUnderFaults(t *testing.T) {
	longtest.Require(t)
	cluster := startZonedCluster(t, 4)
	f := newFixture(t, cluster)
	zoned, _ := f.dialInZone(0)
	gateway := clustertest.NewS3Client(t, "http://"+clustertest.StartGateway(t, cluster), cluster.AccessKeyID, cluster.Secret)
	readers := []object.Backend{f.router, zoned, zoned, gateway, gateway, f.workers[0].Backend}
	for _, kind := range []emulator.FaultKind{emulator.FaultLoseResponse, emulator.FaultError} {
		f.inject(emulator.Fault{Kind: kind, Probability: 0.04}, "PutObject", "UploadPart", "UploadPartCopy", "CopyObject", "CompleteMultipartUpload")
	}
	var group sync.WaitGroup
	var comparedCount atomic.Int64
	var isStopping atomic.Bool
	for index := range uint64(4) {
		writer := &randomWriter{
			fixture: f, random: rand.New(rand.NewPCG(index, 0)), source: newRandomBytes(native.RunSize),
			readers: readers, writers: append(slices.Clone(readers), f.store.Backend),
			paths: [2]object.Path{object.NewPath(f.store.Bucket, fmt.Sprint(index)), object.NewPath(f.store.Bucket, fmt.Sprint(index, ".parquet"))},
		}
		group.Go(func() {
			for !isStopping.Load() {
				comparedCount.Add(writer.writeAndCompare())
			}
		})
	}
	defer group.Wait()
	defer isStopping.Store(true)
	waitForComparisons := func() {
		for target := comparedCount.Load() + 40; comparedCount.Load() < target; time.Sleep(10 * time.Millisecond) {
			f.check(f.ctx.Err())
		}
	}
	waitForComparisons()
	cluster.Workers[3].Kill()
	waitForComparisons()
	f.SetSettings(emulator.Settings{EncryptsWithKMS: true})
	f.check(cluster.Workers[3].Restart(f.ctx))
	waitForComparisons()
}
