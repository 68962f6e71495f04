package preload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// A worker exchanges rules with a random other worker once per pinExchangeInterval, so one that joins learns them.
	pinExchangeInterval = time.Second
	pinExchangeTimeout  = 5 * time.Second
)

// applyRules merges the rules of another worker.
func (s *Service) applyRules(ctx context.Context, rules []pinRule) error {
	return s.changePins(ctx, func() bool { return s.pins.merge(rules) })
}

// changePins calls change, saves the rules, and pins or unpins the cached blocks.
func (s *Service) changePins(ctx context.Context, change func() (hasChanged bool)) error {
	if err := s.walkSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.walkSlot.Release(1)
	if !change() {
		return nil
	}
	s.cache.TimeDiskOperation(s.pins.save)
	// The rules are in force, so the blocks must follow even if the caller has left.
	return s.cache.SetPinnedPrefixes(context.WithoutCancel(ctx), s.pins.GetPrefixes())
}

func (s *Service) serveExchangePins(ctx context.Context, _ *auth.Key, rules []pinRule) ([]pinRule, error) {
	err := s.applyRules(ctx, rules)
	return s.pins.getRules(), err
}

func (s *Service) exchangePins(ctx context.Context, address string) error {
	remote := s.workers.GetRemote(address)
	if remote == nil {
		return nil // address is this worker's
	}
	rules, err := native.CallMethod[[]pinRule](ctx, remote, exchangePinsCall, s.pins.getRules())
	if err != nil {
		return err
	}
	return s.applyRules(ctx, rules)
}

// SharePins gives the rules to every member that answers in time. A worker that leaves can be the only one with them.
func (s *Service) SharePins(ctx context.Context) {
	if len(s.pins.getRules()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pinExchangeTimeout)
	defer cancel()
	_ = callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
		_ = s.exchangePins(ctx, address) // An error would cancel the other exchanges.
		return nil
	})
}

func (s *Service) exchangePinsPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, pinExchangeInterval) == nil {
		others := slices.DeleteFunc(slices.Clone(s.workers.Ring().Members), func(member ring.Member) bool {
			return s.workers.GetRemote(member.Address) == nil
		})
		if len(others) > 0 {
			exchangeCtx, cancel := context.WithTimeout(ctx, pinExchangeTimeout)
			_ = s.exchangePins(exchangeCtx, others[rand.N(len(others))].Address) // a later exchange repeats it
			cancel()
		}
	}
}

type pinRequest struct {
	Prefixes []object.Path
	IsPinned bool
}

// servePin returns once every worker has applied the change.
func (s *Service) servePin(ctx context.Context, caller *auth.Key, request pinRequest) (struct{}, error) {
	for _, prefix := range request.Prefixes {
		if err := native.AuthorizePrefix(caller, auth.Write, prefix); err != nil {
			return struct{}{}, err
		}
	}
	exchangeWithAll := func() error {
		err := callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
			return s.exchangePins(ctx, address)
		})
		if err != nil {
			return toObjectError(err)
		}
		return nil
	}
	// The new rules must have a higher revision than every rule that any worker has.
	if err := exchangeWithAll(); err != nil {
		return struct{}{}, err
	}
	if pinCount := len(slices.Compact(slices.Sorted(slices.Values(append(s.pins.GetPrefixes(),
		request.Prefixes...))))); request.IsPinned && pinCount > MaxPinCount {
		return struct{}{}, object.ErrInvalidArgument.Withf("%d prefixes would be pinned, the limit is %d",
			pinCount, MaxPinCount)
	}
	if err := s.changePins(ctx, func() bool { return s.pins.addRules(request.Prefixes, request.IsPinned) }); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, exchangeWithAll()
}

func (s *Service) serveListPins(_ context.Context, caller *auth.Key, _ struct{}) ([]object.Path, error) {
	return slices.DeleteFunc(s.pins.GetPrefixes(),
		func(prefix object.Path) bool { return !caller.Allows(auth.Read, prefix) }), nil
}
