package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
)

// A block names its version, so any worker can serve it. While a block owner is slow, a read that it does not answer promptly
// also goes to the block's second choice, which fetches it from the store and keeps it.
//
// Only hits count as evidence, and a miss at a block owner that answers is not hedged. Otherwise a slow store would get every
// request twice.

const (
	// A hit is slow if it takes minSlowHit, and slowHitFactor times as long as the hits of the second choice.
	minSlowHit, slowHitFactor = 50 * time.Millisecond, 8
	// A hit can queue behind this router's other reads. Each byte that they got meanwhile allows timePerByte: 100 MB/s.
	timePerByte = 10 * time.Nanosecond
	// Each slow hit adds slowHitCredit to a time that is at most maxSlowCredit ahead. The worker is slow while that time is
	// over slowThreshold ahead: from its third slow hit within 2 s, until at most 6 s after its last. Hits that overlap
	// count once, so that a single stall does not make a worker slow.
	slowHitCredit, slowThreshold, maxSlowCredit = 2 * time.Second, 4 * time.Second, 10 * time.Second
	// A slow owner has minHedgeDelay, or hedgeDelayFactor times the second choice's latency, to answer.
	minHedgeDelay, hedgeDelayFactor = 3 * time.Millisecond, 2
	maxHedgeCount                   = 256
	departureCheckInterval          = time.Second
	latencySampleInterval           = 8
)

// hitLatency describes a worker's answers to reads of cached blocks. Concurrent updates can be lost.
type hitLatency struct {
	// average is a moving average, as a time.Duration.
	average       atomic.Int64
	receivedBytes atomic.Int64
	// These are values of clock.Time.
	creditEnd, lastSlowHitEnd, checkedAt atomic.Int64
}

func (l *hitLatency) getAverage() time.Duration { return time.Duration(l.average.Load()) }

func (l *hitLatency) isSlow(now clock.Time) bool {
	return clock.Time(l.creditEnd.Load()).Sub(now) > slowThreshold
}

func (r *Router) recordSlowHit(l *hitLatency, startedAt, now clock.Time) {
	if r.config.IgnoresSlowWorkers || startedAt < clock.Time(l.lastSlowHitEnd.Load()) {
		return
	}
	l.lastSlowHitEnd.Store(int64(now))
	l.creditEnd.Store(int64(min(max(clock.Time(l.creditEnd.Load()), now).Add(slowHitCredit), now.Add(maxSlowCredit))))
}

// getSecondary returns the best choice for hash other than blockOwner, or nil unless that is reachable. With isZoneLocal, the
// router's zone comes first.
func (r *Router) getSecondary(hash uint64, blockOwner *target, isZoneLocal bool) *target {
	routes := r.table.Load()
	if len(routes.targets) < 2 {
		return nil
	}
	var zoneName string
	if isZoneLocal {
		zoneName = r.config.Zone
	}
	ranks := routes.RankMembersFrom(zoneName, hash)
	secondary := routes.targets[ranks[0]]
	if secondary == blockOwner {
		secondary = routes.targets[ranks[1]]
	}
	if blockOwner.direct == nil && r.isReachable(secondary) {
		return secondary
	}
	return nil
}

// readHedged makes one attempt on blockOwner, the first choice for hash. The data may or may not be in destination.
func (r *Router) readHedged(
	ctx context.Context, hash uint64, blockOwner *target, request *native.BlockRequest, destination []byte,
) (native.Buffer, error) {
	startedAt := clock.Now()
	if blockOwner.hits.isSlow(startedAt) && request.Length > 0 {
		r.checkForDeparture(blockOwner, startedAt)
		if secondary := r.getSecondary(hash, blockOwner, request.IsZoneLocal); secondary != nil && !secondary.hits.isSlow(startedAt) {
			data, err := r.raceReads(ctx, hash, blockOwner, secondary, *request)
			if !errors.Is(err, native.ErrBlockNotCached) {
				return data, err
			}
		}
	}
	return r.readAndMeasure(ctx, hash, blockOwner, request, destination)
}

// checkForDeparture asks for the ring once per departureCheckInterval. A slow worker leaves the ring but still serves
// blocks, so nothing else would tell a client that only reads open files.
func (r *Router) checkForDeparture(blockOwner *target, now clock.Time) {
	if now.Sub(clock.Time(blockOwner.hits.checkedAt.Load())) > departureCheckInterval {
		blockOwner.hits.checkedAt.Store(int64(now))
		r.markSuspected(blockOwner)
	}
}

// readAndMeasure reads from blockOwner, and records the latency of a hit, or of a read that lost a race.
func (r *Router) readAndMeasure(
	ctx context.Context, hash uint64, blockOwner *target, request *native.BlockRequest, destination []byte,
) (native.Buffer, error) {
	hits := &blockOwner.hits
	startedAt, earlierBytes := clock.Now(), hits.receivedBytes.Load()
	data, err := r.readFromTarget(ctx, blockOwner, request, destination)
	concurrentBytes := hits.receivedBytes.Add(int64(len(data.Bytes))) - earlierBytes
	isHit := len(data.Bytes) > 0 && !data.WasFetched
	if isHit || (request.IsCachedOnly && ctx.Err() != nil) {
		r.recordHitLatency(hash, blockOwner, request.IsZoneLocal, startedAt, concurrentBytes)
	}
	return data, err
}

// recordHitLatency is called at the end of a hit, during which blockOwner has sent concurrentBytes to this router.
func (r *Router) recordHitLatency(hash uint64, blockOwner *target, isZoneLocal bool, startedAt clock.Time, concurrentBytes int64) {
	hits, now := &blockOwner.hits, clock.Now()
	latency := now.Sub(startedAt)
	if latency > minSlowHit+time.Duration(concurrentBytes)*timePerByte {
		if secondary := r.getSecondary(hash, blockOwner, isZoneLocal); secondary != nil && latency > slowHitFactor*secondary.hits.getAverage() {
			r.recordSlowHit(hits, startedAt, now)
		}
	}
	if average := hits.getAverage(); average == 0 {
		hits.average.Store(int64(latency))
	} else if rand.Uint32()%latencySampleInterval == 0 {
		hits.average.Store(int64(average + (latency-average)/8))
	}
}

// raceReads asks blockOwner for a cached block, and after a delay also secondary. It returns the first data, or blockOwner's error.
func (r *Router) raceReads(
	ctx context.Context, hash uint64, blockOwner, secondary *target, request native.BlockRequest,
) (native.Buffer, error) {
	type outcome struct {
		data native.Buffer
		err  error
	}
	// The loser runs on for long enough to show whether blockOwner is still slow.
	raceCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer time.AfterFunc(2*minSlowHit, cancel)
	request.Path, request.IsForwarded = request.Path.Clone(), true
	outcomes, finished := make(chan outcome), make(chan struct{})
	defer close(finished)
	deliver := func(data native.Buffer, err error) {
		select {
		case outcomes <- outcome{data, err}:
		case <-finished:
			data.Release()
		}
	}
	cachedOnly := request
	cachedOnly.IsCachedOnly = true
	go func() { deliver(r.readAndMeasure(raceCtx, hash, blockOwner, &cachedOnly, nil)) }()
	hedge := time.AfterFunc(max(minHedgeDelay, hedgeDelayFactor*secondary.hits.getAverage()), func() {
		if !r.hedgeBudget.TryAcquire(1) {
			return
		}
		defer r.hedgeBudget.Release(1)
		data, err := r.readFromTarget(raceCtx, secondary, &request, nil)
		if err == nil {
			deliver(data, nil)
		}
	})
	defer hedge.Stop()
	select {
	case first := <-outcomes:
		return first.data, first.err
	case <-ctx.Done():
		return native.Buffer{}, ctx.Err()
	}
}
