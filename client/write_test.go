package client

import (
	"errors"
	"testing"
	"time"
)

func TestStepIsNotRepeatedAfterTheRetryTimeout(t *testing.T) {
	const retryTimeout = time.Millisecond
	attemptCount := 0
	err := retryIdempotent(t.Context(), retryTimeout, func() error {
		attemptCount++
		time.Sleep(2 * retryTimeout)
		return ErrUnavailable
	})
	if attemptCount != 1 || !errors.Is(err, ErrUnavailable) {
		t.Errorf("the step ran %d times and returned %v, expected once and ErrUnavailable", attemptCount, err)
	}
}
