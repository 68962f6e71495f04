package datapath

import (
	"context"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// receiveBlocks completes flights in order from body. On an error it returns those that remain.
func (s *Service) receiveBlocks(
	ctx context.Context, body io.Reader, flights []*flight, from *response, admission blockcache.Admission, isHandover bool,
) ([]*flight, error) {
	for i, f := range flights {
		if err := s.receiveBlock(ctx, body, f, from, admission, isHandover); err != nil {
			return flights[i:], err
		}
		flights[i] = nil // lets the garbage collector free each block before the rest of the run has arrived
	}
	return nil, nil
}

func (s *Service) receiveBlock(
	ctx context.Context, body io.Reader, f *flight, from *response, admission blockcache.Admission, isHandover bool,
) error {
	length := getBlockLength(from.info.Size, f.key.blockIndex)
	if err := s.fetchMemory.Acquire(ctx, length); err != nil {
		return err
	}
	defer s.fetchMemory.Release(length)
	block := s.newBlock(from, blockcache.Key{Path: f.key.path, Index: f.key.blockIndex}, nil)
	var err error
	if isHandover || f.keepsData {
		block.Data = make([]byte, length)
		_, err = io.ReadFull(body, block.Data)
	} else {
		f.buffer = s.cache.NewBuffer(block, int(length))
		err = f.buffer.Fill(body)
	}
	if err != nil {
		return err
	}
	defer s.removeFlight(f)
	s.counters.fetchedBytes.Add(length)
	f.data, f.response = block.Data, from
	if block.Index > 0 && admission == blockcache.AdmitByPolicy && !isHandover {
		s.speculation.recordUnread(hashBlockVersion(block.Path, from.info.Fingerprint, block.Index))
	}
	onReadable := func() { close(f.done) }
	switch {
	case isHandover && s.handOver(ctx, block):
		onReadable()
	case f.buffer == nil:
		s.putBlock(block, admission, onReadable)
	default:
		s.putBuffer(f, admission)
	}
	return nil
}

// putBuffer caches the buffer of f, and completes f.
func (s *Service) putBuffer(f *flight, admission blockcache.Admission) {
	f.referenceCount.Add(1)
	s.runDiskWrite(func() {
		defer f.Release()
		f.buffer.Put(admission, func() { close(f.done) })
	})
}

// putBlock is Cache.Put under runDiskWrite. block must stay unchanged.
func (s *Service) putBlock(block *blockcache.Block, admission blockcache.Admission, onReadable func()) {
	s.runDiskWrite(func() { s.cache.Put(block, admission, onReadable) })
}

// runDiskWrite bounds the wait for write, so that a write which hangs does not keep the next blocks from their readers.
func (s *Service) runDiskWrite(write func()) {
	isDone := make(chan struct{})
	task := func(context.Context) {
		defer close(isDone)
		write()
	}
	if s.startTask(task) != nil { // after Close
		task(s.ctx)
	}
	select {
	case <-isDone:
	case <-time.After(diskWriteTimeout):
	}
}
