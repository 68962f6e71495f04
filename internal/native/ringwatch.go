package native

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A stalled client learns a new ring from a long poll, in place of many questions that find it unchanged.

const (
	ringWatchCall = "ring-watch"
	// RingWatchTimeout is the longest that a worker holds a watch.
	RingWatchTimeout = 4 * time.Second
	// A worker without leases can be cut off from the next epoch, so it ends a watch within leaseCheckInterval.
	leaseCheckInterval = time.Second
	// Watches take at most one in ringWatchDivisor of the calls that a worker may have in flight.
	ringWatchDivisor = 4
)

type ringWatchRequest struct {
	Epoch uint64
}

func (s *Server) registerRingWatch() {
	slots := semaphore.NewWeighted(int64(cmp.Or(s.config.MaxInFlight, rpc.DefaultMaxInFlight) / ringWatchDivisor))
	RegisterMethod(s, ringWatchCall, auth.Read, func(ctx context.Context, _ *auth.Key, request ringWatchRequest) (hasChanged bool, err error) {
		if !slots.TryAcquire(1) {
			return false, rpc.ErrOverloaded
		}
		defer slots.Release(1)
		for range RingWatchTimeout / leaseCheckInterval {
			waitCtx, cancel := context.WithTimeout(ctx, leaseCheckInterval)
			hasChanged = s.config.Relay.WaitForRingChange(waitCtx, request.Epoch)
			cancel()
			if hasChanged || ctx.Err() != nil || !s.config.Relay.HoldsLeases() {
				break
			}
		}
		return hasChanged, ctx.Err()
	})
}

// WatchRing returns true once the worker has another epoch than known, or false after at most RingWatchTimeout.
func (r *Remote) WatchRing(ctx context.Context, known *ring.Document) (hasChanged bool, err error) {
	call := rpc.NewCall(methodAdmin)
	call.Request, call.IsLongPoll = appendString(call.Request, ringWatchCall), true
	err = exchangeCBOR(call, ringWatchRequest{known.Epoch}, &hasChanged, func() error { return r.client.CallAhead(ctx, rpc.SmallClass, call) })
	return hasChanged, err
}
