package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const (
	// drainTimeout bounds the wait for accepted requests before a worker leaves the ring, and the departure itself.
	drainTimeout = 20 * time.Second
	// expiredDrainTimeout bounds the first wait from the certificate's expiry on.
	expiredDrainTimeout = 2 * time.Second
	// finishTimeout bounds the wait for accepted requests afterwards.
	finishTimeout = timeouts.FinishRequests
	// stoppingMoveTimeout is how long after SIGTERM a worker stops moving its blocks. Its supervisor will not wait for all of a
	// large cache, and a worker that restarts keeps its disk tier.
	stoppingMoveTimeout = 10 * time.Second
	// successorPollInterval is the pause between two polls of the members, and the timeout for each answer.
	successorPollInterval = time.Second
	// successorOverlap is how long a worker stays in the ring beside its successor. A worker outside the ring that knows no
	// other member learns of that one meanwhile.
	successorOverlap = 2 * successorPollInterval
)

// leaveRing refuses new S3 requests and mutations, and hands this worker's paths to the others. It closes finished when the
// accepted ones have been answered, which can be later. It fails only if the worker may still be in the ring.
func (w *worker) leaveRing(finished chan struct{}) error {
	w.config.Logger.Info("draining")
	go func() {
		defer close(finished)
		var group sync.WaitGroup
		for _, finish := range []func(context.Context) error{w.s3Server.Shutdown, w.nativeServer.Drain} {
			group.Go(func() { _ = finish(context.Background()) }) // The error can only be the context's.
		}
		group.Wait()
	}()
	select {
	case <-finished:
	case <-time.After(w.getDepartureDelay() - successorOverlap):
		w.waitForSuccessor(finished)
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	w.runtime.HandOverViews(ctx)
	if err := w.runtime.Drain(ctx); err != nil {
		w.config.Logger.Warn("cannot leave the ring", "error", err)
		return err
	}
	w.config.Logger.Info("drained")
	return nil
}

// getDepartureDelay returns how long accepted requests may keep this worker in the ring. Once its certificate has expired,
// no new connection reaches its paths.
func (w *worker) getDepartureDelay() time.Duration {
	if w.config.CertificateExpiry.IsZero() {
		return drainTimeout
	}
	return min(max(time.Until(w.config.CertificateExpiry), 0), drainTimeout-expiredDrainTimeout) + expiredDrainTimeout
}

// waitForSuccessor returns when finished is closed, once another member has kept a hold for successorOverlap, or after
// finishTimeout. A write needs a ring for its sync, and none would be left if all stopping workers left. The hold lasts
// until finished is closed.
func (w *worker) waitForSuccessor(finished chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_ = w.waitForRequests(ctx, finished) // It logs its timeout.
	}()
	held := make(chan struct{})
	go w.holdSuccessor(ctx, sync.OnceFunc(func() { close(held) }))
	select {
	case <-held:
		w.config.Logger.Info("accepted requests are still running, and continue outside the ring")
	case <-ctx.Done():
	}
}

// holdSuccessor keeps one other member from exiting until ctx ends, and calls onHold after each renewal once that member
// has accepted every hold for successorOverlap.
func (w *worker) holdSuccessor(ctx context.Context, onHold func()) {
	var successor []ring.Member
	var heldSince time.Time
	for ctx.Err() == nil {
		// Outside the ring, only members can name their replacements. This also keeps the connections for syncs open, which
		// cannot be opened again once a member's certificate has expired.
		w.router.RequestRefresh()
		candidates := slices.Concat(successor, w.router.Ring().Members)
		switch index := slices.IndexFunc(candidates, func(member ring.Member) bool { return w.holdMember(ctx, member) }); {
		case index < 0:
			heldSince = time.Time{} // After a pause, the successor can accept a hold before it learns of its removal.
		case heldSince.IsZero() || successor[0].Address != candidates[index].Address:
			successor, heldSince = candidates[index:index+1], time.Now()
		case time.Since(heldSince) >= successorOverlap:
			onHold()
		}
		_ = clock.Sleep(ctx, successorPollInterval)
	}
}

// holdMember reports whether member is another worker that has accepted or renewed the hold.
func (w *worker) holdMember(ctx context.Context, member ring.Member) bool {
	if member.Address == w.self.Address || ctx.Err() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, successorPollInterval)
	defer cancel()
	// Outside the ring, a write needs new connections for its sync, which a successor refuses once its certificate has expired.
	// A worker that stops for another reason accepts any successor, as in a rolling restart that renews the certificates.
	var minCertificateLifetime time.Duration
	if expiry := w.config.CertificateExpiry; !expiry.IsZero() && time.Until(expiry) <= successorOverlap {
		minCertificateLifetime = finishTimeout
	}
	return w.router.GetRemote(member.Address).Hold(ctx, w.self.Address, minCertificateLifetime) == nil
}

func (w *worker) waitForRequests(ctx context.Context, finished chan struct{}) error {
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(finishTimeout):
		w.config.Logger.Warn("accepted requests have not finished", "timeout", finishTimeout)
		return object.ErrUnavailable.Withf("the worker has left the ring, but accepted requests still run after %s: "+
			"stopping it fails them", finishTimeout)
	}
}
