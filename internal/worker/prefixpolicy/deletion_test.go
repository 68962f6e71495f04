package prefixpolicy

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestDeletedPolicyUndoesNoVerifiedRule(t *testing.T) {
	rule := &freshness.Rule{Prefix: "bucket/a/"}
	for isRewrittenEarly, expectedErr := range map[bool]error{true: ErrRuleReplaced, false: nil} {
		objects := new(controlObject)
		store := NewStore(objects)
		var inForce *freshness.Policy
		store.GetInForce = func() *freshness.Policy { return inForce }
		check(t, store.Update(t.Context(), func(d *Document) error { return d.SetFreshness(rule.Prefix, rule) }))
		proposed := store.GetLatest().GetFreshness()

		objects.data, objects.etag = nil, object.ETag{}
		if isRewrittenEarly {
			check(t, store.Update(t.Context(), func(d *Document) error { return d.SetPinned([]object.Path{"bucket/b/"}, true) }))
		}
		inForce = proposed // The ring adopts the rule.
		verifyErr := store.VerifyFreshness(t.Context(), rule.Prefix, rule)
		_, err := store.Reconcile(t.Context())
		check(t, err)
		hasRule := inForce.SelectNewer(store.GetLatest().GetFreshness()).FindRule("bucket/a/key") != nil
		if !errors.Is(verifyErr, expectedErr) || hasRule != (verifyErr == nil) {
			t.Errorf("the verification returned %v and hasRule is %t, expected %v and a rule only after a success", verifyErr, hasRule, expectedErr)
		}
	}
}
