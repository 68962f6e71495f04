package datapath

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestRepeatedColumnReadsEarnExtents(t *testing.T) {
	const size, page = 2 * extentSize, native.PageSize
	c := startCluster(t, 1)
	first, _ := c.put("table/day=1/part.parquet", 1, size)
	second, _ := c.put("table/day=2/part.parquet", 1, size)
	third, version := c.put("table/day=3/part.parquet", 1, size)
	other, _ := c.put("other/day=1/part.parquet", 1, size)
	service := c.getBlockOwner(first, 0)
	expectFetch := func(description string, expectedGets, expectedBytes int64, read func()) {
		t.Helper()
		initial := c.GetStats()
		read()
		service.waitForFlights(t)
		final := c.GetStats()
		gets, fetchedBytes := final.Requests["GetObject"]-initial.Requests["GetObject"], final.BytesServed-initial.BytesServed
		if gets != expectedGets || fetchedBytes != expectedBytes {
			t.Errorf("%s: %d GETs of %d bytes, expected %d of %d", description, gets, fetchedBytes, expectedGets, expectedBytes)
		}
	}
	readPages := func(path object.Path, offsets ...int64) func() {
		return func() {
			for _, offset := range offsets {
				c.expectRead(path, newRange(offset, page), 1)
			}
		}
	}
	expectFetch("a repeated footer", 1, footerSize, readPages(first, size-page, size-page))
	expectFetch("a repeated column", 1, page, readPages(first, block, block))
	expectFetch("a column of another table", 1, page, readPages(other, block))
	expectFetch("three columns of another partition", 1, extentSize, readPages(second, 2*block, page, 3*block))
	expectFetch("a column without credit", 1, page, readPages(second, extentSize))
	expectFetch("a repeated column of the extent", 0, 0, readPages(second, 2*block))
	expectFetch("a prefetch", 1, extentSize, func() {
		request := native.BlockRequest{Path: third, Version: version, Offset: extentSize + block, ReadAhead: page}
		if _, err := service.ReadBlock(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	})
	expectFetch("columns of the prefetched extent", 0, 0, readPages(third, extentSize, extentSize+2*block))
}

func TestExtentCreditIsBounded(t *testing.T) {
	var credits extentCredits
	request := native.BlockRequest{Path: "bucket/table/part.parquet", Version: object.Fingerprint{Size: extentSize}, Offset: block, Length: 1}
	for range 2 * maxExtentCredit {
		credits.recordRead(&request)
	}
	if credit := credits.findCredit(request.Path).Load(); credit != maxExtentCredit {
		t.Errorf("the credit is %d, expected %d", credit, maxExtentCredit)
	}
}

func TestTableDirectoryOmitsPartitions(t *testing.T) {
	for path, expected := range map[object.Path]object.Path{
		"bucket/part.parquet":                    "bucket",
		"2030/01/part.parquet":                   "2030",
		"bucket/sales/part.parquet":              "bucket/sales",
		"bucket/sales/year=2030/eu=1/a.parquet":  "bucket/sales",
		"bucket/v=2/sales/2030-01/31//a.parquet": "bucket/v=2/sales",
	} {
		if directory := getTableDirectory(path); directory != expected {
			t.Errorf("the table of %s is %s, expected %s", path, directory, expected)
		}
	}
}

// The table has twice the size of the cache, and the queried columns a sixteenth. See journal/bugs/extents-evict-queried-columns.md.
func TestExtentsDoNotEvictQueriedColumns(t *testing.T) {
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
	if fetchedBytes > columnsSize {
		t.Errorf("the last round fetched %d bytes, expected at most the %d of the columns", fetchedBytes, columnsSize)
	}
}
