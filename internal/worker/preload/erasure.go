package preload

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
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
//  3. Each member of the current ring applies the log, and then admits the blocks whose transfers start later.
//
// A worker outside the ring applies the log at its start and at each poll. Until then it exports no block to a worker that has.
type erasureStep uint8

const (
	eraseBlocks erasureStep = iota
	logErasure
	applyLog
)

const (
	// A refusal outlasts the worker's walk by refusalTimeout, in case the client has failed. If its entry follows later, the worker walks again.
	refusalTimeout = 30 * time.Second
	// walkTimeout only stands for the end of a walk.
	walkTimeout = 24 * time.Hour
	// pendingTimeout is how long a worker remembers an erasure that has no entry.
	pendingTimeout                         = 15 * time.Minute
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
	runStep := func(step erasureStep) ([]usageResult, error) {
		return collectUsage(ctx, workers, evictCall, func(current *ring.Ring) ([]ring.Member, any) {
			members := current.Members
			if step == logErasure { // Concurrent erasures then queue at one worker, and do not race for the log.
				members = members[:1]
			}
			return members, erasureRequest{step, id, selection, current.Epoch}
		})
	}
	results, err := runStep(eraseBlocks)
	for step := logErasure; err == nil && step <= applyLog; step++ {
		_, err = runStep(step)
	}
	return sumResults(results), err
}

// erasureState is a worker's part in the erasures.
type erasureState struct {
	objects prefixpolicy.ControlObjects

	pendingMutex sync.Mutex
	pending      map[string]pendingErasure

	appendMutex sync.Mutex
	// applyMutex guards applied, the last log that has been applied, and appliedIDs, which outlast a replacement of the log.
	// Both are set if hasReadLog is true.
	applyMutex sync.Mutex
	applied    erasureLog
	appliedIDs []string
	hasReadLog bool
}

// pendingErasure is one whose selection this worker has erased, and whose entry it has not applied.
type pendingErasure struct {
	refusal   *blockcache.Refusal
	expiresAt clock.Time
}

// addPending forgets the oldest erasure if there are too many, whose entry then counts as missed.
func (e *erasureState) addPending(id string, refusal *blockcache.Refusal) {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	now := clock.Now()
	maps.DeleteFunc(e.pending, func(_ string, pending pendingErasure) bool { return pending.expiresAt < now })
	if repeated, ok := e.pending[id]; ok {
		repeated.refusal.End()
	} else if len(e.pending) == maxPendingErasures {
		delete(e.pending, slices.MinFunc(slices.Collect(maps.Keys(e.pending)), func(a, b string) int {
			return cmp.Compare(e.pending[a].expiresAt, e.pending[b].expiresAt)
		}))
	}
	e.pending[id] = pendingErasure{refusal, now.Add(pendingTimeout)}
}

// classify returns the erasures that this worker has not walked for, those whose refusal has ended, and the refusals of the rest.
func (e *erasureState) classify(erasures []loggedErasure) (missed, lapsed []loggedErasure, refusals []*blockcache.Refusal) {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	for _, erasure := range erasures {
		switch pending, ok := e.pending[erasure.ID]; {
		case !ok:
			missed = append(missed, erasure)
		case pending.refusal.TrySetTimeout(walkTimeout):
			refusals = append(refusals, pending.refusal)
		default:
			lapsed = append(lapsed, erasure)
		}
	}
	return missed, lapsed, refusals
}

func (e *erasureState) removePending(erasures []loggedErasure) {
	e.pendingMutex.Lock()
	defer e.pendingMutex.Unlock()
	for _, erasure := range erasures {
		delete(e.pending, erasure.ID)
	}
}

func (s *Service) serveEvict(ctx context.Context, caller *auth.Key, request erasureRequest) (result usageResult, _ error) {
	match, err := newMatcher(caller, auth.Write, request.Selection)
	if err != nil {
		return result, err
	}
	digests := encodeDigests(request.Selection)
	if pathCount := len(digests) / digestSize; pathCount == 0 || pathCount > maxErasedPaths || len(request.ID) > maxErasureIDLength {
		return result, object.ErrInvalidArgument.Withf("the erasure has %d paths and an ID of %d bytes, expected 1 to %d and at most %d",
			pathCount, len(request.ID), maxErasedPaths, maxErasureIDLength)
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
	}
	if err = accessErasureLog(ctx, func() error { return s.applyErasureLog(ctx) }); err == nil && request.Epoch < s.workers.Ring().Epoch {
		err = object.ErrNotOwner // The ring can have a new member.
	}
	return result, err
}

func (s *Service) eraseSelection(ctx context.Context, caller *auth.Key, request *erasureRequest, match func(blockcache.Key) bool) (result usageResult, err error) {
	refusal, refusalErr := s.cache.Refuse(ctx, match, walkTimeout)
	result, err = s.sumUsage(ctx, caller, auth.Write, request.Selection, func(
		ctx context.Context, match func(blockcache.Key) bool, visit func(blockcache.Residence),
	) error {
		s.reads.EraseStagedBytes(ctx, match)
		_, _ = s.removeDeletedBlocks(ctx, s.selectPinned(request.Selection)) // After a failure, they are reported as pinned.
		return cmp.Or(s.cache.Evict(ctx, match, visit), refusalErr)
	})
	if err != nil {
		refusal.End()
		return result, err
	}
	refusal.TrySetTimeout(refusalTimeout)
	s.erasures.addPending(request.ID, refusal)
	return result, nil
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
	if !e.hasReadLog {
		var hasBlocks bool
		if e.appliedIDs, hasBlocks = s.cache.ReadErasureIDs(ctx); !hasBlocks {
			e.appliedIDs = appendIDs(nil, log.Erasures)
		}
	}
	if log.etag == e.applied.etag {
		e.hasReadLog = true
		return nil
	}
	appliedCount := log.countApplied(e.appliedIDs)
	erasures, isComplete := log.listMissed(appliedCount)
	missed, lapsed, refusals := e.classify(erasures)
	// They last until the count is set, from which on no worker that lags exports a block to this one.
	defer func() {
		for _, refusal := range refusals {
			refusal.End()
		}
	}()
	erase := func(match func(blockcache.Key) bool, walk func(context.Context, func(blockcache.Key) bool) error) error {
		if match == nil {
			return nil
		}
		refusal, err := s.cache.Refuse(ctx, match, walkTimeout)
		refusals = append(refusals, refusal)
		s.reads.EraseStagedBytes(ctx, match)
		return cmp.Or(walk(ctx, match), err)
	}
	matchMissed := matchAll
	if isComplete {
		matchMissed = newDigestMatcher(missed)
	}
	if !isComplete || slices.ContainsFunc(slices.Concat(missed, lapsed), lacksDigests) {
		s.pins.logger.Warn("erasing all cached blocks, because the log of erasures no longer has the paths of some that this worker has missed",
			"missed_count", log.Count-appliedCount, "max_erasures", maxLoggedErasures, "max_paths", maxLoggedDigestBytes/digestSize)
	}
	if err := cmp.Or(erase(matchMissed, s.cache.Erase), erase(newDigestMatcher(lapsed), s.eraseUnlessPinned)); err != nil {
		return fmt.Errorf("repeat an erasure that this worker has missed: %w", err)
	}
	e.applied, e.appliedIDs, e.hasReadLog = log, appendIDs(e.appliedIDs, erasures), true
	e.removePending(erasures)
	s.cache.SetErasureCount(ctx, log.Count, e.appliedIDs...)
	return nil
}

// eraseUnlessPinned keeps the pinned blocks of existing objects, as the first walk of an erasure has.
func (s *Service) eraseUnlessPinned(ctx context.Context, match func(blockcache.Key) bool) error {
	if err := s.walkSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.walkSlot.Release(1)
	hasPinned := false
	err := s.cache.Evict(ctx, match, func(block blockcache.Residence) { hasPinned = hasPinned || block.IsPinned })
	if err == nil && hasPinned {
		_, err = s.removeDeletedBlocks(ctx, blockcache.NewPrefixSet(s.pins.GetPrefixes()))
	}
	return err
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
