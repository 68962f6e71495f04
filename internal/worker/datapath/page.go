package datapath

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// footerSize is the least that a read of a file's last bytes fetches. Those hold only the length of the footer.
	footerSize = 64 << 10
	// maxSparseSize is the most bytes of one block that are fetched as pages.
	maxSparseSize = native.BlockSize / 8 * 7
	// A page takes as many flights as a block. Above maxPagedFlights, a read fetches its whole block, and a prefetch nothing.
	maxPagedFlights = maxFlightCount / 2
)

var errNeedsWholeBlock = errors.New("datapath: the block is fetched whole")

// isColumnRange reports whether a lookup is for a range whose pages are unknown until the size is.
func isColumnRange(path object.Path, selected object.Range) bool {
	return selected.IsSet && (selected.IsSuffix || selected.Offset > 0) && native.IsColumnar(path)
}

func getPageIndex(offset int64) int64 { return native.FirstPageIndex + offset/native.PageSize }

// selectPages returns the pages [first, end) that the caller reads in the block of request, or false if the whole block is fetched.
func (s *Service) selectPages(request *native.BlockRequest) (first, end int64, ok bool) {
	size, blockIndex := request.Version.Size, request.Offset/native.BlockSize
	if !native.HasPages(request.Path, size) {
		return 0, 0, false
	}
	blockOffset, blockLength := native.GetBlockExtent(size, blockIndex)
	start, stop := getReadExtent(request)
	if stop == size {
		start = min(start, size-footerSize)
	}
	first, end = getPageIndex(max(start, blockOffset)), getPageIndex(min(stop, blockOffset+blockLength)-1)+1
	isWhole := (end-first)*native.PageSize > min(maxSparseSize, blockLength-1)
	// Another worker is asked only for a hot block, and copies all of it.
	return first, end, !isWhole && (request.IsForwarded || s.getRemoteOwnerIn(request.Path, blockIndex, request.IsZoneLocal) == nil)
}

// getReadExtent returns the bytes [start, end) that the caller of request reads.
func getReadExtent(request *native.BlockRequest) (start, end int64) {
	end = request.Offset + request.Length
	end = max(end+min(max(request.ReadAhead, 0), request.Version.Size-end), request.Offset+1)
	return request.Offset - min(max(request.ReadBehind, 0), request.Offset), end
}

// trimToWholeBlocks keeps the fetch of a block from including a neighbor that selectPages would not fetch whole.
func trimToWholeBlocks(request *native.BlockRequest) {
	start, end := getReadExtent(request)
	const slack = native.BlockSize - maxSparseSize
	request.ReadBehind = max(request.Offset-countBlocks(start-slack)*native.BlockSize, 0)
	if end < request.Version.Size {
		request.ReadAhead = max((end+slack)/native.BlockSize*native.BlockSize-request.Offset-max(request.Length, 1), 0)
	}
}

// readPages serves request from the pages [first, end), and fetches those that are missing.
func (s *Service) readPages(ctx context.Context, request *native.BlockRequest, first, end int64, arrivedAt clock.Time) (native.Buffer, error) {
	if data, ok := s.assemblePages(request, nil); ok {
		return data, nil
	}
	if request.IsCachedOnly {
		return native.Buffer{}, native.ErrBlockNotCached
	}
	flights, err := s.joinPageFlights(ctx, request, first, end)
	if err != nil {
		return native.Buffer{}, err
	}
	for index := getPageIndex(request.Offset); index <= getPageIndex(request.Offset+request.Length-1); index++ {
		if f := flights[index]; f != nil {
			if err := f.wait(ctx, arrivedAt); err != nil {
				return native.Buffer{}, err
			}
		}
	}
	if data, ok := s.assemblePages(request, flights); ok {
		return data, nil
	}
	return native.Buffer{}, errRetryLookup
}

func (s *Service) prefetchPages(ctx context.Context, request *native.BlockRequest, first, end int64) {
	if !s.speculation.isPaused(s.cache.FindQuotaIndex(request.Path)) && !s.isCached(request.Path, request.Version, request.Offset/native.BlockSize) {
		_, _ = s.joinPageFlights(ctx, request, first, end) // The read reports any failure.
	}
}

// assemblePages copies the bytes of request from completed flights and from the cache. It returns false if a page is in neither.
func (s *Service) assemblePages(request *native.BlockRequest, flights map[int64]*flight) (native.Buffer, bool) {
	buffer, slowest := rpc.NewBuffer(int(request.Length)), sourceMemory
	for position := int64(0); position < request.Length; {
		key, offset := blockcache.Key{Path: request.Path, Index: getPageIndex(request.Offset + position)}, (request.Offset+position)%native.PageSize
		length := min(native.PageSize-offset, request.Length-position)
		if f := flights[key.Index]; f != nil {
			copy(buffer.Bytes[position:], f.data[offset:])
			slowest = sourceStore
		} else if hit, from, ok := s.findBlock(key, request.Version, offset, length); ok {
			copy(buffer.Bytes[position:], hit.Data)
			hit.Owner.Release()
			slowest = max(slowest, from)
		} else {
			buffer.Release()
			return native.Buffer{}, false
		}
		position += length
	}
	data := s.serveHit(blockcache.Hit{Data: buffer.Bytes, Owner: buffer}, slowest, request.Path, request.Version, request.Offset/native.BlockSize)
	data.WasFetched = slowest == sourceStore
	return data, true
}

// joinPageFlights returns, by index, a flight for each of the pages [first, end) that is not cached. Consecutive new ones share
// a store request. It returns errRetryLookup once the whole block has arrived by other means.
func (s *Service) joinPageFlights(ctx context.Context, request *native.BlockRequest, first, end int64) (map[int64]*flight, error) {
	path, version, blockIndex := request.Path.Clone(), request.Version, request.Offset/native.BlockSize
	if s.hasTransferSource(path, blockIndex) {
		indexes := []int64{blockIndex}
		for index := first; index < end; index++ {
			indexes = append(indexes, index)
		}
		s.cluster.PullBlocks(ctx, path, indexes)
		if s.isCached(path, version, blockIndex) {
			return nil, errRetryLookup
		}
	}
	var missing []int64
	for index := first; index < end; index++ {
		if !s.isCached(path, version, index) {
			missing = append(missing, index)
		}
	}
	if len(missing) > 0 && request.IsZoneLocal {
		if _, count := s.findZoneSource(ctx, request, blockIndex, 1); count > 0 {
			return nil, errNeedsWholeBlock
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil, errClosed
	}
	if len(s.flights) >= maxPagedFlights {
		return nil, errNeedsWholeBlock
	}
	flights := make(map[int64]*flight, len(missing))
	var parts [][]*flight
	for _, index := range missing {
		key := newBlockKey(path, version, index)
		if flights[index] = s.flights[key]; flights[index] != nil {
			continue
		}
		f, last := s.addFlightLocked(key), len(parts)-1
		flights[index] = f
		if last >= 0 && parts[last][len(parts[last])-1].key.blockIndex == index-1 {
			f.fetch, parts[last] = parts[last][0].fetch, append(parts[last], f)
		} else {
			f.fetch, parts = newFetch(request.Caller, request.Length == 0), append(parts, []*flight{f})
		}
	}
	for _, part := range parts {
		_ = s.startTaskLocked(func(ctx context.Context) { s.fetchPages(ctx, path, version, part) }) // It fails only after Close.
	}
	return flights, nil
}

// fetchPages completes flights, which are consecutive, with one store request.
func (s *Service) fetchPages(ctx context.Context, path object.Path, version object.Fingerprint, flights []*flight) {
	// Another fetch can have ended between the lookup in the cache and the claim.
	if !slices.ContainsFunc(flights, func(f *flight) bool { return !s.isCached(path, version, f.key.blockIndex) }) {
		s.failFlights(ctx, flights, errRetryLookup)
		return
	}
	body, from, err := s.openBlocks(ctx, flights[0].fetch.handle, path, version, flights)
	if err == nil {
		defer body.Close()
		err = s.fetchMemory.Acquire(ctx, int64(len(flights))*native.PageSize)
	}
	if err != nil {
		s.failFlights(ctx, flights, err)
		return
	}
	defer s.fetchMemory.Release(int64(len(flights)) * native.PageSize)
	for _, f := range flights {
		f.data = make([]byte, getBlockLength(version.Size, f.key.blockIndex))
		if _, err := io.ReadFull(body, f.data); err != nil {
			s.failFlights(ctx, flights, err)
			return
		}
		s.counters.fetchedBytes.Add(int64(len(f.data)))
	}
	// The readers do not wait for the tiers. The writes are concurrent, so that a slow disk holds fetchMemory no longer than for
	// one block. See journal/bugs/page-writes-hold-fetch-memory.md.
	var writes sync.WaitGroup
	for _, f := range flights {
		close(f.done)
		writes.Go(func() {
			s.putBlock(s.newBlock(from, blockcache.Key{Path: path, Index: f.key.blockIndex}, f.data), blockcache.AdmitByPolicy, nil)
			s.removeFlight(f)
		})
	}
	writes.Wait()
}
