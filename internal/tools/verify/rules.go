package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// OperationRuleChange sets or removes a freshness rule.
const OperationRuleChange Operation = "rule change"

// RuleClient reads and changes the freshness rules of the cluster.
type RuleClient interface {
	// ListRules returns the rules in the order of their prefixes.
	ListRules(ctx context.Context) ([]freshness.Rule, error)
	// SetRule removes the rule of prefix if rule is nil.
	SetRule(ctx context.Context, prefix object.Path, rule *freshness.Rule) error
}

// errImmutable is the refusal of a write that an immutable rule explains, which is no error of the workload.
var errImmutable = object.ErrAccessDenied.Withf("an immutable rule can have refused the write")

// classifyRefusal returns errImmutable if an immutable rule of path during request explains err, and otherwise err.
func classifyRefusal(request history.Request, path object.Path, err error) error {
	isRefusal := errors.Is(err, object.ErrAccessDenied) || errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EPERM)
	if isRefusal && request.CanBeImmutable(path) {
		return errImmutable
	}
	return err
}

// readOuterRule returns the rule under which the session's directory lies, or nil.
func (s *Session) readOuterRule(ctx context.Context) (*freshness.Rule, error) {
	var rules []freshness.Rule
	err := s.retry(ctx, func(ctx context.Context) (err error) {
		if s.config.Rules != nil {
			rules, err = s.config.Rules.ListRules(ctx)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the freshness rules: %w", err)
	}
	return (&freshness.Policy{Rules: rules}).FindRule(s.root[:len(s.root)-1]), nil
}

func (s *Session) adoptOuterRule(ctx context.Context) (err error) {
	if s.outerRule, err = s.readOuterRule(ctx); s.outerRule != nil {
		s.beginPolicy(s.outerRule.Prefix, s.outerRule)
		s.checker.EndPolicy(s.policy)
	}
	return err
}

// checkOuterRule returns an error if the answers were checked against a rule that someone else has changed.
func (s *Session) checkOuterRule(ctx context.Context) error {
	rule, err := s.readOuterRule(ctx)
	if isSame := rule == s.outerRule || (rule != nil && s.outerRule != nil && *rule == *s.outerRule); err == nil && !isSame {
		return fmt.Errorf("the freshness rule of s3://%s has changed during the run, which can explain the violations", s.config.Prefix)
	}
	return err
}

func (s *Session) beginPolicy(prefix object.Path, rule *freshness.Rule) {
	rules := slices.DeleteFunc(slices.Clone(s.policy.GetRules()), func(other freshness.Rule) bool { return other.Prefix == prefix })
	if rule != nil {
		rules = append(rules, *rule)
	}
	slices.SortFunc(rules, func(a, b freshness.Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	s.policy = &freshness.Policy{Version: s.policy.GetVersion() + 1, Rules: rules}
	s.checker.BeginPolicy(s.policy)
}

// drawRule returns nil for a removal.
func (s *Session) drawRule(prefix object.Path) *freshness.Rule {
	bound := s.config.StalenessBound
	return pickElement(nil, nil, &freshness.Rule{Prefix: prefix, IsImmutable: true}, &freshness.Rule{Prefix: prefix},
		&freshness.Rule{Prefix: prefix, Staleness: bound / pickElement[time.Duration](3, 20)},
		&freshness.Rule{Prefix: prefix, Staleness: min(pickElement(bound*3/2, time.Hour), freshness.MaxStaleness)})
}

// changeRules sets and removes nested rules in the session's directory. It repeats a change until that is acknowledged.
func (s *Session) changeRules(ctx, running context.Context) {
	prefixes := []object.Path{s.root, s.keys.getDirectory(ClassHot) + "a", s.keys.getDirectory(ClassHot) + "b/c/", s.keys.getDirectory(ClassWide) + "05"}
	for _, class := range []KeyClass{ClassHot, ClassWide, ClassQuiet, ClassUnlisted, ClassListed} {
		prefixes = append(prefixes, s.keys.getDirectory(class))
	}
	for ; running.Err() == nil; _ = clock.Sleep(running, rand.N(s.config.StalenessBound/4)) {
		prefix := pickElement(prefixes...)
		rule := s.drawRule(prefix)
		s.beginPolicy(prefix, rule)
		if !slices.Contains(s.changedPrefixes, prefix) {
			s.changedPrefixes = append(s.changedPrefixes, prefix)
		}
		for ; running.Err() == nil; _ = clock.Sleep(running, delayAfterError) {
			start := time.Now()
			requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
			err := s.config.Rules.SetRule(requestCtx, prefix, rule)
			cancel()
			s.recordResult(Result{Target: "rules", Client: "rules", Operation: OperationRuleChange, Start: start, Duration: time.Since(start), Err: err})
			if errors.Is(err, object.ErrAccessDenied) {
				return
			} else if err == nil {
				s.checker.EndPolicy(s.policy)
				break
			}
		}
	}
}

// removeRules removes the rules that changeRules can have set.
func (s *Session) removeRules(ctx context.Context) error {
	for _, prefix := range s.changedPrefixes {
		if err := s.retry(ctx, func(ctx context.Context) error { return s.config.Rules.SetRule(ctx, prefix, nil) }); err != nil {
			return fmt.Errorf("remove the rule of s3://%s: %w", prefix, err)
		}
	}
	return nil
}
