package emulator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
)

// request is one call of the backend, with the faults that apply to it.
type request struct {
	*Emulator
	ctx       context.Context
	operation s3server.Operation
	path      object.Path
	isControl bool
	faults    faultSet
}

func (e *Emulator) newRequest(ctx context.Context, path object.Path) request {
	operation, isForwarded := ctx.Value(forwardedOperationKey{}).(s3server.Operation)
	if !isForwarded {
		operation = s3server.GetOperation(ctx)
	}
	r := request{Emulator: e, ctx: ctx, operation: operation, path: path, isControl: path.HasPrefix(e.config.Control)}
	if operation != s3server.Unknown {
		r.faults = e.faults.match(operation, path)
	}
	return r
}

func (r request) countServedBytes(count int64) {
	if !r.isControl && r.operation != s3server.Unknown {
		r.bytesServedSum.Add(count)
	}
}

// isAbandoned reports whether r is a read of a shard whose client has disconnected. A write still takes effect.
func (r request) isAbandoned() bool {
	isRead := r.operation == s3server.HeadObject || r.operation == s3server.GetObject || r.operation == s3server.ListObjectsV2
	return isRead && r.config.Storage.Shard.Count > 0 && r.ctx.Err() != nil
}

// runRequest calls apply with the emulated latency, under the request's faults.
func runRequest[T any](r request, apply func() (T, error)) (result T, err error) {
	if r.operation == s3server.Unknown { // Another shard emulates the request.
		return apply()
	}
	current := r.limits.Load()
	defer current.acquireRequestSlot()()
	hasLatency := r.operation != s3server.DeleteObjects // It calls the backend once per key.
	if hasLatency {
		r.sleep(current.sampleRequestDelay())
	}
	if r.isAbandoned() {
		return result, s3server.ErrDropConnection
	}
	if err := r.injectRequestFaults(); err != nil {
		return result, err
	}
	if fault := r.faults.find(FaultApplyLate); fault != nil {
		fault.lateWrites.RLock()
		go func() {
			defer fault.lateWrites.RUnlock()
			fault.hold(nil)
			_, _ = apply() // The client already has its response.
		}()
		fault.triggerCount.Add(1)
		return result, object.ErrInternal.Withf("injected fault: the write may be applied later")
	}
	result, err = apply()
	if errors.Is(err, object.ErrNotFound) && (r.operation == s3server.HeadObject || r.operation == s3server.GetObject) {
		err = cmp.Or(r.checkListPermission(), err)
	}
	if hasLatency {
		r.sleep(current.sampleResponseDelay())
	}
	if !r.holdFor(FaultHoldResponse) || r.faults.trigger(FaultLoseResponse) != nil {
		err = s3server.ErrDropConnection
	}
	return result, err
}

// run is runRequest for a call without a result.
func (r request) run(apply func() error) error {
	_, err := runRequest(r, func() (struct{}, error) { return struct{}{}, apply() })
	return err
}

func (r request) injectRequestFaults() error {
	if !r.holdFor(FaultHoldRequest) || r.faults.trigger(FaultDropRequest) != nil {
		return s3server.ErrDropConnection
	}
	if fault := r.faults.trigger(FaultError); fault != nil {
		if fault.Code == object.ErrThrottled.Code && !r.isControl {
			r.throttledCount.Add(1)
		}
		return &object.Error{Code: fault.Code, Status: fault.Status, Message: "injected fault"}
	}
	if r.faults.trigger(FaultErrorInBody) != nil {
		return s3server.ErrErrorInBody
	}
	return nil
}

// holdFor waits out the request's fault of the given kind, if any. It returns false if the client disconnects first.
func (r request) holdFor(kind FaultKind) bool {
	fault := r.faults.trigger(kind)
	return fault == nil || fault.hold(r.ctx.Done())
}

// filterConditions returns conditions, or none under FaultIgnoreConditions.
func filterConditions[T any](r request, conditions T) (filtered T) {
	if r.faults.trigger(FaultIgnoreConditions) != nil {
		return filtered
	}
	return conditions
}

// pacedReader limits a stream to a bandwidth.
type pacedReader struct {
	source    io.Reader
	cancelled <-chan struct{}
	bandwidth int64
	// due is the time at which the bytes read so far are allowed to have arrived.
	due time.Time
}

const (
	// minPacingSleep keeps small bodies from paying the timer's granularity.
	minPacingSleep = time.Millisecond
	// maxPacingCredit bounds the burst after a stall of either side.
	maxPacingCredit = 20 * time.Millisecond
)

func (e *Emulator) paceStream(source io.Reader) io.Reader {
	return newPacedReader(source, e.limits.Load().Bandwidth, e.closing)
}

func newPacedReader(source io.Reader, bandwidth int64, cancelled <-chan struct{}) io.Reader {
	if bandwidth == 0 {
		return source
	}
	return &pacedReader{source: source, cancelled: cancelled, bandwidth: bandwidth}
}

func (p *pacedReader) Read(buffer []byte) (int, error) {
	if p.due.IsZero() {
		p.due = time.Now()
	} else if time.Since(p.due) > maxPacingCredit {
		p.due = time.Now().Add(-maxPacingCredit)
	}
	count, err := p.source.Read(buffer[:min(int64(len(buffer)), p.bandwidth/100+1)])
	p.due = p.due.Add(time.Duration(int64(count) * int64(time.Second) / p.bandwidth))
	if wait := time.Until(p.due); wait >= minPacingSleep {
		sleepUnlessCancelled(wait, p.cancelled)
	}
	return count, err
}

// responseBody counts the bytes of a GET and applies the body faults.
type responseBody struct {
	io.Closer
	source           io.Reader
	request          request
	position, length int64
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	for _, fault := range b.request.faults {
		switch {
		case fault.Kind != FaultCutBody && fault.Kind != FaultHoldBody, fault.Limit >= b.length, b.position > fault.Limit:
		case b.position < fault.Limit:
			buffer = buffer[:min(int64(len(buffer)), fault.Limit-b.position)]
		default:
			fault.triggerCount.Add(1)
			if fault.Kind == FaultCutBody || !fault.hold(b.request.ctx.Done()) {
				return 0, s3server.ErrDropConnection
			}
		}
	}
	count, err := b.source.Read(buffer)
	b.position += int64(count)
	b.request.countServedBytes(int64(count))
	return count, err
}
