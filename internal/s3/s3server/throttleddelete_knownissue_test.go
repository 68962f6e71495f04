package s3server

import (
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The store client returns ErrThrottled after about 6 s of retries, so each call stands for that wait.
func TestKnownIssueThrottledKeysOfABatchWaitInTurn(t *testing.T) {
	var callCount atomic.Int64
	_ = runForEachKey(make([]error, 1000), func(int) error {
		callCount.Add(1)
		return object.ErrThrottled
	})
	knownissue.Check(t, callCount.Load() <= deleteConcurrency, "DeleteObjects waits only once for a store that throttles every request")
}
