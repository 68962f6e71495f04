package prefixpolicy

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueDeletedPolicyUndoesRuleInTransit(t *testing.T) {
	objects := new(controlObject)
	store := NewStore(objects)
	var inForce *freshness.Policy
	store.GetInForce = func() *freshness.Policy { return inForce }
	check(t, store.Update(t.Context(), func(d *Document) error { return d.SetFreshness("bucket/a/", &freshness.Rule{Prefix: "bucket/a/"}) }))
	proposed := store.GetLatest().GetFreshness()

	objects.data, objects.etag = nil, object.ETag{}
	check(t, store.Update(t.Context(), func(d *Document) error { return d.SetPinned([]object.Path{"bucket/b/"}, true) }))
	inForce = proposed // The ring adopts the rule, and its command succeeds.
	_, err := store.Reconcile(t.Context())
	check(t, err)
	knownissue.Check(t, inForce.SelectNewer(store.GetLatest().GetFreshness()).FindRule("bucket/a/key") != nil,
		"the deletion of policy.json ends no rule whose command has succeeded")
}
