package datapath

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The table has twice the size of the cache, and the queried columns a sixteenth. See journal/bugs/extents-evict-queried-columns.md.
func TestKnownIssueExtentsEvictQueriedColumns(t *testing.T) {
	const fileCount, fileSize, roundCount, queryCount = 32, 2 * extentSize, 6, 64
	const columnsSize = fileCount * fileSize / block * native.PageSize
	c := startCluster(t, 1)
	var paths []object.Path
	for day := range fileCount {
		path, _ := c.put(fmt.Sprintf("table/day=%d/part.parquet", day), 1, fileSize)
		paths = append(paths, path)
	}
	service := c.getBlockOwner(paths[0], 0)
	readColumns := func(path object.Path) {
		for offset := int64(native.PageSize); offset < fileSize; offset += block {
			c.expectRead(path, newRange(offset, native.PageSize), 1)
		}
		service.waitForFlights(t)
	}
	for _, path := range paths {
		readColumns(path)
		readColumns(path)
	}
	generator := rand.New(rand.NewPCG(1, 1))
	var fetchedBytes int64
	for range roundCount {
		initialBytes := c.Control.GetStats().BytesServed
		for range queryCount {
			readColumns(paths[generator.IntN(fileCount)])
		}
		fetchedBytes = c.Control.GetStats().BytesServed - initialBytes
	}
	t.Logf("the last round fetched %d bytes, and the columns have %d", fetchedBytes, columnsSize)
	knownissue.Check(t, fetchedBytes <= columnsSize, "repeated queries of columns that fit in the cache are served from it")
}
