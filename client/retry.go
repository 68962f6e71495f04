package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	// minAttemptCount is that of boto3's default retries.
	minAttemptCount                = 5
	firstRetryDelay, maxRetryDelay = 50 * time.Millisecond, 2 * time.Second
)

// retryIdempotent repeats a step of an upload that has no visible effect, even if its outcome is unknown, until timeout. A
// step that is slower than that still gets minAttemptCount attempts, except after ErrUnavailable: the router has then
// repeated the request for that long already.
func retryIdempotent(ctx context.Context, timeout time.Duration, step func() error) error {
	return retryStep(ctx, timeout, step, func(err error, hasTimeLeft, hasAttemptsLeft bool) bool {
		if errors.Is(err, ErrInternal) || errors.Is(err, ErrThrottled) {
			return hasTimeLeft || hasAttemptsLeft
		}
		return errors.Is(err, ErrUnavailable) && hasTimeLeft
	})
}

// retryUnapplied repeats a visible write after ErrUnavailable, which proves that it was not applied, as when the store found a
// worker's credentials expired. It leaves out ErrThrottled: the worker has already repeated the write, or is overloaded.
func retryUnapplied(ctx context.Context, timeout time.Duration, step func() error) error {
	return retryStep(ctx, timeout, step, func(err error, hasTimeLeft, hasAttemptsLeft bool) bool {
		return errors.Is(err, ErrUnavailable) && hasTimeLeft && hasAttemptsLeft
	})
}

func retryStep(
	ctx context.Context, timeout time.Duration, step func() error, canRetry func(err error, hasTimeLeft, hasAttemptsLeft bool) bool,
) error {
	deadline := time.Now().Add(timeout)
	for attemptCount, delay := 1, firstRetryDelay; ; attemptCount, delay = attemptCount+1, min(2*delay, maxRetryDelay) {
		err := step()
		if !canRetry(err, time.Now().Before(deadline), attemptCount < minAttemptCount) || clock.Sleep(ctx, delay+rand.N(delay)) != nil {
			return err
		}
	}
}
