package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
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

var errTimeout = errors.New("the request made no progress within its timeout")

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

// attempt is one HTTP request, which is cancelled when its watchdog timer fires.
type attempt struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	watchdog  *time.Timer
	timeout   time.Duration
	startedAt clock.Time
	// isStreaming is set by a request whose response body outlives the call. The body then calls finish.
	isStreaming bool
	err         error
}

func (a *attempt) finish() {
	a.watchdog.Stop()
	a.cancel(nil)
}

// sendOnce waits for the rate limiter and calls send. The attempt is nil if send was not called.
func (c *Client) sendOnce(ctx context.Context, op operation, path object.Path, timeout time.Duration, isRetry bool, send func(*attempt) error) (*attempt, *object.Error) {
	var bucket *PrefixLimiter
	if !c.config.IsUnlimited {
		bucket = c.limiter.getPrefix(path.TopPrefix())
		if err := c.limiter.acquire(ctx, bucket, GetPriority(ctx), isRetry); err != nil {
			return nil, object.ToError(err)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, object.ToError(err)
	}
	current := &attempt{timeout: timeout, startedAt: clock.Now()}
	current.ctx, current.cancel = context.WithCancelCause(ctx)
	current.watchdog = time.AfterFunc(timeout, func() { current.cancel(errTimeout) })
	c.counters.requests[op].Add(1)
	growStack(int(op))
	current.err = send(current)
	current.watchdog.Stop()
	if !current.isStreaming {
		current.finish()
	}
	if current.err == nil {
		c.retryBudget.addTokens(retryBudgetPerAnswer)
		return current, nil
	}
	failure := convertError(current.err)
	c.credentials.discardIfExpired(current.err)
	switch {
	case c.regions.learnRegion(path.Bucket(), getResponse(current.err)):
		// Like a throttled request, it was not applied and its caller sends it again. The rate limit stays as it is.
		failure = object.ErrThrottled.Withf("bucket %q is in another region, to which the next request goes", path.Bucket())
	case c.signer.learnSkew(current.err):
		failure = object.ErrThrottled.Withf("the store's clock is %v ahead of the local clock, which the next request corrects", time.Duration(c.signer.offset.Load()).Round(time.Second))
	case failure.Is(object.ErrThrottled):
		c.counters.throttled.Add(1)
		if bucket != nil {
			bucket.RecordThrottle(GetPriority(ctx))
		}
	case !failure.Is(object.ErrInternal):
		c.retryBudget.addTokens(retryBudgetPerAnswer)
	case ctx.Err() == nil:
		c.counters.failed.Add(1)
		if current.hasTimedOut() {
			failure = object.ErrInternal.Withf("store: %s made no progress for %v", operationNames[op], timeout)
		}
	}
	return current, failure
}

func (a *attempt) hasTimedOut() bool { return errors.Is(context.Cause(a.ctx), errTimeout) }

func (a *attempt) hasFailedToConnect() bool {
	failure, ok := errors.AsType[*net.OpError](a.err)
	return ok && (failure.Op == "dial" || failure.Op == "proxyconnect") && !a.hasTimedOut()
}

// canRetry reports whether a read may continue after its failedCount-th failure. A timeout needs no budget: the
// doubling timeouts space its retries, and a short store pause would otherwise fail every read at once.
func (c *Client) canRetry(ctx context.Context, failed *attempt, failedCount int) bool {
	return !c.config.IsSingleAttempt && failedCount < maxFailedAttempts && ctx.Err() == nil && (failed.hasTimedOut() || c.retryBudget.addTokens(-1))
}

// sendRead sends an idempotent request until the store gives a definite answer, and returns the start of the last attempt.
func (c *Client) sendRead(ctx context.Context, op operation, path object.Path, send func(*attempt) error) (clock.Time, error) {
	timeout := c.config.ReadTimeout
	if c.config.IsSingleAttempt {
		timeout = maxServerSideDuration
	}
	reconnectUntil := clock.Now().Add(c.config.ReconnectPeriod)
	for failedCount, throttledCount, refusedCount := 0, 0, 0; ; {
		current, failure := c.sendOnce(ctx, op, path, timeout, failedCount+throttledCount+refusedCount > 0, send)
		switch {
		case current == nil:
			return 0, failure
		case failure == nil:
			return current.startedAt, nil
		case failure.Is(object.ErrThrottled):
			// The rate limiter paces these retries, so they need no budget.
			if throttledCount++; c.config.IsSingleAttempt || throttledCount == MaxThrottledAttempts {
				return 0, failure
			}
		case failure.Is(object.ErrInternal) && current.hasFailedToConnect() && clock.Now() < reconnectUntil:
			refusedCount++ // These retries do not reach the store, so they need no budget.
		case failure.Is(object.ErrInternal):
			failedCount++
			if !c.canRetry(ctx, current, failedCount) {
				if errors.Is(current.err, ErrInvalidResponse) {
					return 0, fmt.Errorf("%w: %w", object.ErrUnavailable, current.err)
				}
				return 0, object.ErrUnavailable.Withf("%s", failure.Message)
			}
			if current.hasTimedOut() {
				timeout *= 2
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
