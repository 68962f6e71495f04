package writethrough

import (
	"testing"
	"testing/iotest"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
)

func newLendingFixture(t *testing.T) (*fixture, *blockcache.Cache) {
	f := newFixture(t, emulatortest.Start(t))
	cache := must.Get(blockcache.Open(blockcache.Config{MemoryLimit: 64 << 20}))
	t.Cleanup(cache.Close)
	f.config.Cache = writecache.New(writecache.Config{
		Cache: cache, Workers: ringlessWorkers{}, Address: "self", Directory: t.TempDir(), StagingLimit: 64 << 20,
	})
	t.Cleanup(f.config.Cache.Close)
	return f, cache
}

func TestLoanBudgetCountsWholeExtents(t *testing.T) {
	const budget, size = 5 << 20, 1<<20 + 1
	f, cache := newLendingFixture(t)
	f.loanMemory = semaphore.NewWeighted(budget)
	idleBytes := cache.GetStats().Memory.UsedBytes
	for loan := f.borrowSpoolMemory(size); loan != nil; loan = f.borrowSpoolMemory(size) {
		t.Cleanup(loan.Release)
	}
	if loanedBytes := cache.GetStats().Memory.UsedBytes - idleBytes; loanedBytes > budget || loanedBytes < budget/2 {
		t.Errorf("the uploads borrowed %d bytes, expected most of their budget of %d and no more", loanedBytes, budget)
	}
}

func TestBodyIsResentFromItsLoan(t *testing.T) {
	f, cache := newLendingFixture(t)
	data := streamedData[:2<<20-1]
	idleBytes, attemptCount := cache.GetStats().Memory.UsedBytes, 0
	f.config.Store = observingStore{resendingStore{f.config.Store}, func() {
		if attemptCount++; cache.GetStats().Memory.UsedBytes-idleBytes < int64(len(data)) {
			t.Errorf("attempt %d has no loan", attemptCount)
		}
	}, func(error) {}}
	_ = f.putDirectly("old")
	body := newBody(data)
	body.Reader = iotest.HalfReader(body.Reader)
	if _, err := f.Put(t.Context(), testPath, body, object.PutOptions{Confirmer: object.LocalCaller}); err != nil || f.readStored() != string(data) {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
	if attemptCount != 2 || !f.loanMemory.TryAcquire(loanBudgetFactor*f.config.SpoolMemoryLimit) {
		t.Errorf("%d attempts were made, expected 2, or the budget of loans was not released", attemptCount)
	}
}
