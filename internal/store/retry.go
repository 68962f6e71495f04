package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// MaxThrottledAttempts is the number of 503 responses after which a read fails.
const MaxThrottledAttempts = 12

const (
	maxFailedAttempts = 4
	firstRetryDelay   = 25 * time.Millisecond
	maxRetryDelay     = time.Second

	retryBudgetCapacity  = 200
	retryBudgetPerSecond = 10
	retryBudgetPerAnswer = 0.5
)

// retryBudget bounds retries to a fraction of the answered requests, so that an outage does not multiply the load.
type retryBudget struct {
	mutex     sync.Mutex
	tokens    float64
	updatedAt time.Time
}

func newRetryBudget() *retryBudget {
	return &retryBudget{tokens: retryBudgetCapacity, updatedAt: time.Now()}
}

// addTokens reports whether the balance covers a negative count.
func (b *retryBudget) addTokens(count float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.tokens = min(b.tokens+now.Sub(b.updatedAt).Seconds()*retryBudgetPerSecond, retryBudgetCapacity)
	b.updatedAt = now
	if b.tokens+count < 0 {
		return false
	}
	b.tokens += count
	return true
}

// canRetry reports whether a read may continue after its failedCount-th failure. A timeout needs no budget: the
// doubling timeouts space its retries, and a short store pause would otherwise fail every read at once.
func (c *Client) canRetry(ctx context.Context, failed *attempt, failedCount int) bool {
	return !c.config.IsSingleAttempt && failedCount < maxFailedAttempts && ctx.Err() == nil &&
		(failed.hasTimedOut() || c.retryBudget.addTokens(-1))
}

func (c *Client) sendRead(ctx context.Context, op operation, path object.Path, send func(*attempt) error) (clock.Time, error) {
	return c.sendReadCall(ctx, c.newCall(op, op.getKind(), path), send)
}

// sendReadCall sends an idempotent request until the store gives a definite answer, and returns the start of the last attempt.
func (c *Client) sendReadCall(ctx context.Context, pending *call, send func(*attempt) error) (clock.Time, error) {
	timeout := c.config.ReadTimeout
	if c.config.IsSingleAttempt {
		timeout = maxServerSideDuration
	}
	reconnectUntil := clock.Now().Add(c.config.ReconnectPeriod)
	var firstFailedAt clock.Time
	for failedCount, throttledCount, refusedCount := 0, 0, 0; ; {
		current, failure := c.sendOnce(ctx, pending, timeout, send)
		switch {
		case current == nil:
			return 0, failure
		case failure == nil:
			return current.startedAt, nil
		case failure.Is(object.ErrThrottled):
			// The scheduler paces these retries, so their count is their only budget.
			throttledCount++
			if c.config.IsSingleAttempt || throttledCount == MaxThrottledAttempts {
				return 0, failure
			}
		case failure.Is(object.ErrInternal) && current.hasFailedToConnect() && clock.Now() < reconnectUntil:
			refusedCount++ // These retries do not reach the store, so they need no budget.
		case failure.Is(object.ErrInternal):
			failedCount++
			firstFailedAt = cmp.Or(firstFailedAt, clock.Now())
			// A proxy that closes every new connection is the same fault as refused dials. An answer on a new connection
			// shows that only some requests are dropped, so the usual limits apply.
			isOutage := current.hasLostConnection() && !c.counters.connectivity.hasDialedSince(firstFailedAt) &&
				clock.Now() < reconnectUntil
			if !isOutage && !c.canRetry(ctx, current, failedCount) {
				if errors.Is(current.err, ErrInvalidResponse) {
					return 0, describeInvalidResponse(pending.Path, current.err)
				}
				return 0, object.ErrUnavailable.Withf("%s", failure.Message)
			}
			if current.hasTimedOut() {
				timeout *= 2
			}
		case failure.Is(object.ErrUnavailable) && hasStatus(current.err, http.StatusBadRequest):
			// Such as ExpiredToken, after which the next attempt has new credentials.
			if failedCount++; !c.canRetry(ctx, current, failedCount) {
				return current.startedAt, failure
			}
		default:
			return current.startedAt, failure
		}
		if err := WaitBeforeRetry(ctx, 2*(failedCount+refusedCount)+throttledCount-1); err != nil {
			return 0, err
		}
		c.counters.retried.Add(1)
	}
}

func hasStatus(err error, status int) bool {
	response := getResponse(err)
	return response != nil && response.StatusCode == status
}

// GetMaxRetryDelay returns 25 ms, doubled exponent times and capped at 1 s.
func GetMaxRetryDelay(exponent int) time.Duration {
	return min(firstRetryDelay<<min(exponent, 10), maxRetryDelay)
}

// WaitBeforeRetry sleeps for a random delay from half of GetMaxRetryDelay(exponent) to all of it.
func WaitBeforeRetry(ctx context.Context, exponent int) error {
	limit := GetMaxRetryDelay(exponent)
	if err := clock.Sleep(ctx, limit/2+rand.N(limit/2)); err != nil {
		return object.ToError(err)
	}
	return nil
}
