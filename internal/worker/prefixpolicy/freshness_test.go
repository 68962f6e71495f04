package prefixpolicy

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestFreshnessIsIndependentOfPinsAndOutlivesTheObject(t *testing.T) {
	objects := &controlObject{data: []byte(`{"format_version":1,"version":7,"rules":{"bucket/a/b/":{"pin":true}}}`), etag: object.ParseETag("old")}
	store := NewStore(objects)
	var inForce *freshness.Policy
	store.GetInForce = func() *freshness.Policy { return inForce }
	apply := func(prefix object.Path, rule *freshness.Rule, expectedVersion uint64, expectedRules ...freshness.Rule) {
		t.Helper()
		check(t, store.Update(t.Context(), func(d *Document) error { return d.SetFreshness(prefix, rule) }))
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

func TestRuleWithoutAVersionApplies(t *testing.T) {
	document, err := decodeDocument([]byte(`{"format_version":2,"rules":{"bucket/a/":{"staleness":"0"}}}`))
	if check(t, err); !document.GetFreshness().FindRule("bucket/a/b").IsStrict() {
		t.Errorf("the policy is %v, expected a strict rule", document.GetFreshness())
	}
}

// slowObject answers each read a second after it has taken effect.
type slowObject struct{ controlObject }

func (s *slowObject) ReadObject(ctx context.Context, name object.Path, knownETag object.ETag) ([]byte, object.ETag, error) {
	defer time.Sleep(time.Second)
	return s.controlObject.ReadObject(ctx, name, knownETag)
}

func TestConcurrentRefreshesShareALaterRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, startedAt := new(slowObject), time.Now()
		store := NewStore(objects)
		var group sync.WaitGroup
		group.Go(func() { _ = store.Refresh(t.Context()) })
		synctest.Wait()
		check(t, setPinned(t, &objects.controlObject, true, "bucket/a/"))
		for range 10 {
			group.Go(func() {
				if err := store.Refresh(t.Context()); err != nil || len(store.GetLatest().Rules) != 1 {
					t.Errorf("a refresh returned %v with the rules %v, expected the earlier pin", err, store.GetLatest().Rules)
				}
			})
		}
		if group.Wait(); time.Since(startedAt) != 2*time.Second {
			t.Errorf("the refreshes took %v, expected the 2s of two reads", time.Since(startedAt))
		}
	})
}

func TestFreshnessRulesHaveALimit(t *testing.T) {
	document := Document{FreshnessVersion: 1}.clone()
	for _, prefix := range generatePrefixes(MaxFreshnessRuleCount) {
		document.setFreshnessField(escapePrefix(prefix), &freshness.Rule{})
	}
	if err := document.SetFreshness("bucket/more", &freshness.Rule{}); !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("a rule beyond the limit returned %v, expected ErrInvalidArgument", err)
	}
}

func TestEveryUpdateReconcilesTheDocumentWithTheRing(t *testing.T) {
	inForce := &freshness.Policy{Version: 5, Rules: []freshness.Rule{{Prefix: "bucket/ring/"}}}
	fromFile := &freshness.Policy{Version: 6, Rules: []freshness.Rule{{Prefix: "bucket/file/"}}}
	for name, testCase := range map[string]struct {
		data     []byte
		expected *freshness.Policy
	}{
		"deleted":  {nil, inForce},
		"restored": {[]byte(`{"format_version":3,"freshness_version":2,"rules":{"bucket/file/":{"staleness":"0"}}}`), fromFile},
		"edited":   {[]byte(`{"format_version":3,"freshness_version":5,"rules":{"bucket/file/":{"staleness":"0"}}}`), fromFile},
		"newer":    {[]byte(`{"format_version":3,"freshness_version":6,"rules":{"bucket/file/":{"staleness":"0"}}}`), fromFile},
	} {
		objects := &controlObject{data: testCase.data}
		if testCase.data != nil {
			objects.etag = object.ParseETag("old")
		}
		store := NewStore(objects)
		store.GetInForce = func() *freshness.Policy { return inForce }
		check(t, store.Update(t.Context(), func(d *Document) error { return d.SetPinned([]object.Path{"bucket/a/"}, true) }))
		hasDiffered, err := store.Reconcile(t.Context())
		if actual := store.GetLatest().GetFreshness(); hasDiffered || err != nil || objects.writeCount != 1 || !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("%s: the policy is %v after %d writes (%v), expected %v after 1", name, actual, objects.writeCount, err, testCase.expected)
		}
	}
}
