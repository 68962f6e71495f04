package preload

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

// Workers merge their whole sets of rules. Each also keeps a version vector: for each process that has made a pin, the
// highest revision that it has merged. A worker whose vector covers a pin that it lacks has seen that pin's removal, even
// if it has forgotten the removal's rule.

const (
	// MaxPinCount is the limit on pinned prefixes. As many removals are remembered, for the pins that a worker has never seen.
	MaxPinCount = 1024
	// maxOriginCount is the limit on the entries of the version vector. Those with the lowest revisions are forgotten.
	maxOriginCount = 16384
	// vectorPrefix matches no path. An entry of the version vector is encoded as its removal, which earlier releases accept.
	vectorPrefix = "/"
)

// pinRule is the latest pin or unpin of a prefix. Of two rules for one prefix the higher revision wins, then the pin.
type pinRule struct {
	Prefix   []byte `json:"prefix"` // not a string, because a key need not be UTF-8
	IsPinned bool   `json:"is_pinned"`
	Revision uint64 `json:"revision"`
	// Origin is the process that has made a pin, or that of an entry of the version vector. It is 0 for a removal, and in
	// the rules of earlier releases.
	Origin uint64 `json:"origin,omitempty"`
}

func (r pinRule) supersedes(other pinRule) bool {
	return r.Revision > other.Revision || r.Revision == other.Revision && r.IsPinned && (!other.IsPinned || r.Origin > other.Origin)
}

// ruleSet is the state that workers exchange and save.
type ruleSet struct {
	rules map[object.Path]pinRule
	// seenRevisions is the version vector, by origin.
	seenRevisions map[uint64]uint64
}

func decodeRules(encoded []pinRule) ruleSet {
	set := ruleSet{map[object.Path]pinRule{}, map[uint64]uint64{}}
	for _, rule := range encoded {
		if !rule.IsPinned && rule.Origin != 0 {
			set.seenRevisions[rule.Origin] = rule.Revision
		} else {
			set.rules[object.Path(rule.Prefix)] = rule
		}
	}
	return set
}

// hasRemoved reports whether rule is a pin that s has merged and no longer has.
func (s ruleSet) hasRemoved(rule pinRule) bool {
	return rule.Origin != 0 && rule.Revision <= s.seenRevisions[rule.Origin] && !s.rules[object.Path(rule.Prefix)].IsPinned
}

func mergeRuleSets(first, second ruleSet) ruleSet {
	merged := decodeRules(nil)
	for _, pair := range [...][2]ruleSet{{first, second}, {second, first}} {
		for prefix, rule := range pair[0].rules {
			if !pair[1].hasRemoved(rule) && rule.supersedes(merged.rules[prefix]) {
				merged.rules[prefix] = rule
			}
		}
		for origin, revision := range pair[0].seenRevisions {
			merged.seenRevisions[origin] = max(merged.seenRevisions[origin], revision)
		}
	}
	merged.enforceLimits()
	return merged
}

func (s ruleSet) enforceLimits() {
	removals := slices.DeleteFunc(slices.Collect(maps.Keys(s.rules)), func(prefix object.Path) bool { return s.rules[prefix].IsPinned })
	for _, prefix := range selectOldest(removals, MaxPinCount, func(prefix object.Path) uint64 { return s.rules[prefix].Revision }) {
		delete(s.rules, prefix)
	}
	origins := slices.Collect(maps.Keys(s.seenRevisions))
	for _, origin := range selectOldest(origins, maxOriginCount, func(origin uint64) uint64 { return s.seenRevisions[origin] }) {
		delete(s.seenRevisions, origin)
	}
}

// selectOldest returns all keys but the keptCount with the highest revisions. Every worker selects the same ones.
func selectOldest[Key cmp.Ordered](keys []Key, keptCount int, getRevision func(Key) uint64) []Key {
	if len(keys) <= keptCount {
		return nil
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Or(cmp.Compare(getRevision(b), getRevision(a)), cmp.Compare(a, b)) })
	return keys[keptCount:]
}

// Pins is a worker's copy of the cluster's pin rules. It is saved in a file.
type Pins struct {
	fileName string
	logger   *slog.Logger
	// origin differs at each start, because the file can be older than the revisions that other workers have merged.
	origin uint64

	mu sync.Mutex
	ruleSet
}

// LoadPins reads fileName. If that fails, the rules come from the other workers.
func LoadPins(fileName string, logger *slog.Logger) *Pins {
	p := &Pins{fileName: fileName, logger: logger, origin: 1 + rand.Uint64N(math.MaxUint64), ruleSet: decodeRules(nil)}
	var rules []pinRule
	content, err := os.ReadFile(fileName)
	if err == nil {
		err = json.Unmarshal(content, &rules)
	}
	if err == nil {
		p.merge(rules)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the pins", "path", fileName, "error", err)
	}
	for prefix, rule := range p.rules {
		if rule.IsPinned && rule.Origin == 0 { // of an earlier release
			p.setRule(prefix, true, rule.Revision)
		}
	}
	if p.seenRevisions[p.origin] != 0 {
		p.save()
	}
	return p
}

func (p *Pins) save() {
	content, err := json.Marshal(p.getRules())
	if err == nil {
		err = renameio.WriteFile(p.fileName, content, 0o600)
	}
	if err != nil {
		p.logger.Warn("cannot save the pins; after a restart they come from the other workers", "path", p.fileName, "error", err)
	}
}

// GetPrefixes returns the pinned prefixes in order.
func (p *Pins) GetPrefixes() (prefixes []object.Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for prefix, rule := range p.rules {
		if rule.IsPinned {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

// getRules returns the argument of another worker's merge.
func (p *Pins) getRules() []pinRule {
	p.mu.Lock()
	defer p.mu.Unlock()
	rules := slices.Collect(maps.Values(p.rules))
	for origin, revision := range p.seenRevisions {
		rules = append(rules, pinRule{Prefix: []byte(vectorPrefix), Revision: revision, Origin: origin})
	}
	return rules
}

// merge needs all rules of a worker, since a missing pin can mean its removal.
func (p *Pins) merge(rules []pinRule) (hasChanged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.ruleSet
	p.ruleSet = mergeRuleSets(previous, decodeRules(rules))
	return !maps.Equal(previous.seenRevisions, p.seenRevisions) || !maps.EqualFunc(previous.rules, p.rules, func(a, b pinRule) bool {
		return a.Revision == b.Revision && a.IsPinned == b.IsPinned && a.Origin == b.Origin
	})
}

// addRules pins or unpins prefixes, with a higher revision than any that p has. The wall clock orders them after the rules of
// stopped workers.
func (p *Pins) addRules(prefixes []object.Path, isPinned bool) (hasChanged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lastRevision := uint64(max(time.Now().UnixMicro(), 0))
	for _, rule := range p.rules {
		lastRevision = max(lastRevision, rule.Revision)
	}
	for _, revision := range p.seenRevisions {
		lastRevision = max(lastRevision, revision)
	}
	for _, prefix := range prefixes {
		p.setRule(prefix.Clone(), isPinned, lastRevision+1)
	}
	p.enforceLimits()
	return len(prefixes) > 0
}

func (p *Pins) setRule(prefix object.Path, isPinned bool, revision uint64) {
	rule := pinRule{Prefix: []byte(prefix), IsPinned: isPinned, Revision: revision}
	if isPinned {
		rule.Origin, p.seenRevisions[p.origin] = p.origin, max(p.seenRevisions[p.origin], revision)
	}
	p.rules[prefix] = rule
}
