package fuse

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A query reads a few ranges of a columnar file, and the kernel would read megabytes ahead of each. FUSE has no read-ahead per
// file, so such a file bypasses the page cache. That hurts a reader of whole files, in small calls or through a mapping, so one of
// those gives the next opens in its directory the page cache. See journal/column-reads.md.

const (
	// cachedOpenCount opens use the page cache before the next one samples the directory's readers again.
	cachedOpenCount = 64
	// A reader makes small calls if it has sent minSmallReadCount or more READs, of under maxSmallReadSize on average.
	minSmallReadCount, maxSmallReadSize = 64, 32 << 10
)

// columnPolicy has the remaining opens with the page cache of each directory. Directories whose hashes collide share them.
type columnPolicy [1024]atomic.Int32

func (p *columnPolicy) getRemainingCount(file object.Path) *atomic.Int32 {
	return &p[getParent(file).Hash()%uint64(len(p))]
}

// selectsDirectReads counts an open of file.
func (p *columnPolicy) selectsDirectReads(file object.Path, size int64) bool {
	if !native.HasPages(file, size) {
		return false
	}
	remainingCount := p.getRemainingCount(file)
	return remainingCount.Load() <= 0 || remainingCount.Add(-1) < 0
}

// preferPageCache follows a read of file that would have been better without its direct reads.
func (p *columnPolicy) preferPageCache(file object.Path) {
	p.getRemainingCount(file).Store(cachedOpenCount)
}

// directReadTotals are those of one open.
type directReadTotals struct{ readCount, byteCount int64 }

// add reports whether the open makes small calls, or reads most of a file of fileSize bytes.
func (t *directReadTotals) add(length, fileSize int64) (suitsPageCache bool) {
	t.readCount, t.byteCount = t.readCount+1, t.byteCount+length
	hasSmallReads := t.readCount >= minSmallReadCount && t.byteCount < t.readCount*maxSmallReadSize
	return hasSmallReads || 4*t.byteCount > 3*fileSize
}
