package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// The first round of a view goes to every sharer, so a cold start has as many revocations as views times members. This file
// sends those of many views in one call. Each is handled as it would be alone.

// maxBatchedRevocationCount bounds the work of one event at the target.
const maxBatchedRevocationCount = 64

// roundBatch is the steps that wait to start together, and their revocations while they do.
type roundBatch struct {
	// starts is not empty exactly while the timer for nextStartAt is set.
	starts      []func()
	nextStartAt clock.Time
	// byTarget is nil except while the steps start. It has the latest of calls for each target.
	byTarget map[ring.Incarnation]*batchedCall
	calls    []*batchedCall
}

type batchedCall struct {
	target    peer.Worker
	requests  []*revokeRequest
	callbacks []func(*revokeReply, error)
}

type revokeBatchRequest struct {
	_        struct{} `cbor:",toarray"`
	Requests []*revokeRequest
}

type revokeBatchReply struct {
	_ struct{} `cbor:",toarray"`
	// Replies answers as many of the first requests as fit a message. The others are repeated.
	Replies []*revokeReply
	// Delay is the longest wait of a request for recalls.
	Delay time.Duration
}

var revokeBatchMethod = peer.Method[revokeBatchRequest, revokeBatchReply]{
	Name: "revoke_batch", AwaitsDeparture: true, GetHandlerDelay: func(reply *revokeBatchReply) time.Duration { return reply.Delay },
}

// batchRound runs a step that sends to every member. One that closely follows another is delayed, so that many such steps
// share their messages.
func (rr *roundRunner) batchRound(start func()) {
	b := &rr.batch
	b.starts = append(b.starts, start)
	if len(b.starts) > 1 {
		return
	}
	rr.network.AfterFunc(max(b.nextStartAt.Sub(rr.network.Now()), 0), func() {
		starts, deadline := b.starts, rr.network.NewDeadline()
		*b = roundBatch{nextStartAt: rr.network.Now().Add(rr.sharer.getPollInterval() / 2), byTarget: map[ring.Incarnation]*batchedCall{}}
		for _, start := range starts {
			start()
		}
		calls := b.calls
		b.byTarget, b.calls = nil, nil
		for _, call := range calls {
			rr.sendBatchedCall(call, deadline)
		}
	})
}

func (rr *roundRunner) hasWaitingBatch() bool { return len(rr.batch.starts) > 0 }

// callRevoke is method.Call, except that it adds a small opening to the batch that is starting.
func (rr *roundRunner) callRevoke(method peer.Method[revokeRequest, revokeReply], target peer.Worker, request *revokeRequest, deadline clock.Time, done func(*revokeReply, error)) {
	b := &rr.batch
	if b.byTarget == nil || request.Opening == nil || len(request.Opening.ListedPrefixes) > 0 {
		method.Call(rr.network, target, request, deadline, done)
		return
	}
	call := b.byTarget[target.Incarnation]
	if call == nil || len(call.requests) == maxBatchedRevocationCount {
		call = &batchedCall{target: target}
		b.byTarget[target.Incarnation], b.calls = call, append(b.calls, call)
	}
	call.requests, call.callbacks = append(call.requests, request), append(call.callbacks, done)
}

func (rr *roundRunner) sendBatchedCall(call *batchedCall, deadline clock.Time) {
	if len(call.requests) == 1 {
		revokeMethod.Call(rr.network, call.target, call.requests[0], deadline, call.callbacks[0])
		return
	}
	revokeBatchMethod.Call(rr.network, call.target, &revokeBatchRequest{Requests: call.requests}, deadline, func(reply *revokeBatchReply, err error) {
		for index, done := range call.callbacks {
			switch {
			case err != nil:
				done(nil, err)
			case index < len(reply.Replies):
				done(reply.Replies[index], nil)
			default:
				revokeMethod.Call(rr.network, call.target, call.requests[index], deadline, done)
			}
		}
	})
}

func (rr *roundRunner) handleRevokeBatch(from peer.Worker, request *revokeBatchRequest, reply func(*revokeBatchReply, error)) {
	results := make([]*revokeReply, len(request.Requests))
	finish := peer.Join(len(results), func(err error) {
		batch, size := new(revokeBatchReply), 0
		for _, result := range results {
			batch.Delay = max(batch.Delay, result.Delay)
			if size += result.countBytes(); size <= maxPartBytes {
				batch.Replies = append(batch.Replies, result)
			}
		}
		reply(batch, err)
	})
	for index, revocation := range request.Requests {
		rr.handleRevoke(from, revocation, func(result *revokeReply, err error) {
			results[index] = result
			finish(err)
		})
	}
}

func (reply *revokeReply) countBytes() (size int) {
	const fieldBytes = 128
	for _, report := range reply.Watermarks {
		size += fieldBytes + report.Names.CountBytes() + len(report.Entries)
	}
	for _, report := range reply.Markers {
		size += fieldBytes + len(report.Path) + len(report.Version.ETag.Opaque)
	}
	for _, promised := range reply.Promises {
		size += fieldBytes + len(promised.Path) + len(promised.Version.ETag.Opaque)
	}
	for _, p := range reply.Publications {
		size += fieldBytes + len(p.Directory)
	}
	return size
}
