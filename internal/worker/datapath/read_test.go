package datapath

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const block = native.BlockSize

func TestColdReadIsOneRequestAndRevalidationFetchesNoBytes(t *testing.T) {
	c := startCluster(t, 3)
	for index, test := range []struct {
		size     int64
		selected object.Range
	}{
		{4096, object.Range{}},
		{native.RunSize, object.Range{}},
		{100, object.Range{IsSet: true, IsSuffix: true, Length: 5000}},
		{20 * block, newRange(3*block-5, 10)},
		{20 * block, newRange(9*block+1, 5000)},
		{20 * block, newRange(17*block-1, 2)},
		{16*block + 3, object.Range{IsSet: true, IsSuffix: true, Length: 8}},
		{19*block + 999, object.Range{IsSet: true, IsSuffix: true, Length: 8}},
	} {
		for _, isListed := range []bool{false, true} {
			seed, description := uint64(index), fmt.Sprintf("%+v, listed %t", test, isListed)
			path, version := c.put(fmt.Sprint("object-", index, isListed), seed, test.size)
			if isListed {
				c.setVersion(path, version)
			}
			c.expectRead(path, test.selected, seed)
			c.expectRequests("cold "+description, 1, 0)
			c.expectRead(path, test.selected, seed)
			c.expectRequests("warm "+description, 0, 0)
			bytesServed := c.Control.GetStats().BytesServed
			c.expireEntry(path)
			c.expectRead(path, test.selected, seed)
			c.expectRequests("expired "+description, 0, 1)
			if c.Control.GetStats().BytesServed != bytesServed {
				t.Errorf("expired %s: bytes were fetched again", description)
			}
			c.put(path.Key(), seed+100, test.size)
			c.expireEntry(path)
			c.expectRead(path, test.selected, seed+100)
			offset, length, _ := test.selected.Resolve(test.size)
			c.expectRequests("overwritten "+description, CountRuns(offset+length)-offset/native.RunSize, 1)
		}
	}
}

func TestRandomRangesReturnTheStoredBytes(t *testing.T) {
	c, random := startCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	for seed, size := range []int64{0, 1, block - 1, block, block + 1, native.RunSize + 1, 17 * block} {
		path, _ := c.put(fmt.Sprint("object-", seed), uint64(seed), size)
		edges := []int64{0, 1, block - 1, block, native.RunSize, max(size-1, 0), size, size + 1, math.MaxInt64}
		for range 30 {
			selected := object.Range{IsSet: true, IsSuffix: random.IntN(4) == 0, Offset: edges[random.IntN(len(edges))], Length: edges[random.IntN(len(edges))]}
			if selected.Length == 0 {
				selected.Length = -1
			}
			c.expireEntry(path)
			c.expectRead(path, selected, uint64(seed))
		}
	}
	if _, _, err := c.read(t.Context(), object.NewPath(c.server.Bucket, "absent"), object.Range{}); !errors.Is(err, object.ErrNotFound) {
		t.Errorf("read of an absent path: %v", err)
	}
}

func TestHitsDoNotAllocate(t *testing.T) {
	t.Run("final attributes", func(t *testing.T) { checkHitsDoNotAllocate(t, 3600) })
	t.Run("provisional attributes", func(t *testing.T) { checkHitsDoNotAllocate(t, 0) })
}

func checkHitsDoNotAllocate(t *testing.T, dateOffset int64) {
	c := startCluster(t, 1)
	c.dateOffset.Store(dateOffset)
	path, version := c.put("object", 1, 2*block)
	c.expectRead(path, object.Range{}, 1)
	service, stat, now := c.getBlockOwner(path, 0), native.StatRequest{Path: path, NeedsAttributes: true}, clock.Now()
	allocationCount := testing.AllocsPerRun(200, func() {
		_, hasStat := service.TryStat(stat, now)
		result, hasRead := service.TryRead(native.ReadRequest{StatRequest: stat, Range: newRange(0, 4096)}, now)
		data, hasBlock := service.TryReadBlock(native.BlockRequest{Path: path, Version: version, Offset: block, Length: 4096})
		if !hasStat || !hasRead || !hasBlock {
			t.Fatalf("stat, read and block hit: %t, %t, %t", hasStat, hasRead, hasBlock)
		}
		result.Data.Release()
		data.Release()
	})
	if allocationCount != 0 {
		t.Errorf("hits allocate %v times, expected 0", allocationCount)
	}
}

// rewrite is a second write of the same bytes with other attributes, while the response to a stat is held.
type rewrite struct {
	path               object.Path
	stat, waitForEarly func() (object.Info, error)
	held               storetest.InjectedFault
	hasOneFingerprint  bool
}

func (c *testCluster) rewriteDuringStat(attempt int) rewrite {
	key := fmt.Sprint("object-", attempt)
	path, first := c.putContent(key, []byte("content"), newAttributes(1))
	c.setVersion(path, first)
	stat := func() (object.Info, error) {
		return c.getBlockOwner(path, 0).Stat(context.Background(), native.StatRequest{Path: path, NeedsAttributes: true})
	}
	held := c.holdResponse("HeadObject")
	waitForEarly := storetest.Start(stat)
	held.Wait(1)
	_, second := c.putContent(key, []byte("content"), newAttributes(2))
	c.setVersion(path, first) // the write is synced, and a listing serves the same fingerprint again
	return rewrite{path, stat, waitForEarly, held, first == second}
}

func TestAttributesOfARecentWriteAreNotKeptOrSharedWithLaterRequests(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(-60)
	// Two writes of the same bytes, repeated until both fall in one second and so have one fingerprint.
	for attempt := 0; ; attempt++ {
		r := c.rewriteDuringStat(attempt)
		waitForLate := storetest.Start(r.stat)
		r.held.Remove()
		early, earlyErr := r.waitForEarly()
		late, lateErr := waitForLate()
		if !r.hasOneFingerprint {
			continue
		}
		if earlyErr != nil || lateErr != nil || early.Attributes != newAttributes(1) || late.Attributes != newAttributes(2) {
			t.Errorf("attributes before the write %q (%v), and after it %q (%v)", early.Attributes, earlyErr, late.Attributes, lateErr)
		}
		if c.getBlockOwner(r.path, 0).HasFinalAttributes(r.path, late.Fingerprint) {
			t.Error("attributes that can still change were cached as final")
		}
		if hit, ok := c.getBlockOwner(r.path, 0).TryStat(native.StatRequest{Path: r.path, NeedsAttributes: true}, clock.Now()); ok && hit.Attributes != newAttributes(2) {
			t.Errorf("a hit has the attributes %q, expected %q", hit.Attributes, newAttributes(2))
		}
		return
	}
}

func TestAttributesOfADelayedResponseAreNotKept(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(int64(minFinalAge / time.Second))
	for attempt := 0; ; attempt++ {
		r := c.rewriteDuringStat(attempt)
		// A store that dates a response when it sends it can have this Date after a delay of one second.
		time.Sleep(time.Second)
		r.held.Remove()
		if _, err := r.waitForEarly(); err != nil {
			t.Fatal(err)
		}
		if r.hasOneFingerprint {
			if late, err := r.stat(); err != nil || late.Attributes != newAttributes(2) {
				t.Errorf("attributes after the second write are %q (%v), expected %q", late.Attributes, err, newAttributes(2))
			}
			return
		}
	}
}

func TestChangedVersionIsSyncedAndNeverSpliced(t *testing.T) {
	c := startCluster(t, 3)
	changes := map[string]func(path object.Path){
		"overwritten": func(path object.Path) { c.put(path.Key(), 2, 10*block) },
		"shortened":   func(path object.Path) { c.put(path.Key(), 2, 10) },
		"deleted":     func(path object.Path) { _ = c.server.Store.Delete(t.Context(), path, object.MutationOptions{}) },
	}
	for name, change := range changes {
		path, version := c.put(name, 1, 10*block)
		change(path)
		for _, service := range c.services {
			c.setVersion(path, version)
			_, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, Offset: 9 * block, Length: 10})
			if !errors.Is(err, object.ErrVersionChanged) || c.getEntry(path) != nil {
				t.Errorf("%s: error = %v, synced = %t", name, err, c.getEntry(path) == nil)
			}
		}
		c.setVersion(path, version)
		if name != "deleted" {
			c.expectRead(path, object.Range{}, 2)
		} else if _, _, err := c.read(t.Context(), path, object.Range{}); !errors.Is(err, object.ErrNotFound) {
			t.Errorf("read of a deleted path: %v", err)
		}
	}
}

func TestPathThatChangesFasterThanAStoreRequestIsReadable(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(-60)
	c.SetSettings(emulator.Settings{Latency: 20 * time.Millisecond})
	path, _ := c.put("object", 0, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	var writer, readers sync.WaitGroup
	writer.Go(func() {
		for seed := uint64(1); ctx.Err() == nil; seed++ {
			c.put("object", seed, 1000)
		}
	})
	for range 32 {
		readers.Go(func() {
			for range 5 {
				info, content, err := c.read(ctx, path, object.Range{})
				var seed uint64
				if _, scanErr := fmt.Sscanf(info.Attributes.Get("content-type"), "test/%d", &seed); err != nil || scanErr != nil || dataset.Verify(content, seed, 0) != nil {
					t.Errorf("attributes %q do not match the bytes: %v", info.Attributes, err)
				}
			}
		})
	}
	readers.Wait()
	cancel()
	writer.Wait()
}

func TestStoreServesEachBlockOnceToManyReadersOnAllWorkers(t *testing.T) {
	c := startCluster(t, 3)
	const size = 20 * block
	path, version := c.put("checkpoint", 1, size)
	var group sync.WaitGroup
	for _, service := range c.services {
		for range 4 {
			group.Go(func() {
				for _, index := range rand.Perm(size / block) {
					offset := int64(index) * block
					data, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, Offset: offset, Length: block, ReadBehind: offset, ReadAhead: size - offset - block})
					if err != nil || dataset.Verify(data.Bytes, 1, offset) != nil {
						t.Errorf("block %d is wrong: %v", index, err)
					}
					data.Release()
				}
			})
		}
	}
	group.Wait()
	c.expectRequests("three runs", 3, 0)
	if c.Control.GetStats().BytesServed != size {
		t.Errorf("the store served %d bytes, expected %d", c.Control.GetStats().BytesServed, size)
	}
}

func TestSecondMissInARunFetchesTheRest(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, native.RunSize)
	for index := range int64(native.BlocksPerRun) {
		c.expectRead(path, newRange(index*block, 10), 1)
	}
	c.expectRequests("small ranges in every block", 2, 0)
}

func TestReadAheadPausesOnceItsBlocksAreEvictedUnread(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 2*native.RunSize)
	service := c.getBlockOwner(path, 0)
	readBlock := func(index, length int64) {
		data, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, Offset: index * block, Length: length, ReadAhead: native.RunSize})
		data.Release()
		if err != nil {
			t.Fatal(err)
		}
		storetest.WaitUntil(t, "the fetch has ended", func() bool {
			service.mu.Lock()
			defer service.mu.Unlock()
			return len(service.flights) == 0
		})
	}
	readBlock(0, 0)
	service.cache.SetMemoryLimit(0)
	service.cache.SetMemoryLimit(math.MaxInt64)
	readBlock(1, 1)
	readBlock(native.BlocksPerRun, 0)
	if stats := service.GetStats(); stats.FetchedBytes != native.RunSize+pausedFetchBlocks*block || stats.WastedBlockCount != 1 {
		t.Errorf("stats = %+v, expected one run, one short fetch and no second prefetch", stats)
	}
}

func TestColdReadWithoutAStreamSlotTakesOnlyItsFirstBlock(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, native.RunSize)
	service := c.getBlockOwner(path, 0)
	if !service.streamSlots.TryAcquire(minStreamSlots) {
		t.Fatal("an idle service has no stream slots")
	}
	result, err := service.Read(t.Context(), native.ReadRequest{StatRequest: native.StatRequest{Path: path}})
	if err != nil || len(result.Data.Bytes) != block {
		t.Fatalf("read %d bytes: %v", len(result.Data.Bytes), err)
	}
	service.streamSlots.Release(minStreamSlots)
	c.expectRead(path, object.Range{}, 1)
	c.expectRequests("the first block, then the rest of the run", 2, 0)
}

func TestCancelledRequestDoesNotFailTheSharedFetch(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 1000)
	c.setVersion(path, version)
	held := c.holdResponse("GetObject")
	ctx, cancel := context.WithCancel(t.Context())
	waitForCancelled := storetest.Start(func() (object.Info, error) { info, _, err := c.read(ctx, path, object.Range{}); return info, err })
	held.Wait(1)
	cancel()
	if _, err := waitForCancelled(); !errors.Is(err, context.Canceled) {
		t.Errorf("error of the cancelled read = %v", err)
	}
	held.Remove()
	c.expectRead(path, object.Range{}, 1)
	c.expectRequests("one fetch", 1, 0)
}

func TestReadDoesNotFailWithAnEarlierFetch(t *testing.T) {
	for _, selected := range []object.Range{{}, {IsSet: true, Offset: block, Length: 1}} {
		c := startCluster(t, 1)
		path, version := c.put("object", 1, 2*block)
		c.setVersion(path, version)
		service, key := c.getBlockOwner(path, 0), newBlockKey(path, version, 0)
		if selected.IsSet { // The read needs no byte of block 0, so a probe gets its attributes.
			key = flightKey{path: path, version: version, blockIndex: attributesIndex, needsData: true}
		}
		earlier := addFailingFlight(service, key)
		c.expectRead(path, selected, 1)
		<-earlier.removed
	}
}

// addFailingFlight adds a flight that fails once a request waits for it.
func addFailingFlight(service *Service, key flightKey) *flight {
	f := service.addFlightLocked(key)
	f.err = object.ErrUnavailable
	go func() {
		select {
		case f.done <- struct{}{}:
		case f.removed <- struct{}{}:
		}
		service.removeFlight(f)
		close(f.done)
	}()
	return f
}

func TestPreloadDoesNotFailWithAnEarlierFetch(t *testing.T) {
	for _, blockIndex := range []int64{0, 1} {
		c := startCluster(t, 1)
		path, version := c.put("object", 1, 2*block)
		service, run := c.getBlockOwner(path, 0), &Run{Path: path, Version: version}
		addFailingFlight(service, newBlockKey(path, version, blockIndex))
		if err := errors.Join(service.LoadRun(t.Context(), run), service.CheckRun(t.Context(), run)); err != nil {
			t.Errorf("with an earlier fetch of block %d, the preload returned %v, expected a cached run", blockIndex, err)
		}
	}
}

func TestColdReadKeepsTheRequestHandleOfItsLookup(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, 100)
	handle := new(store.RequestHandle)
	_, err := c.getBlockOwner(path, 0).Observe(t.Context(), handle, path, &readOptions{NeedsData: true})
	if actual := c.lastGetRequestHandle.Load(); err != nil || actual != handle {
		t.Errorf("the GET had handle %p and returned %v, expected %p", actual, err, handle)
	}
}

func TestCutBodyIsAnErrorAndIsNotCached(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, 3*block)
	cut := c.Inject(emulator.Fault{Kind: emulator.FaultCutBody, Limit: 1000})
	if _, _, err := c.read(t.Context(), path, object.Range{}); err == nil {
		t.Error("a read succeeded although every body is cut")
	}
	cut.Remove()
	c.expectRead(path, object.Range{}, 1)
}

func TestBusyBlockSurvivesItsBlockOwner(t *testing.T) {
	c := startCluster(t, 3)
	path, version := c.put("object", 1, 4096)
	c.expectRead(path, object.Range{}, 1)
	c.expectRequests("cold read", 1, 0)
	blockOwner, isHot := c.getBlockOwner(path, 0), false
	storetest.WaitUntil(t, "the block is hot and copied", func() bool {
		for range 5000 {
			data, _ := blockOwner.TryReadBlock(native.BlockRequest{Path: path, Version: version, Length: 1})
			isHot = isHot || data.IsHot
			data.Release()
		}
		return isHot && blockOwner.GetStats().SentBlockCount > 0
	})
	current := c.ring.Load()
	index := current.GetOwnerIndex(path.Hash())
	c.ring.Store(ring.New(ring.Document{Members: slices.Delete(slices.Clone(current.Members), index, index+1)}))
	c.expectRead(path, object.Range{}, 1)
	c.expectRequests("read on the next owner, which has no attributes", 0, 1)
}

func TestOneSequentialReaderMakesNoBlockBusy(t *testing.T) {
	var h load
	for _, period := range []uint8{10, 10, 10, 11, 11, 30, 30, 60} {
		h = h.addSample(7, 17, period)
		if h.isHot || h.activePeriodCount >= busyPeriodCount {
			t.Errorf("period %d: load = %+v", period, h)
		}
	}
}

func TestInvalidBlockArgumentsAreRejected(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, block+10)
	service := c.getBlockOwner(path, 0)
	for _, bounds := range [][2]int64{{-1, 1}, {0, -1}, {block - 1, 2}, {block, 11}, {block + 10, 0}, {1, math.MaxInt64}} {
		if _, err := service.ReadBlock(t.Context(), native.BlockRequest{Path: path, Version: version, Offset: bounds[0], Length: bounds[1]}); !errors.Is(err, object.ErrInvalidArgument) {
			t.Errorf("offset %d and length %d: error = %v", bounds[0], bounds[1], err)
		}
	}
	short := BlockCopy{Info: object.Info{Fingerprint: version}, Data: make([]byte, 10)}
	short.Path = path
	if !errors.Is(service.AcceptBlock(short), object.ErrInvalidArgument) {
		t.Error("a copy with the wrong length was accepted")
	}
}
