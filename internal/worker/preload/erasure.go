package preload

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// An erasure has these steps, each of which ends on every member before the next starts:
//
//  1. Each member refuses the selection, and erases it.
//  2. One member adds it to the erasure log.
//  3. Each member of the current ring applies the log.
//  4. Each admits the blocks whose transfers start from then on.
//
// A worker outside the ring applies the log at its start and at each poll. Until then it exports no block to a worker that has.
type erasureStep uint8

const (
	eraseBlocks erasureStep = iota
	logErasure
	applyLog
	endRefusal
)

const (
	// refusalTimeout ends the refusal of a client that has failed. A worker whose refusal has ended repeats the erasure from the log.
	refusalTimeout = 15 * time.Minute
	// endTimeout bounds the last step, which also follows a failure or an interrupt.
	endTimeout                             = 5 * time.Second
	maxPendingErasures, maxErasureIDLength = 256, 32
)

type erasureRequest struct {
	Step      erasureStep
	ID        string
	Selection Selection
	// Epoch is that of the ring whose members the client calls.
	Epoch uint64
}

// Evict removes selection from every worker's cache, and needs write access. It returns what was cached, of which
// Usage.PinnedBytes still are.
func Evict(ctx context.Context, workers *router.Router, selection Selection) (total Usage, _ error) {
	for _, part := range splitSelection(selection) {
		usage, err := evictPart(ctx, workers, part)
		if total.add(usage); err != nil {
			return total, err
		}
	}
	return total, nil
}

func evictPart(ctx context.Context, workers *router.Router, selection Selection) (Usage, error) {
	id := rand.Text()
	runStep := func(ctx context.Context, step erasureStep) ([]usageResult, error) {
		return collectUsage(ctx, workers, evictCall, func(current *ring.Ring) ([]ring.Member, any) {
			members := current.Members
			if step == logErasure { // Concurrent erasures then queue at one worker, and do not race for the log.
				members = members[:1]
			}
			return members, erasureRequest{step, id, selection, current.Epoch}
		})
	}
	defer func() { // A refusal that remains only keeps the selection uncached.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
		defer cancel()
		_, _ = runStep(ctx, endRefusal)
	}()
	results, err := runStep(ctx, eraseBlocks)
	for step := logErasure; err == nil && step <= applyLog; step++ {
		_, err = runStep(ctx, step)
	}
	return sumResults(results), err
}

// erasureState is a worker's part in the erasures.
type erasureState struct {
	objects prefixpolicy.ControlObjects

	pendingMutex sync.Mutex
	pending      map[string]*pendingErasure

	appendMutex sync.Mutex
	// applyMutex guards applied, the last log that has been applied, which is set if hasReadLog is true.
	applyMutex sync.Mutex
	applied    erasureLog
	hasReadLog bool
}

type pendingErasure struct {
	refusals  []*blockcache.Refusal
	expiresAt clock.Time
	isErased  bool
}

// updatePending calls update under the lock, unless too many erasures are pending.
func (e *erasureState) updatePending(id string, update func(*pendingErasure)) error {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	now := clock.Now()
	maps.DeleteFunc(e.pending, func(_ string, pending *pendingErasure) bool { return pending.expiresAt < now })
	if e.pending[id] == nil {
		if len(e.pending) == maxPendingErasures {
			return object.ErrThrottled.Withf("%d other erasures are in progress", maxPendingErasures)
		}
		e.pending[id] = &pendingErasure{expiresAt: now.Add(refusalTimeout)}
	}
	update(e.pending[id])
	return nil
}

// isErased reports whether this worker has erased the selection of id, and has refused it ever since.
func (e *erasureState) isErased(id string) bool {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	pending := e.pending[id]
	return pending != nil && pending.isErased && clock.Now() < pending.expiresAt
}

func (e *erasureState) end(id string) {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	if pending := e.pending[id]; pending != nil {
		for _, refusal := range pending.refusals {
			refusal.End()
		}
		delete(e.pending, id)
	}
}

func (s *Service) serveEvict(ctx context.Context, caller *auth.Key, request erasureRequest) (result usageResult, _ error) {
	match, err := newMatcher(caller, auth.Write, request.Selection)
	if err != nil {
		return result, err
	}
	digests := encodeDigests(request.Selection)
	if len(digests) == 0 || len(request.ID) > maxErasureIDLength {
		return result, object.ErrInvalidArgument.Withf("the erasure has no path, or an ID of over %d bytes", maxErasureIDLength)
	}
	switch request.Step {
	case eraseBlocks:
		return s.eraseSelection(ctx, caller, &request, match)
	case logErasure:
		ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
		defer cancel()
		s.erasures.appendMutex.Lock()
		defer s.erasures.appendMutex.Unlock()
		return result, appendToErasureLog(ctx, s.erasures.objects, loggedErasure{request.ID, digests})
	case applyLog:
		if err = accessErasureLog(ctx, func() error { return s.applyErasureLog(ctx) }); err == nil && request.Epoch < s.workers.Ring().Epoch {
			err = object.ErrNotOwner // The ring can have a new member.
		}
		return result, err
	}
	s.erasures.end(request.ID)
	return result, nil
}

func (s *Service) eraseSelection(ctx context.Context, caller *auth.Key, request *erasureRequest, match func(blockcache.Key) bool) (result usageResult, err error) {
	if err := s.erasures.updatePending(request.ID, func(*pendingErasure) {}); err != nil {
		return result, err
	}
	refusal, refusalErr := s.cache.Refuse(ctx, match, refusalTimeout)
	var started *pendingErasure
	if err := s.erasures.updatePending(request.ID, func(pending *pendingErasure) {
		started, pending.refusals = pending, append(pending.refusals, refusal)
	}); err != nil {
		refusal.End()
		return result, err
	}
	result, err = s.sumUsage(ctx, caller, auth.Write, request.Selection, func(
		ctx context.Context, match func(blockcache.Key) bool, visit func(blockcache.Residence),
	) error {
		s.reads.EraseStagedBytes(ctx, match)
		_, _ = s.removeDeletedBlocks(ctx, s.selectPinned(request.Selection)) // After a failure, they are reported as pinned.
		return cmp.Or(s.cache.Evict(ctx, match, visit), refusalErr)
	})
	s.erasures.pendingMutex.Lock()
	defer s.erasures.pendingMutex.Unlock()
	started.isErased = err == nil
	return result, err
}

// applyErasureLog erases what this worker has missed, pinned blocks too.
func (s *Service) applyErasureLog(ctx context.Context) error {
	e := &s.erasures
	e.applyMutex.Lock()
	defer e.applyMutex.Unlock()
	log, err := readErasureLog(ctx, e.objects, e.applied)
	if err != nil {
		return err
	}
	var appliedCount uint64
	switch {
	case log.etag == e.applied.etag:
		e.hasReadLog = true
		return nil
	case !e.hasReadLog:
		appliedCount = s.cache.ReadErasureCount(ctx, log.Count)
	case log.continues(&e.applied):
		appliedCount = e.applied.Count
	}
	if match := log.newMissedMatcher(appliedCount, e.isErased); match != nil {
		refusal, err := s.cache.Refuse(ctx, match, refusalTimeout)
		defer refusal.End()
		s.reads.EraseStagedBytes(ctx, match)
		if err = cmp.Or(s.cache.Erase(ctx, match), err); err != nil {
			return fmt.Errorf("repeat an erasure that this worker has missed: %w", err)
		}
	}
	e.applied, e.hasReadLog = log, true
	s.cache.SetErasureCount(ctx, log.Count)
	return nil
}

// pollErasureLog only logs a failure, which the next poll makes up for.
func (s *Service) pollErasureLog(ctx context.Context) {
	if err := s.applyErasureLog(ctx); err != nil && ctx.Err() == nil {
		s.pins.logger.Warn("cannot apply the log of erasures", "error", err)
	}
}

func (s *Service) pollErasureLogPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, policyPollInterval) == nil {
		s.pollErasureLog(ctx)
	}
}
