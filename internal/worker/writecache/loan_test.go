package writecache

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestPartWaitsInLoanUntilItExpiresOrTheCacheShrinks(t *testing.T) {
	for limit, expectedDuration := range map[int64]time.Duration{32 << 20: loanRetention, 1 << 20: memoryRetention} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			id := f.staging.add(t.Context(), object.Path("bucket/file"), f.newBody(1, 2), 1)
			staged := f.staging.byID[id]
			f.config.Cache.SetMemoryLimit(limit)
			for _, isLoanExpected := range []bool{true, false} {
				time.Sleep(expectedDuration - time.Millisecond)
				synctest.Wait()
				staged.mutex.RLock()
				_, isLoan := staged.body.Content.(*blockcache.Loan)
				staged.mutex.RUnlock()
				if isLoan != isLoanExpected {
					t.Errorf("limit %d: isLoan = %t, expected %t", limit, isLoan, isLoanExpected)
				}
			}
			actual := make([]byte, 2*partSize)
			if err := f.staging.read(id, actual, 0); err != nil || !bytes.Equal(actual, newContent(1, 2)) {
				t.Errorf("the read returned other bytes, and error %v", err)
			}
		})
	}
}
