package prefixpolicy

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestFreshnessIsIndependentOfPinsAndOutlivesTheObject(t *testing.T) {
	objects := &controlObject{data: []byte(`{"format_version":1,"version":7,"rules":{"bucket/a/b/":{"pin":true}}}`), etag: object.ParseETag("old")}
	store := NewStore(objects)
	var inForce *freshness.Policy
	apply := func(prefix object.Path, rule *freshness.Rule, expectedVersion uint64, expectedRules ...freshness.Rule) {
		t.Helper()
		check(t, store.Update(t.Context(), func(d *Document) error { return d.SetFreshness(prefix, rule, inForce) }))
		reader := NewStore(objects)
		check(t, reader.Refresh(t.Context()))
		inForce = reader.GetLatest().GetFreshness()
		if expected := (&freshness.Policy{Version: expectedVersion, Rules: expectedRules}); !reflect.DeepEqual(inForce, expected) {
			t.Fatalf("the policy is %#v, expected %#v", inForce, expected)
		}
	}
	immutable, strict := freshness.Rule{Prefix: "bucket/a/", IsImmutable: true}, freshness.Rule{Prefix: "bucket/a/b/"}
	apply(immutable.Prefix, &immutable, 1, immutable)
	apply(immutable.Prefix, &immutable, 1, immutable)
	apply(strict.Prefix, &strict, 2, immutable, strict)
	apply(strict.Prefix, nil, 3, immutable)
	expectPins(t, objects, "bucket/a/b/")

	objects.data, objects.etag = nil, object.ETag{}
	hourly := freshness.Rule{Prefix: "bucket/\xff", Staleness: time.Hour}
	apply(hourly.Prefix, &hourly, 4, immutable, hourly)
}

func TestFreshnessRulesHaveALimit(t *testing.T) {
	document := Document{FreshnessVersion: 1}.clone()
	for _, prefix := range generatePrefixes(MaxFreshnessRuleCount) {
		document.setFreshnessField(escapePrefix(prefix), &freshness.Rule{})
	}
	if err := document.SetFreshness("bucket/more", &freshness.Rule{}, nil); !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("a rule beyond the limit returned %v, expected ErrInvalidArgument", err)
	}
}
