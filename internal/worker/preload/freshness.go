package preload

import (
	"context"
	"slices"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// This file has the calls for the freshness rules, which share the policy object with the pins.

const setFreshnessCall, listFreshnessCall = "set-freshness", "list-freshness"

// Protocol is the part of nodehost.Runtime that brings the policy into force.
type Protocol interface {
	GetPolicy() *freshness.Policy
	HoldsLeases() bool
	ProposePolicy(policy *freshness.Policy)
	ApplyPolicy(ctx context.Context, policy *freshness.Policy) error
	SetPinnedPrefixes(prefixes []object.Path)
}

// Connect passes the policy to protocol, now and after each poll, which completes a change whose command has failed.
// It must precede StartService.
func (p *Pins) Connect(protocol Protocol) {
	p.protocol, p.policy.GetInForce = protocol, protocol.GetPolicy
	p.updateProtocol()
}

func (p *Pins) updateProtocol() {
	if p.protocol != nil {
		p.protocol.ProposePolicy(p.policy.GetLatest().GetFreshness())
		p.protocol.SetPinnedPrefixes(p.GetPrefixes())
	}
}

// NewImmutabilityCheck returns a writethrough.Config.IsImmutable. It must precede StartService.
func (p *Pins) NewImmutabilityCheck(markers *object.Markers) func(context.Context, object.Path) (bool, error) {
	p.markers = markers
	return func(ctx context.Context, path object.Path) (bool, error) {
		found, err := p.findImmutablePath(ctx, path)
		return found != "", err
	}
}

// findImmutablePath returns the first of paths that is immutable, or "". Commit markers are exempt, because writers replace some.
func (p *Pins) findImmutablePath(ctx context.Context, paths ...object.Path) (_ object.Path, err error) {
	holdsLeases, policy := p.protocol.HoldsLeases(), p.protocol.GetPolicy()
	if !holdsLeases { // This worker can have missed an epoch.
		if policy, err = p.readFreshness(ctx); err != nil {
			return "", err
		}
	}
	for _, path := range paths {
		if rule := policy.FindRule(path); rule != nil && rule.IsImmutable {
			if _, isMarker := p.markers.MatchKey(path.Key()); !isMarker {
				return path, nil
			}
		}
	}
	return "", nil
}

func (s *Service) serveFindImmutablePath(ctx context.Context, caller *auth.Key, paths []object.Path) (object.Path, error) {
	isHidden := func(path object.Path) bool { return !caller.AllowsObject(auth.Read, path) }
	return s.pins.findImmutablePath(ctx, slices.DeleteFunc(paths, isHidden)...)
}

func (p *Pins) readFreshness(ctx context.Context) (*freshness.Policy, error) {
	err := p.policy.Refresh(ctx)
	return p.protocol.GetPolicy().SelectNewer(p.policy.GetLatest().GetFreshness()), err
}

type freshnessRequest struct {
	Prefix object.Path
	// Rule is nil for a removal.
	Rule *freshness.Rule
}

func authorizeRuleChange(caller *auth.Key, prefix object.Path) error {
	if !caller.Allows(auth.Write, "") {
		return object.ErrAccessDenied.Withf("access key ID %q has no read-write grant for every bucket, which a change of a rule needs", caller.ID)
	}
	return prefix.ValidatePrefix()
}

// isRuleVisible reports whether the rule of prefix applies to a path which caller may read.
func isRuleVisible(caller *auth.Key, prefix object.Path) bool {
	containsGrant := slices.ContainsFunc(caller.GetCurrent().Grants, func(grant auth.Grant) bool { return grant.Prefix.HasPrefix(prefix) })
	return containsGrant || caller.Allows(auth.Read, prefix)
}

func (s *Service) serveSetFreshness(ctx context.Context, caller *auth.Key, mutation native.Mutation[freshnessRequest]) (struct{}, error) {
	request := mutation.Request
	err := authorizeRuleChange(caller, request.Prefix)
	if err == nil && request.Rule != nil {
		request.Rule.Prefix = request.Prefix
		err = request.Rule.Validate()
	}
	if err == nil {
		err = s.pins.policy.UpdateForClient(ctx, mutation.Confirmer, func(document *prefixpolicy.Document) error {
			return document.SetFreshness(request.Prefix, request.Rule)
		})
	}
	if err == nil {
		err = s.pins.protocol.ApplyPolicy(ctx, s.pins.policy.GetLatest().GetFreshness()) // S14
	}
	if err == nil {
		err = s.pins.policy.VerifyFreshness(ctx, request.Prefix, request.Rule)
	}
	// The removal of a rule can put its prefix under an immutable one too.
	if rule := s.pins.protocol.GetPolicy().FindRule(request.Prefix); err == nil && rule != nil && rule.IsImmutable {
		err = s.waitForWrites(ctx, request.Prefix)
	}
	return struct{}{}, err
}

// waitForWrites returns once the members' overwrites and deletes under prefix that have missed its rule have ended.
func (s *Service) waitForWrites(ctx context.Context, prefix object.Path) error {
	if err := callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
		remote := s.workers.GetRemote(address)
		if remote == nil {
			return s.pins.WaitForWrites(ctx, prefix)
		}
		_, err := native.CallMethod[struct{}](ctx, remote, native.WaitForWritesCall, prefix)
		return err
	}); err != nil {
		return toObjectError(err)
	}
	return nil
}

func (s *Service) serveListFreshness(ctx context.Context, caller *auth.Key, readsStore bool) (_ []freshness.Rule, err error) {
	policy := s.pins.protocol.GetPolicy()
	if readsStore {
		policy, err = s.pins.readFreshness(ctx)
	}
	return slices.DeleteFunc(slices.Clone(policy.GetRules()), func(rule freshness.Rule) bool { return !isRuleVisible(caller, rule.Prefix) }), err
}

func (s *Service) registerFreshnessCalls(server *native.Server) {
	native.RegisterMutation(server, setFreshnessCall, auth.Read, s.serveSetFreshness)
	native.RegisterMethod(server, listFreshnessCall, auth.Read, s.serveListFreshness)
	native.RegisterMethod(server, native.FindImmutablePathCall, auth.Read, s.serveFindImmutablePath)
}

// SetFreshness gives prefix the rule, or removes its rule if that is nil. It returns once no worker can answer under the
// earlier rules or still waits for a write that an immutable rule forbids. It needs write access to every bucket.
func SetFreshness(ctx context.Context, workers *router.Router, prefix object.Path, rule *freshness.Rule) error {
	_, err := changePolicy[struct{}](ctx, workers, setFreshnessCall, freshnessRequest{prefix, rule})
	return err
}

// ListFreshness returns the rules that concern the caller, in the order of their prefixes.
func ListFreshness(ctx context.Context, workers *router.Router) ([]freshness.Rule, error) {
	return callAnyWorker[[]freshness.Rule](ctx, workers, listFreshnessCall, true)
}

// FindFreshness returns the rule that a worker applies to prefix, or nil. It needs no store.
func FindFreshness(ctx context.Context, workers *router.Router, prefix object.Path) (*freshness.Rule, error) {
	rules, err := callAnyWorker[[]freshness.Rule](ctx, workers, listFreshnessCall, false)
	return (&freshness.Policy{Rules: rules}).FindRule(prefix), err
}

// RuleClient has ListFreshness and SetFreshness as methods.
type RuleClient struct{ Workers *router.Router }

// ListRules is ListFreshness.
func (c RuleClient) ListRules(ctx context.Context) ([]freshness.Rule, error) {
	return ListFreshness(ctx, c.Workers)
}

// SetRule is SetFreshness.
func (c RuleClient) SetRule(ctx context.Context, prefix object.Path, rule *freshness.Rule) error {
	return SetFreshness(ctx, c.Workers, prefix, rule)
}
