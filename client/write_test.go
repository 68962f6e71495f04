package client

import (
	"errors"
	"testing"
	"testing/synctest"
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

func TestPartIsRepeatedUntilTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoversAt := time.Now().Add(20 * time.Second)
		err := retryIdempotent(t.Context(), 30*time.Second, func() error {
			if time.Now().Before(recoversAt) {
				return ErrInternal
			}
			return nil
		})
		if err != nil {
			t.Errorf("the step returned %v, expected it to outlast 20 s of failures", err)
		}
	})
}

func TestPartsHoldAnObjectOfTheExpectedSize(t *testing.T) {
	for _, size := range []int64{maxGrowingUploadSize, maxGrowingUploadSize + 1, 50e12, maxPartCount * maxPartSize} {
		u, capacity := &upload{options: PutOptions{ExpectedSize: size}}, int64(0)
		for ; len(u.parts) < maxPartCount; u.parts = append(u.parts, nil) {
			capacity += min(int64(u.getNextPartSize()), maxPartSize)
		}
		if capacity < size {
			t.Errorf("%d parts hold %d bytes, expected at least %d", maxPartCount, capacity, size)
		}
	}
}
