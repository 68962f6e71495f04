// Package prefixpolicy keeps the cluster's per-prefix rules in one object under the control prefix. Every change is a
// conditional PUT, so the rules have one history, and no worker can bring back a rule that was removed while it was away.
package prefixpolicy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// ObjectName is the name of the Document under the control prefix.
	ObjectName = "policy.json"
	// FormatVersion must increase with each new field, because a worker that rewrites the Document would drop that field.
	FormatVersion = 3
	// MaxPinCount is the limit on pinned prefixes.
	MaxPinCount = 1024
)

// Document is the content of policy.json. An absent object is a Document without rules.
type Document struct {
	FormatVersion int `json:"format_version"`
	// Version increases with each write, so no two writes have one ETag.
	Version uint64 `json:"version"`
	// FreshnessVersion increases with each change of a freshness rule. The ring adopts only a higher one than it has.
	FreshnessVersion uint64 `json:"freshness_version,omitempty"`
	// Rules has no zero Rule.
	Rules     map[escapedPrefix]Rule `json:"rules"`
	PinImport pinImport              `json:"pin_import,omitzero"`
}

// Rule holds the fields of one prefix. Each field applies by itself: a rule that lacks it does not hide that of a shorter prefix.
type Rule struct {
	// IsPinned exempts the blocks under the prefix from eviction.
	IsPinned bool `json:"pin,omitempty"`
	// Staleness, such as "1h30m", or else IsImmutable is the field for freshness.
	Staleness   string `json:"staleness,omitempty"`
	IsImmutable bool   `json:"immutable,omitempty"`
	// QuotaBytes bounds the cached bytes under the prefix in the whole cluster, and ReserveBytes of them are not evicted for others.
	QuotaBytes   int64 `json:"quota_bytes,omitempty"`
	ReserveBytes int64 `json:"reserve_bytes,omitempty"`
}

// escapedPrefix is a prefix as in the path of a URL. JSON text must be UTF-8, and a key need not be.
type escapedPrefix string

func escapePrefix(prefix object.Path) escapedPrefix {
	return escapedPrefix(freshness.EscapePrefix(prefix))
}

func (p escapedPrefix) unescape() (object.Path, error) {
	text, err := url.PathUnescape(string(p))
	return object.Path(text), err
}

// decodeDocument accepts the byte order mark and the encodings that an editor can have saved.
func decodeDocument(data []byte) (document Document, err error) {
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return document, err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return document, err
	}
	if header.FormatVersion < 1 || header.FormatVersion > FormatVersion {
		return document, fmt.Errorf("format_version is %d, expected %d", header.FormatVersion, FormatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&document); err != nil {
		return document, err
	}
	for escaped, rule := range document.Rules {
		prefix, err := escaped.unescape()
		if err != nil || escapePrefix(prefix) != escaped || prefix.ValidatePrefix() != nil {
			return document, fmt.Errorf("rule %q has no valid prefix, expected BUCKET/PREFIX with the escapes of a URL", escaped)
		}
		if parsed, err := rule.parseFreshness(prefix); err != nil {
			return document, fmt.Errorf("rule %q: %w", escaped, err)
		} else if parsed != nil { // A document that was written by hand can lack the version.
			document.FreshnessVersion = max(document.FreshnessVersion, 1)
		}
	}
	return document, document.validateCapacity()
}

// clone returns a copy that can be edited.
func (d Document) clone() Document {
	rules := map[escapedPrefix]Rule{}
	maps.Copy(rules, d.Rules)
	d.Rules, d.PinImport = rules, d.PinImport.clone()
	return d
}

// GetPinnedPrefixes returns the pinned prefixes in order.
func (d Document) GetPinnedPrefixes() (prefixes []object.Path) {
	for escaped, rule := range d.Rules {
		if rule.IsPinned {
			prefix, _ := escaped.unescape() // decodeDocument has checked it.
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

// SetPinned pins or unpins prefixes. d is of no use after an error.
func (d *Document) SetPinned(prefixes []object.Path, isPinned bool) error {
	for _, prefix := range prefixes {
		d.setPinField(escapePrefix(prefix), isPinned)
		d.PinImport.override(escapePrefix(prefix))
	}
	if pinCount := len(d.GetPinnedPrefixes()); isPinned && pinCount > MaxPinCount {
		return object.ErrInvalidArgument.Withf("%d prefixes would be pinned, the limit is %d", pinCount, MaxPinCount)
	}
	return nil
}

func (d *Document) setPinField(prefix escapedPrefix, isPinned bool) {
	d.editRule(prefix, func(rule *Rule) { rule.IsPinned = isPinned })
}

// editRule changes fields of the rule of prefix, and removes a rule that has none left.
func (d *Document) editRule(prefix escapedPrefix, edit func(*Rule)) {
	rule := d.Rules[prefix]
	edit(&rule)
	if d.Rules[prefix] = rule; rule == (Rule{}) {
		delete(d.Rules, prefix)
	}
}
