package datapath

import (
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func (s *Service) waitForFlights(t *testing.T) {
	storetest.WaitUntil(t, "the fetches have ended", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.flights) == 0
	})
}

func TestOnlyAwaitedRunsOfAnIdleWorkerAreSplit(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 10*native.RunSize)
	service := c.getBlockOwner(path, 0)
	for runIndex, test := range []struct {
		description  string
		length       int64
		flightLimit  int
		isQueued     bool
		isPreload    bool
		expectedGets int64
	}{
		0: {description: "a read", length: 1, flightLimit: maxSplitFlights, expectedGets: 4},
		1: {description: "a prefetch of the initial window", flightLimit: maxSplitFlights, expectedGets: 4},
		2: {description: "a read on a busy worker", length: 1, flightLimit: native.BlocksPerRun - 1, expectedGets: 1},
		3: {description: "a preload", isPreload: true, flightLimit: maxSplitFlights, expectedGets: 1},
		8: {description: "a later prefetch", flightLimit: maxSplitFlights, expectedGets: 1},
		9: {description: "a later read", length: 1, flightLimit: maxSplitFlights, expectedGets: 1},
		4: {description: "a read after a GET was queued", length: 1, flightLimit: maxSplitFlights, isQueued: true, expectedGets: 1},
	} {
		if test.description == "" {
			continue
		}
		service.splitter.flightLimit = test.flightLimit
		service.splitter.pausedUntil.Store(0)
		if test.isQueued {
			service.splitter.recordQueueDelay(0, clock.Time(2*maxQueueDelay))
		}
		offset := int64(runIndex) * native.RunSize
		var err error
		if test.isPreload {
			err = service.LoadRun(t.Context(), &Run{Path: path, Version: version, Index: int64(runIndex)})
		} else {
			_, err = service.ReadBlock(t.Context(), native.BlockRequest{
				Path: path, Version: version, Offset: offset, Length: test.length, ReadBehind: offset, ReadAhead: native.RunSize,
			})
		}
		if err != nil {
			t.Fatal(err)
		}
		service.waitForFlights(t)
		c.expectRequests(test.description, test.expectedGets, 0)
		if err := service.CheckRun(t.Context(), &Run{Path: path, Version: version, Index: int64(runIndex)}); err != nil {
			t.Errorf("%s: %v", test.description, err)
		}
	}
}

func TestLongColdReadReturnsBeforeItsFirstBlock(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 2*native.RunSize)
	c.setVersion(path, version)
	service := c.getBlockOwner(path, 0)
	service.splitter.flightLimit = maxSplitFlights
	result, err := service.Read(t.Context(), native.ReadRequest{StatRequest: native.StatRequest{Path: path}})
	if err != nil || result.Fingerprint != version || len(result.Data.Bytes) > 0 {
		t.Errorf("Read returned %+v with %d bytes and %v, expected only the version", result.Info, len(result.Data.Bytes), err)
	}
	c.expireEntry(path)
	c.expectRead(path, object.Range{}, 1)
	if bytesServed := c.Control.GetStats().BytesServed; bytesServed != version.Size {
		t.Errorf("the store served %d bytes, expected %d", bytesServed, version.Size)
	}
}

func TestPrefetchCompletesARunWhoseStartIsCached(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, native.RunSize)
	c.expectRead(path, newRange(0, 10), 1)
	service := c.getBlockOwner(path, 0)
	_, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, ReadAhead: native.RunSize})
	service.waitForFlights(t)
	if fetchedBytes := service.GetStats().FetchedBytes; err != nil || fetchedBytes != native.RunSize {
		t.Errorf("the prefetch returned %v and %d bytes have been fetched, expected the whole run", err, fetchedBytes)
	}
}

func TestFileOfAFewBlocksIsOneRequest(t *testing.T) {
	c := startCluster(t, 1)
	for index, isListed := range []bool{false, true} {
		path, version := c.put(fmt.Sprint("object-", index), 1, maxUnsplitBlocks*block)
		c.getBlockOwner(path, 0).splitter.flightLimit = maxSplitFlights
		if isListed {
			c.setVersion(path, version)
		}
		c.expectRead(path, object.Range{}, 1)
		c.expectRequests(fmt.Sprint("listed: ", isListed), 1, 0)
	}
}
