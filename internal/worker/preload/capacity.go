package preload

import (
	"context"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// This file has the calls for quotas and reserves, which share the policy object with the pins.

const setCapacityCall, listCapacityCall = "set-capacity", "list-capacity"

// shareCheckInterval bounds how long a worker divides the rules by an earlier ring.
const shareCheckInterval = time.Second

// CapacityChange sets the sizes that are not nil. A size of 0 removes the quota or the reserve.
type CapacityChange struct {
	Prefix         object.Path
	Quota, Reserve *int64
}

// CapacityResult is the rule after a CapacityChange.
type CapacityResult struct {
	Rule blockcache.CapacityRule
	// AreReservesReduced means that the reserves of all prefixes do not fit some worker.
	AreReservesReduced bool
}

// ShareSource is implemented by rebalance.Service, which describes the methods.
type ShareSource interface {
	GetShare() (share float64, isOwned func(blockcache.Key) bool)
	GetShareChanges() <-chan struct{}
}

// applyCapacityLocked needs walkSlot. Outside the ring a worker keeps its last share, so that one which is draining or joining
// evicts nothing for that reason.
func (s *Service) applyCapacityLocked(ctx context.Context) error {
	if share, isOwned := s.shares.GetShare(); share > 0 {
		if share < s.share {
			if err := s.cache.DropUnowned(ctx, share/s.share, isOwned); err != nil {
				return err
			}
		}
		s.share = share
	}
	return s.cache.SetCapacity(ctx, s.pins.policy.GetLatest().GetCapacityRules(), s.share)
}

// followRingPeriodically also applies the rules for the first time. A member that drains sends its blocks at once, so a ring
// change does not wait for the ticker.
func (s *Service) followRingPeriodically(ctx context.Context) {
	ticker := time.NewTicker(shareCheckInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if len(s.pins.policy.GetLatest().GetCapacityRules()) > 0 && s.walkSlot.Acquire(ctx, 1) == nil {
			_ = s.applyCapacityLocked(ctx) // It fails only with ctx.
			s.walkSlot.Release(1)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-s.shares.GetShareChanges():
		}
	}
}

func (s *Service) serveSetCapacity(ctx context.Context, caller *auth.Key, mutation native.Mutation[CapacityChange]) (result CapacityResult, err error) {
	change := mutation.Request
	if err := authorizeRuleChange(caller, change.Prefix); err != nil {
		return result, err
	}
	if err := s.pins.policy.UpdateForClient(ctx, mutation.Confirmer, func(document *prefixpolicy.Document) error {
		return document.SetCapacity(change.Prefix, change.Quota, change.Reserve)
	}); err != nil {
		return result, err
	}
	result.Rule.Prefix = change.Prefix
	for _, rule := range s.pins.policy.GetLatest().GetCapacityRules() {
		if rule.Prefix == change.Prefix {
			result.Rule = rule
		}
	}
	result.AreReservesReduced, err = s.refreshMembers(ctx)
	return result, err
}

func (s *Service) serveListCapacity(ctx context.Context, caller *auth.Key, _ struct{}) ([]blockcache.CapacityRule, error) {
	err := s.pins.policy.Refresh(ctx)
	return slices.DeleteFunc(s.pins.policy.GetLatest().GetCapacityRules(), func(rule blockcache.CapacityRule) bool {
		return !isRuleVisible(caller, rule.Prefix)
	}), err
}

// SetCapacity returns once every member has applied change. It needs write access to every bucket.
func SetCapacity(ctx context.Context, workers *router.Router, change CapacityChange) (CapacityResult, error) {
	return changePolicy[CapacityResult](ctx, workers, setCapacityCall, change)
}

// ListCapacity returns the rules that concern the caller, in the order of their prefixes.
func ListCapacity(ctx context.Context, workers *router.Router) ([]blockcache.CapacityRule, error) {
	return callAnyWorker[[]blockcache.CapacityRule](ctx, workers, listCapacityCall, struct{}{})
}
