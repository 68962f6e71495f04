package writecache

import (
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Most uploads end within seconds, so their bodies wait in free memory of the block cache, and reach the disk only as blocks.
// See journal/write-behind.md.

// loanRetention is how long a body keeps that memory, which reads may need, before it moves to a file.
const loanRetention = 15 * time.Second

// Borrow returns memory for a body of size bytes that is to be staged, or nil.
func (s *Service) Borrow(size int64) *blockcache.Loan {
	if s == nil || size <= maxUncachedSize || size > s.config.StagingLimit {
		return nil
	}
	return s.config.Cache.Borrow(size)
}

// moveToLoan reports whether the Content of body is a Loan afterwards.
func (s *staging) moveToLoan(body *Body) bool {
	if _, isLoan := body.Content.(*blockcache.Loan); isLoan {
		return true
	}
	source, isInMemory := body.Content.(io.WriterTo)
	if !isInMemory || !body.IsInMemory || body.Size <= maxUncachedSize {
		return false
	}
	loan := s.cache.Borrow(body.Size)
	if loan == nil {
		return false
	}
	_, err := source.WriteTo(loan)
	body.Release()
	*body = Body{Content: loan, Size: body.Size, IsInMemory: true, Release: loan.Release}
	if err != nil {
		body.Size = 0 // The caller does not keep an empty body.
	}
	return true
}

// keepLoan moves staged to a file after remaining, or sooner if the cache needs its memory.
func (s *staging) keepLoan(staged *stagedBody, remaining time.Duration) {
	time.AfterFunc(memoryRetention, func() {
		if remaining -= memoryRetention; remaining <= 0 || s.cache.NeedsLoansBack() {
			s.keepInFile(staged)
		} else {
			s.keepLoan(staged, remaining)
		}
	})
}
