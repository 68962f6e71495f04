package router_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/parquet"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestSelectedColumnsArePrefetched(t *testing.T) {
	const size, fileCount = 3421101, 40
	tail, err := os.ReadFile("../parquet/testdata/tail.bin")
	check(t, err)
	layout, err := parquet.ParseFooter(tail[:len(tail)-parquet.TrailerSize], size, 100)
	check(t, err)
	for _, test := range []struct {
		groups                             []int
		minPrefetchedShare, maxExcessShare float64
	}{
		{[]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 0.9, 0},
		{[]int{5}, 0.45, 0},
		{[]int{0, 7}, 0, 0.35},
	} {
		runWithColdWorker(t, size, func(w *coldWorker) {
			w.tail = tail
			var readCount, prefetchedCount int
			for fileIndex := range fileCount {
				path := object.NewPath("data", fmt.Sprintf("day=%d/part.parquet", fileIndex))
				w.readAt(path, size-int64(len(tail)), int64(len(tail)))
				for _, group := range test.groups {
					for _, column := range []int{0, 4} {
						chunk := layout.Chunks[group*layout.ColumnCount+column]
						// The last chunk of a row group and the first of the next one are requested together.
						if slices.ContainsFunc(w.prefetchedSpans[path], func(c parquet.Chunk) bool { return c.Start <= chunk.Start && c.End >= chunk.End }) {
							prefetchedCount++
						}
						w.readAt(path, chunk.Start, chunk.End-chunk.Start)
						readCount++
					}
				}
			}
			excessCount := -prefetchedCount
			for _, spans := range w.prefetchedSpans {
				for _, chunk := range layout.Chunks {
					if slices.ContainsFunc(spans, func(c parquet.Chunk) bool { return c.Start < chunk.End && c.End > chunk.Start }) {
						excessCount++
					}
				}
			}
			if float64(prefetchedCount) < test.minPrefetchedShare*float64(readCount) || float64(excessCount) > test.maxExcessShare*float64(readCount) {
				t.Errorf("%+v: %d of %d chunks were prefetched, and %d others", test, prefetchedCount, readCount, excessCount)
			}
		})
	}
}

// DuckDB reads the header of a data page, and then that page.
func TestFirstReadOfSelectedColumnPrefetchesItsRowGroup(t *testing.T) {
	const size, headerSize = 3421101, 256
	tail, err := os.ReadFile("../parquet/testdata/tail.bin")
	check(t, err)
	layout, err := parquet.ParseFooter(tail[:len(tail)-parquet.TrailerSize], size, 100)
	check(t, err)
	selected, unselected := []parquet.Chunk{layout.Chunks[0], layout.Chunks[4]}, layout.Chunks[2]
	runWithColdWorker(t, size, func(w *coldWorker) {
		w.tail = tail
		readChunks := func(key string, chunks ...parquet.Chunk) (prefetched []parquet.Chunk) {
			path := object.NewPath("data", key)
			w.readAt(path, size-int64(len(tail)), int64(len(tail)))
			for _, chunk := range chunks {
				w.readAt(path, chunk.Start, chunk.End-chunk.Start)
			}
			return w.prefetchedSpans[path]
		}
		readChunks("first.parquet", selected...)
		if prefetched := readChunks("second.parquet", parquet.Chunk{Start: unselected.Start, End: unselected.Start + headerSize}); len(prefetched) > 0 {
			t.Errorf("a header of an unselected column prefetched %v, expected nothing", prefetched)
		}
		prefetched := readChunks("third.parquet", parquet.Chunk{Start: selected[0].Start, End: selected[0].Start + headerSize})
		if len(prefetched) != len(selected) || !slices.Contains(prefetched, selected[0]) || !slices.Contains(prefetched, selected[1]) {
			t.Errorf("a header of a selected column prefetched %v, expected %v", prefetched, selected)
		}
	})
}
