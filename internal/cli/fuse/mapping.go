package fuse

import (
	"slices"
)

// byteRange is the bytes from start up to, but not including, end.
type byteRange struct{ start, end int64 }

// mappingState keeps the pages of a shared mapping coherent with write(2), which bypasses the page cache. The kernel
// drops the affected pages before it sends a WRITE, but a fault can load one again before the mount has applied it.
// The write-back of that page would undo the write.
type mappingState struct {
	// hasPages is set once the kernel has read a page of the file into its cache.
	hasPages bool
	// pendingWrites have been applied to the spool, while cached pages may still hold the previous bytes.
	pendingWrites []*byteRange
}

// protectPendingWritesLocked replaces those bytes of a write-back that pending writes have changed with the spool's.
func (s *sharedFile) protectPendingWritesLocked(data []byte, offset int64) error {
	for _, written := range s.mapping.pendingWrites {
		start, end := max(written.start, offset), min(written.end, offset+int64(len(data)), s.size.Load())
		if start < end {
			if _, err := s.spool.ReadAt(data[start-offset:end-offset], start); err != nil {
				return err
			}
		}
	}
	return nil
}

// invalidatePagesLocked makes the kernel drop its pages of a range that was just written. It unlocks the path meanwhile,
// because the kernel first writes back those that are dirty.
func (f *fileSystem) invalidatePagesLocked(s *sharedFile, written *byteRange) {
	if !s.mapping.hasPages {
		return
	}
	s.mapping.pendingWrites = append(s.mapping.pendingWrites, written)
	s.owner.unlock()
	// This fails only if the kernel no longer has the inode, and so no page of it.
	_ = f.server.InodeNotify(s.node.id, written.start, written.end-written.start)
	s.owner.mu.Lock()
	s.mapping.pendingWrites = slices.DeleteFunc(s.mapping.pendingWrites, func(other *byteRange) bool { return other == written })
}
