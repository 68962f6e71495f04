package datapath

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestColumnReadsFetchOnlyTheirPages(t *testing.T) {
	const size, page = 20*block + 5*native.PageSize + 7, native.PageSize
	c := startCluster(t, 3)
	path, _ := c.put("table/part-0.Parquet", 1, size)
	if _, err := c.getBlockOwner(path, 0).Stat(t.Context(), native.StatRequest{Path: path, NeedsAttributes: true}); err != nil {
		t.Fatal(err)
	}
	c.expectRequests("the first stat", 0, 1)
	for _, test := range []struct {
		description                 string
		selected                    object.Range
		expectedGets, expectedBytes int64
	}{
		{"the last bytes", object.Range{IsSet: true, IsSuffix: true, Length: 8}, 1, footerSize + 7},
		{"the footer", newRange(size-50_000, 49_992), 0, 0},
		{"a column in block 0", newRange(4, 3*page), 1, 4 * page},
		{"a second column in block 0", newRange(10*page, page), 1, page},
		{"a range around a cached page", newRange(8*page, 5*page), 2, 4 * page},
		{"a column around two whole blocks", newRange(10*block-page, 2*block+2*page), 3, 2*block + 2*page},
		{"a whole block in a partly cached run", newRange(13*block, block), 1, block},
	} {
		initialBytes := c.Control.GetStats().BytesServed
		c.expectRead(path, test.selected, 1)
		c.expectRequests("cold: "+test.description, test.expectedGets, 0)
		c.expireEntry(path)
		c.expectRead(path, test.selected, 1)
		c.expectRequests("expired: "+test.description, 0, 1)
		if fetchedBytes := c.Control.GetStats().BytesServed - initialBytes; fetchedBytes != test.expectedBytes {
			t.Errorf("%s: the store served %d bytes, expected %d", test.description, fetchedBytes, test.expectedBytes)
		}
	}
}

func TestPagesAreOfOneVersion(t *testing.T) {
	const size = 3*block + 100
	c := startCluster(t, 2)
	for seed := range uint64(3) {
		path, _ := c.put("part.parquet", seed, size)
		c.expireEntry(path)
		var readers sync.WaitGroup
		for readerIndex := range uint64(4) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, readerIndex))
				for range 15 {
					c.expectRead(path, newRange(1+random.Int64N(size-1), 1+random.Int64N(1<<random.IntN(20))), seed)
				}
			})
		}
		readers.Wait()
	}

	path, version := c.put("other.parquet", 1, size)
	c.expectRead(path, newRange(block, 10), 1)
	c.put(path.Key(), 2, size)
	service, request := c.getBlockOwner(path, 0), native.BlockRequest{Path: path, Version: version, Offset: block, Length: 2 * native.PageSize}
	if _, err := service.ReadBlock(t.Context(), request); !errors.Is(err, object.ErrVersionChanged) {
		t.Errorf("a read of a cached and an overwritten page returned %v, expected ErrVersionChanged", err)
	}
	c.expectRead(path, newRange(block, 1), 2)
	cut := c.Inject(emulator.Fault{Kind: emulator.FaultCutBody, Limit: 1000})
	if _, _, err := c.read(t.Context(), path, newRange(2*block, 10)); err == nil {
		t.Error("a read succeeded although every body is cut")
	}
	cut.Remove()
	c.expectRead(path, newRange(2*block, 10), 2)
}

func TestPageMovesWithItsBlock(t *testing.T) {
	const offset = native.RunSize + 3*native.PageSize
	c := startCluster(t, 3)
	path, version := c.put("part.parquet", 1, 2*native.RunSize)
	key := blockcache.Key{Path: path, Index: getPageIndex(offset)}
	if native.HashBlock(path, key.Index) != native.HashBlock(path, offset/block) {
		t.Error("a page and its block have different placement hashes")
	}
	page := BlockCopy{Key: key, Info: object.Info{Fingerprint: version}, Data: dataset.Generate(1, version.Size)[offset:][:native.PageSize]}
	if err := c.getBlockOwner(path, key.Index).AcceptBlock(page); err != nil {
		t.Fatal(err)
	}
	c.expectRead(path, newRange(offset, 100), 1)
	c.expectRequests("a read of the moved page", 0, 1)
}

func TestColumnPrefetchFetchesOnlyItsPages(t *testing.T) {
	const start, length = block - native.PageSize, block + 3*native.PageSize
	c := startCluster(t, 1)
	path, version := c.put("part.parquet", 1, native.RunSize)
	service := c.getBlockOwner(path, 0)
	for _, offset := range []int64{start, block, 2 * block, block} {
		request := native.BlockRequest{Path: path, Version: version, Offset: offset, ReadBehind: offset - start, ReadAhead: start + length - offset}
		if _, err := service.ReadBlock(t.Context(), request); err != nil {
			t.Fatal(err)
		}
		service.waitForFlights(t)
	}
	c.expectRead(path, newRange(start, length), 1)
	c.expectRequests("three prefetches and a read", 3, 1)
	if fetchedBytes := service.GetStats().FetchedBytes; fetchedBytes != length {
		t.Errorf("%d bytes were fetched, expected %d", fetchedBytes, length)
	}
}

func TestBusyWorkerFetchesABlockInsteadOfPages(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("part.parquet", 1, 3*block)
	service := c.getBlockOwner(path, 0)
	for index := range int64(maxPagedFlights) {
		service.addFlightLocked(newBlockKey("other", version, index))
	}
	c.expectRead(path, newRange(block, 10), 1)
	if fetchedBytes := service.GetStats().FetchedBytes; fetchedBytes != block {
		t.Errorf("%d bytes were fetched, expected one block", fetchedBytes)
	}
}

// A fetch holds its memory until the disk has taken or refused its pages.
func TestHungDiskWriteDoesNotDelayTheOtherPagesOfAFetch(t *testing.T) {
	const pageCount = maxSparseSize / native.PageSize
	c := startCluster(t, 1)
	path, version := c.put("part.parquet", 1, 3*block)
	service := c.getBlockOwner(path, 0)
	useHungDisk(t, service)
	data, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, Offset: block, Length: maxSparseSize})
	if err != nil {
		t.Fatal(err)
	}
	data.Release()
	countCachedPages := func() int64 { return service.GetStats().Cache.Memory.BlockCount }
	storetest.WaitUntil(t, "all pages are in memory, or a write has ended", func() bool {
		service.mu.Lock()
		flightCount := len(service.flights)
		service.mu.Unlock()
		return countCachedPages() == pageCount || flightCount < pageCount
	})
	if cachedCount := countCachedPages(); cachedCount != pageCount {
		t.Errorf("%d of %d pages were offered to the cache when the first write timed out, expected all", cachedCount, pageCount)
	}
}

// The table has twice the size of the cache, and the queried columns a sixteenth. See journal/bugs/extents-evict-queried-columns.md.
func TestQueriedColumnsOfALargeTableStayCached(t *testing.T) {
	const fileCount, fileSize, roundCount, queryCount = 32, 8 * block, 6, 64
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
