package writecache

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const partSize = native.BlockSize * 3 / 4

var upload = object.Upload{Path: "bucket/file", ID: "upload"}

type singleWorker struct{ current *ring.Ring }

func (w singleWorker) Ring() *ring.Ring              { return w.current }
func (singleWorker) GetRemote(string) *native.Remote { return nil }

type fixture struct {
	*Service
	t            *testing.T
	releaseCount atomic.Int32
}

func newFixture(t *testing.T) *fixture {
	cache, f := must.Get(blockcache.Open(blockcache.Config{MemoryLimit: 32 << 20})), &fixture{t: t}
	f.Service = New(Config{
		Cache: cache, Workers: singleWorker{ring.New(ring.Document{Members: []ring.Member{{ID: "worker", Address: "self"}}})}, Address: "self",
		Directory: t.TempDir(), StagingLimit: 4 * partSize, MemoryLimit: 8 << 20,
	})
	t.Cleanup(func() { f.Close(); cache.Close() })
	return f
}

func newETag(seed byte) object.ETag { return object.ETag{Form: 1, Digest: [16]byte{seed}} }

func newContent(seeds ...byte) (content []byte) {
	for _, seed := range seeds {
		content = append(content, bytes.Repeat([]byte{seed}, partSize)...)
	}
	return content
}

func (f *fixture) newBody(seeds ...byte) Body {
	content := newContent(seeds...)
	return Body{Content: bytes.NewReader(content), Size: int64(len(content)), IsInMemory: true, Release: func() { f.releaseCount.Add(1) }}
}

func (f *fixture) recordPart(number int, etag object.ETag, seed byte) object.Part {
	f.RecordPart(f.t.Context(), upload, number, etag, f.newBody(seed))
	return object.Part{Number: number, Fingerprint: object.Fingerprint{ETag: etag}}
}

// expectCached checks the blocks of path under any version.
func (f *fixture) expectCached(path object.Path, expected []byte) {
	f.t.Helper()
	f.waitForAssemblies(f.t.Context(), func(object.Path) bool { return true })
	var actual []byte
	for index := range int64(4) {
		block, _ := f.config.Cache.Export(blockcache.Key{Path: path, Index: index}, func(object.Fingerprint) bool { return true })
		actual = append(actual, block.Data...)
	}
	if !bytes.Equal(actual, expected) {
		f.t.Errorf("the cache has the runs of bytes %v, expected %v", slices.Compact(actual), slices.Compact(expected))
	}
}

func (f *fixture) expectStagedCount(expected int) {
	f.t.Helper()
	synctest.Wait()
	f.staging.mutex.Lock()
	defer f.staging.mutex.Unlock()
	if actual := len(f.staging.byID); actual != expected {
		f.t.Errorf("%d bodies are staged, expected %d", actual, expected)
	}
}

func TestOnlyProvenBytesAreCached(t *testing.T) {
	complete := func(f *fixture, parts ...object.Part) {
		f.RecordCompletion(f.t.Context(), upload, parts, object.ComputeMultipartETag(parts))
	}
	putSource := func(f *fixture, ifMatch object.ETag, ignoresConditions bool) object.CopySource {
		f.config.IgnoresSourceConditions = ignoresConditions
		f.RecordPut(f.t.Context(), "bucket/source", newETag(1), f.newBody(1, 2))
		return object.CopySource{Path: "bucket/source", Conditions: object.ReadConditions{IfMatch: ifMatch.Quoted()}}
	}
	copyWhole := func(ifMatch, copyETag object.ETag, ignoresConditions bool) func(*fixture) {
		return func(f *fixture) {
			f.RecordCopy(f.t.Context(), upload.Path, copyETag, putSource(f, ifMatch, ignoresConditions))
		}
	}
	copyAsPart := func(ignoresConditions bool) func(*fixture) {
		return func(f *fixture) {
			f.RecordPartCopy(f.t.Context(), upload, 1, newETag(7), putSource(f, newETag(1), ignoresConditions))
			complete(f, object.Part{Number: 1, Fingerprint: object.Fingerprint{ETag: newETag(7)}})
		}
	}
	for name, test := range map[string]struct {
		write    func(*fixture)
		expected []byte
	}{
		"replaced and unlisted parts": {func(f *fixture) {
			f.recordPart(1, newETag(9), 9)
			f.recordPart(2, newETag(8), 8)
			complete(f, f.recordPart(1, newETag(1), 1), f.recordPart(3, newETag(3), 3))
		}, newContent(1, 3)},
		"a late report of a replaced part": {func(f *fixture) {
			parts := []object.Part{f.recordPart(1, newETag(1), 1), f.recordPart(2, newETag(2), 2)}
			f.recordPart(2, newETag(9), 9)
			complete(f, parts...)
		}, nil},
		"the ETag of an earlier completion": {func(f *fixture) {
			parts := []object.Part{f.recordPart(1, newETag(1), 1), f.recordPart(2, newETag(2), 2), f.recordPart(3, newETag(3), 3)}
			f.RecordCompletion(f.t.Context(), upload, parts[1:], object.ComputeMultipartETag(parts[:2]))
		}, nil},
		"opaque ETags of parts": {func(f *fixture) {
			complete(f, f.recordPart(1, object.ParseETag("one"), 1), f.recordPart(2, object.ParseETag("two"), 2))
		}, nil},
		"an abort": {func(f *fixture) {
			f.recordPart(1, newETag(1), 1)
			f.RecordAbort(f.t.Context(), upload)
		}, nil},
		"a PUT without an ETag":                    {func(f *fixture) { f.RecordPut(f.t.Context(), upload.Path, object.ETag{}, f.newBody(1, 2)) }, nil},
		"a copy":                                   {copyWhole(newETag(1), newETag(7), false), newContent(1, 2)},
		"a copy of another version":                {copyWhole(newETag(2), newETag(7), false), nil},
		"an unconditional copy with another ETag":  {copyWhole(newETag(1), newETag(7), true), nil},
		"an unconditional copy with an equal ETag": {copyWhole(newETag(1), newETag(1), true), newContent(1, 2)},
		"a copied part":                            {copyAsPart(false), newContent(1, 2)},
		"an unconditionally copied part":           {copyAsPart(true), nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				test.write(f)
				f.expectCached(upload.Path, test.expected)
				f.expectStagedCount(0)
			})
		})
	}
}

func TestStagedPartsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for number := 1; number <= 6; number++ {
			f.recordPart(number, newETag(1), 1)
		}
		f.expectStagedCount(4)
		if count := f.releaseCount.Load(); count != 6 {
			t.Errorf("%d bodies have left memory, expected 6", count)
		}
		f.expectCached(upload.Path, nil)
		time.Sleep(retention)
		f.expectStagedCount(0)
	})
}
