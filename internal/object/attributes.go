package object

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Attributes holds the headers stored with an object (content-type, cache-control, x-amz-meta-*, ...), which a LIST
// does not return. The encoding is one "name: value\r\n" line per header, with lowercase names in sorted order, so the
// value is comparable and can be copied into an HTTP response as it is.
type Attributes string

// NewAttributes encodes headers. It rejects a name or value that is not valid in an HTTP header.
func NewAttributes(headers map[string]string) (Attributes, error) {
	lowercased := make(map[string]string, len(headers))
	for name, value := range headers {
		if name == "" || strings.ContainsFunc(name, isInvalidInName) || strings.ContainsFunc(value, isInvalidInValue) {
			return "", ErrInvalidArgument.Withf("attribute %q with value %q is not a valid HTTP header", name, value)
		}
		lowercased[strings.ToLower(name)] = value
	}
	var encoded strings.Builder
	for _, name := range slices.Sorted(maps.Keys(lowercased)) {
		encoded.WriteString(name + ": " + lowercased[name] + "\r\n")
	}
	return Attributes(encoded.String()), nil
}

func isInvalidInName(r rune) bool {
	return r <= ' ' || r >= 0x7f || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, r)
}

func isInvalidInValue(r rune) bool { return (r < ' ' && r != '\t') || r == 0x7f }

// All iterates over names and values.
func (a Attributes) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for line := range strings.Lines(string(a)) {
			name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": ")
			if !yield(name, value) {
				return
			}
		}
	}
}

// Get returns the value of the lowercase name, or "".
func (a Attributes) Get(name string) string {
	for candidate, value := range a.All() {
		if candidate == name {
			return value
		}
	}
	return ""
}

// With returns a with the lowercase name set to value. Both must be valid in an HTTP header.
func (a Attributes) With(name, value string) Attributes {
	headers := maps.Collect(a.All())
	headers[name] = value
	changed, _ := NewAttributes(headers)
	return changed
}

// Without returns a without the headers for which isOmitted is true.
func (a Attributes) Without(isOmitted func(name, value string) bool) Attributes {
	var kept strings.Builder
	for name, value := range a.All() {
		if !isOmitted(name, value) {
			kept.WriteString(name + ": " + value + "\r\n")
		}
	}
	return Attributes(kept.String())
}

// WithoutStoreHeaders returns a without the attributes for which IsSetByStore is true.
func (a Attributes) WithoutStoreHeaders() Attributes {
	return a.Without(func(name, _ string) bool { return IsSetByStore(name) })
}

// IsSetByStore reports whether the lowercase name is that of an attribute that the store can change without a write.
// A Writer ignores these among the Attributes of a write, and takes them from its Properties.
func IsSetByStore(name string) bool {
	return name == AttributeStorageClass || name == AttributeRestore || name == AttributeArchiveStatus || IsEncryptionHeader(name)
}

// IsEncryptionHeader excludes the headers of SSE-C. No read returns those, and a write that ignored them would store
// the object without the caller's key.
func IsEncryptionHeader(name string) bool {
	suffix, ok := strings.CutPrefix(name, HeaderEncryption)
	return ok && !strings.HasPrefix(suffix, "-customer-")
}

// Info is the metadata of one version.
type Info struct {
	Fingerprint
	Attributes Attributes
}

// IsSameWrite reports whether i and other have one fingerprint and the same attributes, other than those that the store sets.
func (i Info) IsSameWrite(other Info) bool {
	return i.Fingerprint == other.Fingerprint && i.Attributes.WithoutStoreHeaders() == other.Attributes.WithoutStoreHeaders()
}

// HashWrite returns a hash of all that IsSameWrite compares. It is equal in every process, and never 0.
func (i Info) HashWrite() uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%s %d %d %s", i.ETag.Quoted(), i.Size, i.LastModified, i.Attributes.WithoutStoreHeaders())) | 1
}
