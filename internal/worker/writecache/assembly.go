package writecache

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// readTimeout limits the wait for one block. The first timeout or unreachable worker ends its assembly, so that
	// readers turn to the store.
	readTimeout = 3 * time.Second
	// maxBackgroundBytes is as much as one disk writes at a time.
	maxBackgroundBytes = 8 * native.BlockSize
	maxAssemblyCount   = 1024
)

// assembly caches the blocks of one layout that this worker owns.
type assembly struct {
	layout
	// ends has the offset after each extent.
	ends []int64
	// ctx ends when no block is left, or when a later layout of the path arrives.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// pending has the blocks that are not yet readable. The channel is nil until a block is started, and closes when it leaves.
	pending map[int64]chan struct{}
}

// readRequest names bytes of a staged body, or of one block of Source.
type readRequest struct {
	StagingID      stagingID
	Source         *writeRecord
	Offset, Length int64
}

var assembleMethod = method[layout, struct{}]{"assemble-written-blocks", (*Service).serveLayout}

// getReadMethod is a function, because the handler can itself make this call.
func getReadMethod() method[readRequest, []byte] {
	return method[readRequest, []byte]{"read-written-bytes", (*Service).serveRead}
}

func (s *Service) serveLayout(_ context.Context, received layout) (_ struct{}, _ error) {
	written := &received.Write
	if written.Zone != "" {
		s.hasZoneLayout.Store(true)
	}
	a := &assembly{layout: received, pending: map[int64]chan struct{}{}}
	var end int64
	for _, next := range received.Extents {
		end += next.Length
		a.ends = append(a.ends, end)
	}
	for first := int64(0); first*native.BlockSize < end; first += native.BlocksPerRun {
		if s.findOwnerAddress(written.Zone, native.HashBlock(written.Path, first)) == s.config.Address {
			for index := first; index < first+native.BlocksPerRun && index*native.BlockSize < end; index++ {
				a.pending[index] = nil
			}
		}
	}
	indexes := slices.Sorted(maps.Keys(a.pending))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(indexes) == 0 || len(s.assemblies) >= maxAssemblyCount || s.ctx.Err() != nil {
		return struct{}{}, nil
	}
	if earlier := s.assemblies[written.Path]; earlier != nil {
		earlier.cancel()
	}
	a.ctx, a.cancel = context.WithCancel(s.ctx)
	s.assemblies[written.Path] = a
	s.assemblyCount.Store(int32(len(s.assemblies)))
	s.background.Go(func() { s.runAssembly(a, indexes) })
	return struct{}{}, nil
}

func (s *Service) runAssembly(a *assembly, indexes []int64) {
	var started []chan struct{}
	for _, index := range indexes {
		if s.assemblyMemory.Acquire(a.ctx, native.BlockSize) != nil {
			break
		}
		done := s.startBlock(a, index, blockcache.AdmitIfUnused, func() { s.assemblyMemory.Release(native.BlockSize) })
		if done != nil {
			started = append(started, done)
		}
	}
	for _, done := range started {
		select {
		case <-done:
		case <-a.ctx.Done():
		}
	}
	a.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.assemblies[a.Write.Path] == a {
		delete(s.assemblies, a.Write.Path)
		s.assemblyCount.Store(int32(len(s.assemblies)))
	}
}

// startBlock returns a channel that closes once the block is readable or has failed, or nil if it is not pending. It calls
// onEnd when it no longer uses memory.
func (s *Service) startBlock(a *assembly, index int64, admission blockcache.Admission, onEnd func()) chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	done, isPending := a.pending[index]
	if !isPending || done != nil {
		onEnd()
		return done
	}
	done = make(chan struct{})
	finish := sync.OnceFunc(func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.pending, index)
		close(done)
	})
	finishTask := s.blockTasks.add(a.Write.Path)
	if !s.startTask(func() {
		defer finishTask()
		defer onEnd()
		defer finish()
		s.assembleBlock(a, index, admission, finish)
	}) {
		finishTask()
		onEnd()
		return nil
	}
	a.pending[index] = done
	return done
}

// assembleBlock calls onReadable if the memory tier has taken the block.
func (s *Service) assembleBlock(a *assembly, index int64, admission blockcache.Admission, onReadable func()) {
	offset, length := native.GetBlockExtent(a.Write.Version.Size, index)
	block := &blockcache.Block{Key: blockcache.Key{Path: a.Write.Path, Index: index}, Info: object.Info{Fingerprint: a.Write.Version}}
	buffer := s.config.Cache.NewBuffer(block, int(length))
	defer buffer.Release()
	ctx, cancel := context.WithTimeout(a.ctx, readTimeout)
	defer cancel()
	err := s.readLayout(ctx, a, block.Data, offset)
	if ctx.Err() != nil || errors.Is(err, rpc.ErrDisconnected) {
		a.cancel()
	} else if err == nil {
		buffer.Put(admission, func() {
			if cached, _ := s.config.Cache.PeekInMemory(block.Key); hasSameContent(cached, a.Write.Version) {
				onReadable()
			}
		})
	}
}

// readLayout fills destination with the bytes of the object at offset.
func (s *Service) readLayout(ctx context.Context, a *assembly, destination []byte, offset int64) error {
	for len(destination) > 0 {
		position := sort.Search(len(a.ends), func(index int) bool { return a.ends[index] > offset })
		from, remaining := &a.Extents[position], a.ends[position]-offset
		request := readRequest{from.StagingID, from.Source, from.SourceOffset + from.Length - remaining, min(remaining, int64(len(destination)))}
		address := from.Address
		if from.Source != nil {
			request.Length = min(request.Length, native.BlockSize-request.Offset%native.BlockSize)
			address = s.findOwnerAddress(from.Source.Zone, native.HashBlock(from.Source.Path, request.Offset/native.BlockSize))
		}
		if err := s.readFrom(ctx, address, request, destination[:request.Length]); err != nil {
			return err
		}
		destination, offset = destination[request.Length:], offset+request.Length
	}
	return nil
}

func (s *Service) readFrom(ctx context.Context, address string, request readRequest, destination []byte) error {
	if address == s.config.Address {
		return s.readLocally(ctx, request, destination)
	}
	data, err := getReadMethod().call(ctx, s, address, request)
	if err == nil && copy(destination, data) != len(destination) {
		return errNotAvailable
	}
	return err
}

func (s *Service) serveRead(ctx context.Context, request readRequest) ([]byte, error) {
	if request.Offset < 0 || request.Length < 0 || request.Length > native.BlockSize {
		return nil, object.ErrInvalidArgument.Withf("offset %d or length %d is out of range", request.Offset, request.Length)
	}
	data := make([]byte, request.Length)
	return data, s.readLocally(ctx, request, data)
}

func (s *Service) readLocally(ctx context.Context, request readRequest, destination []byte) error {
	if request.Source == nil {
		return s.staging.read(request.StagingID, destination, request.Offset)
	}
	key, version := blockcache.Key{Path: request.Source.Path, Index: request.Offset / native.BlockSize}, request.Source.Version
	s.waitForBlock(ctx, key, version, blockcache.AdmitIfUnused)
	if !s.config.Cache.CopyRange(key, version, destination, int(request.Offset%native.BlockSize)) {
		return errNotAvailable
	}
	return nil
}

// findAssembly returns nil unless version is being assembled.
func (s *Service) findAssembly(path object.Path, version object.Fingerprint) *assembly {
	if s.assemblyCount.Load() == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.assemblies[path]; a != nil && a.ctx.Err() == nil && hasSameContent(a.Write.Version, version) {
		return a
	}
	return nil
}

// IsPending reports whether this worker is about to cache a written block.
func (s *Service) IsPending(key blockcache.Key, version object.Fingerprint) (isPending bool) {
	if a := s.findAssembly(key.Path, version); a != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		_, isPending = a.pending[key.Index]
	}
	return isPending
}

// WaitForBlock assembles a pending block at once, for a reader. The block can still be missing afterwards.
func (s *Service) WaitForBlock(ctx context.Context, key blockcache.Key, version object.Fingerprint) {
	s.waitForBlock(ctx, key, version, blockcache.AdmitByPolicy)
}

func (s *Service) waitForBlock(ctx context.Context, key blockcache.Key, version object.Fingerprint, admission blockcache.Admission) {
	a := s.findAssembly(key.Path, version)
	if a == nil {
		return
	}
	if done := s.startBlock(a, key.Index, admission, func() {}); done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		case <-a.ctx.Done():
		case <-time.After(readTimeout): // A disk hangs.
			a.cancel()
		}
	}
}

// HasZoneLayout reports whether written blocks of this worker can be in another zone.
func (s *Service) HasZoneLayout() bool { return s.hasZoneLayout.Load() }
