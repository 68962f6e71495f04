package router_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/parquet"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const mebibyte = 1 << 20

// coldWorker has files of one version, and takes 20 ms for a read in a run that has not been prefetched. It runs in virtual time.
type coldWorker struct {
	native.Service
	native.CachedService
	t       *testing.T
	routes  *router.Router
	version object.Fingerprint
	// tail is the last bytes of every file, which are otherwise zero.
	tail []byte

	mutex           sync.Mutex
	prefetched      map[native.BlockRequest]bool // by path and offset
	prefetchedSpans map[object.Path][]parquet.Chunk
	// missCount counts the reads that waited. furthestEnd is the highest offset that one has asked to fetch.
	missCount   int
	furthestEnd int64
}

var zeroBlock [native.BlockSize]byte

func runWithColdWorker(t *testing.T, size int64, test func(w *coldWorker)) {
	synctest.Test(t, func(t *testing.T) {
		w := &coldWorker{t: t, version: object.Fingerprint{ETag: object.ParseETag(`"1"`), Size: size}, prefetched: map[native.BlockRequest]bool{}}
		w.prefetchedSpans = map[object.Path][]parquet.Chunk{}
		w.routes = router.NewLocal(router.Config{}, router.Local{Address: "worker", Service: w, Cached: w})
		defer w.routes.Close()
		w.routes.SetRing(ring.New(ring.Document{Members: []ring.Member{{ID: "worker", Address: "worker"}}}))
		test(w)
		time.Sleep(time.Second) // ends the reads that are in flight
	})
}

func (w *coldWorker) TryReadBlock(native.BlockRequest) (native.Buffer, bool) {
	return native.Buffer{}, false
}

func (w *coldWorker) ReadBlock(_ context.Context, request native.BlockRequest) (native.Buffer, error) {
	if position := request.Offset - w.version.Size + int64(len(w.tail)); position > 0 || (position == 0 && request.Length < int64(len(w.tail))) {
		return native.Buffer{Bytes: w.tail[position:][:request.Length]}, nil // as a hit, after the reader has read all of it
	}
	run := native.BlockRequest{Path: request.Path, Offset: request.Offset / native.RunSize * native.RunSize}
	w.mutex.Lock()
	isMiss := request.Length > 0 && !w.prefetched[run]
	if request.Length == 0 {
		w.prefetched[run] = true
		extent := parquet.Chunk{Start: request.Offset - request.ReadBehind, End: request.Offset + request.ReadAhead}
		w.prefetchedSpans[request.Path] = append(w.prefetchedSpans[request.Path], extent)
	} else if isMiss {
		w.missCount, w.furthestEnd = w.missCount+1, max(w.furthestEnd, request.Offset+request.Length+request.ReadAhead)
	}
	w.mutex.Unlock()
	if isMiss {
		time.Sleep(20 * time.Millisecond)
	}
	return native.Buffer{Bytes: zeroBlock[:request.Length]}, nil
}

func (w *coldWorker) countPrefetchedRuns() int {
	synctest.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.prefetched)
}

// readAt reads length bytes at offset in calls of at most one block.
func (w *coldWorker) readAt(path object.Path, offset, length int64) {
	buffer := make([]byte, min(length, mebibyte))
	for end := offset + length; offset < end; offset += mebibyte {
		_, err := w.routes.ReadAt(w.t.Context(), path, w.version, buffer[:min(end-offset, mebibyte)], offset)
		check(w.t, err)
		synctest.Wait()
	}
}

func TestOnlyConsecutiveReadsPrefetch(t *testing.T) {
	runWithColdWorker(t, 1<<30, func(w *coldWorker) {
		for _, index := range slices.Repeat([]int64{23, 0, 3, 6, 9, 12}, 5) {
			w.readAt("data/sparse", index*mebibyte, mebibyte)
		}
		if count := w.countPrefetchedRuns(); count > 0 || w.furthestEnd != 24*mebibyte {
			t.Errorf("sparse reads prefetched %d runs and fetched up to %d, expected only their own bytes", count, w.furthestEnd)
		}
		for _, index := range []int64{101, 100, 102, 104, 103, 105} {
			w.readAt("data/reordered", index*mebibyte, mebibyte)
		}
		if count := w.countPrefetchedRuns(); count != 3 {
			t.Errorf("six reordered blocks prefetched %d runs, expected 3", count)
		}
	})
}

func TestEachCursorOfAFileIsPrefetched(t *testing.T) {
	runWithColdWorker(t, 1<<40, func(w *coldWorker) {
		const cursorCount = 8
		for offset := range int64(24) {
			for cursor := range int64(cursorCount) {
				w.readAt("data/file", (1+cursor)<<30+offset*mebibyte, mebibyte)
			}
		}
		if expected := cursorCount * native.BlocksPerRun; w.missCount != expected {
			t.Errorf("%d reads waited, expected only the %d of each cursor's first run", w.missCount, expected)
		}
	})
}

func TestShardsAreDeepAtOnceUntilReadersStopAtTheHeader(t *testing.T) {
	runWithColdWorker(t, native.InitialWindowSize, func(w *coldWorker) {
		readHeader := func(name string) (prefetchedCount int) {
			initialCount := w.countPrefetchedRuns()
			stream := w.routes.NewStream(w.t.Context(), object.NewPath("data", name), w.version, 0)
			defer stream.Close()
			_, err := io.ReadFull(stream, make([]byte, 512))
			check(w.t, err)
			return w.countPrefetchedRuns() - initialCount
		}
		if count := readHeader("first"); count > 0 {
			t.Errorf("a first header prefetched %d runs, expected 0", count)
		}
		w.readAt("data/shard", 0, w.version.Size)
		if count := readHeader("next-shard"); count != 7 {
			t.Errorf("after a whole shard, a header prefetched %d runs, expected the other 7", count)
		}
		totalCount := 0
		for index := range 20 {
			totalCount += readHeader(fmt.Sprint("header-", index))
		}
		if totalCount > 7 {
			t.Errorf("20 more headers prefetched %d runs, expected at most 7", totalCount)
		}
	})
}

func TestOnlyScatteredReadsWithoutAFooterPrefetchTheFile(t *testing.T) {
	const size, tensorSize = 512 * mebibyte, 2 * mebibyte
	for _, test := range []struct {
		path                   object.Path
		length                 int64
		readsFooter, isFetched bool
	}{
		{"data/model.safetensors", tensorSize, false, true},
		{"data/small-records", 4096, false, false},
		{"data/table-without-extension", tensorSize, true, false},
		{"data/table.parquet", tensorSize, false, false},
	} {
		runWithColdWorker(t, size, func(w *coldWorker) {
			if test.readsFooter {
				w.readAt(test.path, size-8, 8)
			}
			for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(size / native.RunSize) {
				w.readAt(test.path, int64(index)*native.RunSize+mebibyte, test.length)
			}
			count := w.countPrefetchedRuns()
			if test.isFetched && w.missCount > 32 {
				t.Errorf("%s: %d of 128 reads waited, expected at most 32", test.path, w.missCount)
			} else if !test.isFetched && count > 0 {
				t.Errorf("%s: %d runs were prefetched, expected 0", test.path, count)
			}
		})
	}
}

func TestColumnIsReadWithLittleExcess(t *testing.T) {
	const offset, length = 5 * mebibyte, 3 * mebibyte
	runWithColdWorker(t, 1<<30, func(w *coldWorker) {
		w.tail = make([]byte, 100)
		stream := w.routes.NewStream(w.t.Context(), "data/table.parquet", w.version, offset)
		defer stream.Close()
		for range length / (64 << 10) {
			_, err := io.ReadFull(stream, make([]byte, 64<<10))
			check(w.t, err)
		}
		if count := w.countPrefetchedRuns(); count > 0 || w.furthestEnd > offset+length*5/4 {
			t.Errorf("%d runs were prefetched and %d bytes fetched, expected at most a quarter more than %d", count, w.furthestEnd-offset, length)
		}
	})
}

func TestLongReadBuffersOnlyItsOwnBytes(t *testing.T) {
	runWithColdWorker(t, 1<<30, func(w *coldWorker) {
		stream := w.routes.NewStream(w.t.Context(), "data/model", w.version, 100*mebibyte)
		defer stream.Close()
		_, err := io.ReadFull(stream, make([]byte, 2*native.RunSize))
		if heldBytes := w.routes.GetHeldBytes(); err != nil || heldBytes > native.BlockSize {
			t.Errorf("the read returned %v and left %d bytes held, expected at most its last block", err, heldBytes)
		}
	})
}

func TestNumberedFilesArePrefetched(t *testing.T) {
	for _, test := range []struct{ read, expected []string }{
		{[]string{"8", "9"}, []string{"10", "11"}},
		{[]string{"m-08-of-20.pt", "m-09-of-20.pt", "m-10-of-20.pt"}, []string{"m-10-of-20.pt", "m-11-of-20.pt", "m-12-of-20.pt", "m-13-of-20.pt", "m-14-of-20.pt"}},
		{[]string{"003.tar", "011.tar", "019.tar"}, []string{"027.tar", "035.tar"}},
		{[]string{"7.tar", "2.tar", "9.tar", "9.tar", "4.tar"}, nil},
		{[]string{"1-a.tar", "2-b.tar", "2", "", "99999999999999999999", "3"}, nil},
	} {
		runWithColdWorker(t, native.RunSize, func(w *coldWorker) {
			w.routes.SetLocalGuesser(func(context.Context, object.Caller, object.Path) (object.Fingerprint, error) { return w.version, nil })
			for _, name := range test.read {
				_, err := w.routes.ReadAt(w.t.Context(), object.NewPath("data", name), w.version, make([]byte, native.RunSize), 0)
				check(w.t, err)
			}
			synctest.Wait()
			var names []string
			for run := range w.prefetched {
				names = append(names, run.Path.Key())
			}
			if slices.Sort(names); !slices.Equal(names, test.expected) {
				t.Errorf("reads of %q prefetched %q, expected %q", test.read, names, test.expected)
			}
		})
	}
}

func TestOnlyFilesThatTheKeyMayReadArePrefetched(t *testing.T) {
	runWithColdWorker(t, native.RunSize, func(w *coldWorker) {
		w.routes.SetLocalGuesser(func(context.Context, object.Caller, object.Path) (object.Fingerprint, error) { return w.version, nil })
		key := &auth.Key{ID: "trainer", Grants: []auth.Grant{{Prefix: "data/shard-1", Access: auth.Read}}}
		bound := w.routes.BindCaller(key.GetCaller(), key, nil).(*router.Router)
		for _, path := range []object.Path{"data/shard-17", "data/shard-18"} {
			_, err := bound.ReadAt(w.t.Context(), path, w.version, make([]byte, native.RunSize), 0)
			check(w.t, err)
		}
		synctest.Wait()
		if paths := slices.Collect(maps.Keys(w.prefetched)); len(paths) != 1 || paths[0].Path != "data/shard-19" {
			t.Errorf("%v were prefetched, expected only data/shard-19", paths)
		}
	})
}
