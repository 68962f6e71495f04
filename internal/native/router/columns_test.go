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
