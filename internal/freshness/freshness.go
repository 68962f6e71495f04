// Package freshness has the per-prefix rules that replace the staleness bound, as the ring document carries them.
package freshness

import (
	"encoding/json"
	"net/url"
	"sort"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// MaxStaleness is the largest Rule.Staleness.
	MaxStaleness = 24 * time.Hour
	// ImmutableFactor is the staleness of an immutable file as a multiple of the staleness bound: 48 hours by default.
	ImmutableFactor = 5760
)

// Rule applies to the paths that start with Prefix, unless a rule has a longer prefix.
type Rule struct {
	Prefix object.Path
	// Staleness is how long a direct overwrite or delete can stay invisible. 0 makes every read strict.
	Staleness time.Duration
	// IsImmutable is the promise that no existing file changes, except for commit markers. Staleness is then 0, and unused.
	IsImmutable bool
}

// IsStrict reports whether r, which can be nil, makes every read strict.
func (r *Rule) IsStrict() bool { return r != nil && r.Staleness == 0 && !r.IsImmutable }

// GetStaleness returns how long a direct change of an existing file can stay invisible under r, which can be nil. New files,
// listings and commit markers have the shorter of this and stalenessBound.
func (r *Rule) GetStaleness(stalenessBound time.Duration) time.Duration {
	switch {
	case r == nil:
		return stalenessBound
	case r.IsImmutable:
		return min(stalenessBound, 2*MaxStaleness/ImmutableFactor) * ImmutableFactor
	}
	return r.Staleness
}

// String describes r without its prefix.
func (r *Rule) String() string {
	switch {
	case r.IsImmutable:
		return "immutable"
	case r.IsStrict():
		return "staleness 0s (strict)"
	}
	return "staleness " + r.Staleness.String()
}

// storedRule is a Rule in JSON. That must be UTF-8, and a key need not be, so Prefix is escaped as in a URL.
type storedRule struct {
	Prefix      string        `json:"prefix"`
	Staleness   time.Duration `json:"staleness_ns"`
	IsImmutable bool          `json:"immutable,omitempty"`
}

// EscapePrefix returns prefix as in the path of a URL.
func EscapePrefix(prefix object.Path) string { return (&url.URL{Path: string(prefix)}).EscapedPath() }

// MarshalJSON implements json.Marshaler.
func (r *Rule) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedRule{EscapePrefix(r.Prefix), r.Staleness, r.IsImmutable})
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *Rule) UnmarshalJSON(data []byte) error {
	var stored storedRule
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	prefix, err := url.PathUnescape(stored.Prefix)
	if *r = (Rule{object.Path(prefix), stored.Staleness, stored.IsImmutable}); err != nil {
		return err
	}
	return r.Validate()
}

// Validate returns object.ErrInvalidArgument unless r can be part of a Policy.
func (r *Rule) Validate() error {
	switch {
	case r.Staleness < 0 || r.Staleness > MaxStaleness:
		return object.ErrInvalidArgument.Withf("the staleness of s3://%s is %v, expected 0 to %v", r.Prefix, r.Staleness, MaxStaleness)
	case r.IsImmutable && r.Staleness != 0:
		return object.ErrInvalidArgument.Withf("s3://%s is immutable and has the staleness %v, expected only one of them", r.Prefix, r.Staleness)
	}
	return r.Prefix.ValidatePrefix()
}

// Policy is all rules of a cluster. It is immutable, and nil is the Policy of version 0, which has no rules.
type Policy struct {
	// Version increases with each change.
	Version uint64 `json:"version"`
	// Rules are in the order of their prefixes, which are distinct.
	Rules []Rule `json:"rules"`
}

// GetVersion returns p.Version.
func (p *Policy) GetVersion() uint64 {
	if p == nil {
		return 0
	}
	return p.Version
}

// GetRules returns p.Rules.
func (p *Policy) GetRules() []Rule {
	if p == nil {
		return nil
	}
	return p.Rules
}

// SelectNewer returns other if it has a higher version than p, and otherwise p.
func (p *Policy) SelectNewer(other *Policy) *Policy {
	if other.GetVersion() > p.GetVersion() {
		return other
	}
	return p
}

// FindRule returns the rule of path, or nil if the staleness bound applies. It does not allocate.
func (p *Policy) FindRule(path object.Path) *Rule {
	for rules := p.GetRules(); len(rules) > 0; {
		index := countThrough(rules, path) - 1
		if index < 0 {
			break
		}
		prefix, length := rules[index].Prefix, 0
		if path.HasPrefix(prefix) {
			return &rules[index]
		}
		// A prefix of path that is before this one is also a prefix of it.
		for prefix[length] == path[length] {
			length++
		}
		rules, path = rules[:index], path[:length]
	}
	return nil
}

// GetRulesAfter returns the rules whose prefixes are after path.
func (p *Policy) GetRulesAfter(path object.Path) []Rule {
	return p.GetRules()[countThrough(p.GetRules(), path):]
}

func countThrough(rules []Rule, path object.Path) int {
	return sort.Search(len(rules), func(index int) bool { return rules[index].Prefix > path })
}
