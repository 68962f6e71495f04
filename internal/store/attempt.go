package store

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

var errTimeout = errors.New("the request made no progress within its timeout")

// systemHost is the scheduler.Host of real time.
type systemHost struct{}

func (systemHost) Now() clock.Time        { return clock.Now() }
func (systemHost) GetWallTime() time.Time { return time.Now() }

func (systemHost) AfterFunc(delay time.Duration, callback func()) { time.AfterFunc(delay, callback) }

// call is one store operation, across its attempts.
type call struct {
	scheduler.Request
	operation operation
	// keyID is the first Priority.AccessKeyID, which the scheduler's lock guards.
	keyID string
	// scheduler is nil in a Client without limits.
	scheduler  *scheduler.Scheduler
	admissions chan error
}

func (c *Client) newCall(op operation, kind scheduler.Kind, path object.Path) *call {
	created := &call{Request: scheduler.Request{Path: path, Kind: kind}, operation: op}
	if !c.config.IsUnlimited {
		created.scheduler, created.admissions = c.scheduler, make(chan error, 1)
		created.OnAdmit = func(err error) { created.admissions <- err }
		created.keyID = c.applyRequestHandle(&created.Request)
	}
	return created
}

// waitForAdmission returns nil once an attempt may be sent, which release must then end.
func (c *call) waitForAdmission(ctx context.Context) (err error) {
	if c.scheduler == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	c.scheduler.Submit(&c.Request)
	select {
	case err = <-c.admissions:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		c.scheduler.Cancel(&c.Request)
		c.release()
		return ctx.Err()
	}
	return err
}

func (c *call) release() {
	if c.scheduler != nil {
		c.scheduler.Release(&c.Request)
	}
}

// attempt is one HTTP request, which is cancelled when its watchdog timer fires.
type attempt struct {
	call      *call
	ctx       context.Context
	cancel    context.CancelCauseFunc
	watchdog  *time.Timer
	timeout   time.Duration
	startedAt clock.Time
	// response is what the scheduler learns. The sender of a LIST fills in the description of its page.
	response                                                 scheduler.Response
	hasRequestedConnection, hasConnected, isConnectionReused atomic.Bool
	// isStreaming is set by a request whose response body outlives the call. The body then calls finish.
	isStreaming bool
	err         error
}

func startAttempt(ctx context.Context, admitted *call, timeout time.Duration) *attempt {
	a := &attempt{call: admitted, timeout: timeout, startedAt: clock.Now()}
	a.ctx, a.cancel = context.WithCancelCause(httptrace.WithClientTrace(ctx,
		&httptrace.ClientTrace{GetConn: func(string) { a.hasRequestedConnection.Store(true) }, GotConn: a.recordConnection}))
	a.watchdog = time.AfterFunc(timeout, func() { a.cancel(errTimeout) })
	return a
}

func (a *attempt) recordConnection(info httptrace.GotConnInfo) {
	a.hasConnected.Store(true)
	a.isConnectionReused.Store(info.Reused)
}

func (a *attempt) finish() {
	a.watchdog.Stop()
	a.cancel(nil)
	a.call.release()
}

func (a *attempt) hasTimedOut() bool { return errors.Is(context.Cause(a.ctx), errTimeout) }

func (a *attempt) hasFailedToConnect() bool {
	failure, ok := errors.AsType[*net.OpError](a.err)
	return ok && (failure.Op == "dial" || failure.Op == "proxyconnect") && !a.hasTimedOut()
}

// hasLostConnection reports whether the attempt asked for a connection, and ended before its timeout without a response.
func (a *attempt) hasLostConnection() bool {
	return a.response.Outcome == scheduler.OutcomeUnanswered && a.hasRequestedConnection.Load() && !a.hasTimedOut()
}

// sendOnce waits for the scheduler and calls send. The attempt is nil if send was not called.
func (c *Client) sendOnce(
	ctx context.Context, pending *call, timeout time.Duration, send func(*attempt) error,
) (*attempt, *object.Error) {
	if err := pending.waitForAdmission(ctx); err != nil {
		return nil, object.ToError(err)
	}
	current := startAttempt(ctx, pending, max(timeout, pending.MinTimeout))
	c.counters.requests[pending.operation].Add(1)
	c.config.Usage.RecordStore(pending.keyID, pending.Path, pending.operation.getPriceClass(), 1)
	current.err = send(current)
	c.counters.latencies[pending.operation].Record(clock.Now().Sub(current.startedAt), 1)
	current.watchdog.Stop()
	failure := c.classifyResult(current)
	if ctx.Err() == nil {
		c.recordOutcome(current)
	} else if pending.scheduler != nil {
		pending.scheduler.Cancel(&pending.Request)
	}
	if !current.isStreaming {
		current.finish()
	}
	if failure != nil {
		failure = c.checkDenial(ctx, current, failure)
	}
	return current, failure
}

// classifyResult sets the outcome of an attempt, and returns its error.
func (c *Client) classifyResult(current *attempt) *object.Error {
	if current.err == nil {
		return nil
	}
	failure, bucket := convertError(current.err), current.call.Path.Bucket()
	c.credentials.discardIfExpired(current.err, c.denials == nil)
	switch response := getResponse(current.err); {
	case c.learnRegion(current.ctx, bucket, current.err):
		// Like a throttled request, it was not applied and its caller sends it again. The rate limit stays as it is.
		return object.ErrThrottled.Withf("bucket %q is in another region, to which the next request goes", bucket)
	case c.signer.learnSkew(current.err):
		skew := time.Duration(c.signer.offset.Load()).Round(time.Second)
		return object.ErrThrottled.Withf("the store's clock is %v ahead of the local clock, which the next request corrects", skew)
	case failure.Is(object.ErrThrottled):
		current.response.Outcome = scheduler.OutcomeThrottled
	case !failure.Is(object.ErrInternal):
	case current.hasTimedOut():
		current.response.Outcome = scheduler.OutcomeUnanswered
		return object.ErrInternal.Withf("store: %s made no progress for %v",
			operationNames[current.call.operation], current.timeout)
	case response != nil && response.StatusCode != 0, errors.Is(current.err, ErrInvalidResponse):
		current.response.Outcome = scheduler.OutcomeServerError
	default:
		current.response.Outcome = scheduler.OutcomeUnanswered
	}
	return failure
}

func (c *Client) recordOutcome(current *attempt) {
	response := current.response
	switch response.Outcome {
	case scheduler.OutcomeAnswered:
		c.retryBudget.addTokens(retryBudgetPerAnswer)
	case scheduler.OutcomeThrottled:
		c.counters.throttled.Add(1)
	default:
		c.counters.failed.Add(1)
	}
	// An attempt that failed before it asked for a connection, as without credentials, says nothing about the store.
	if c.config.IsUnlimited || !current.hasRequestedConnection.Load() {
		return
	}
	c.counters.connectivity.recordAttempt(current)
	response.IsNewConnection, response.IsRefused = !current.isConnectionReused.Load(), current.hasFailedToConnect()
	if c.scheduler.RecordResponse(&current.call.Request, response) {
		c.Close()
	}
}
