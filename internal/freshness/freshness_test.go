package freshness

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestFindRuleReturnsTheLongestPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPath := func() object.Path {
		path := object.Path("bucket/")
		for range random.IntN(5) {
			path += []object.Path{"a", "b", "/", "\xff"}[random.IntN(4)]
		}
		return path
	}
	for range 2000 {
		var prefixes []object.Path
		for range random.IntN(12) {
			prefixes = append(prefixes, drawPath())
		}
		slices.Sort(prefixes)
		policy, path := new(Policy), drawPath()
		var expected *Rule
		for _, prefix := range slices.Compact(prefixes) {
			policy.Rules = append(policy.Rules, Rule{Prefix: prefix})
			if path.HasPrefix(prefix) {
				expected = &Rule{Prefix: prefix}
			}
		}
		if found := policy.FindRule(path); !reflect.DeepEqual(found, expected) {
			t.Fatalf("the rule of %q among %q is %#v, expected %#v", path, prefixes, found, expected)
		}
	}
}

func TestStoredPolicyKeepsEveryByteOfAPrefix(t *testing.T) {
	const expected = `{"version":3,"rules":[{"prefix":"bucket/a%20%25%FF/","staleness_ns":1000000000},{"prefix":"bucket/b","staleness_ns":0,"immutable":true}]}`
	policy, decoded := &Policy{3, []Rule{{"bucket/a %\xff/", time.Second, false}, {"bucket/b", 0, true}}}, new(Policy)
	if data, err := json.Marshal(policy); err != nil || string(data) != expected {
		t.Errorf("the policy is stored as %s (%v), expected %s", data, err, expected)
	}
	if err := json.Unmarshal([]byte(expected), decoded); err != nil || !reflect.DeepEqual(decoded, policy) {
		t.Errorf("the policy is decoded as %#v (%v), expected %#v", decoded, err, policy)
	}
}

func TestImmutableStalenessIsAtMostTwoDays(t *testing.T) {
	for bound, expected := range map[time.Duration]time.Duration{time.Second: 96 * time.Minute, 30 * time.Second: 48 * time.Hour, time.Hour: 48 * time.Hour} {
		if staleness := (&Rule{IsImmutable: true}).GetStaleness(bound); staleness != expected {
			t.Errorf("the staleness for the bound %v is %v, expected %v", bound, staleness, expected)
		}
	}
}
