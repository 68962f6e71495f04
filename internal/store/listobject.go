package store

import (
	"math"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// This file reads the objects of a listing. A store gives nearly all of them the same elements, so only the first is
// tokenized. The markup around the values of each later one is compared with that of its predecessor.

// The values of an object, in the order in which stores send them.
const (
	keyField = iota
	timeField
	etagField
	sizeField
	fieldCount
)

// objectMarkup is the text of an object after its start tag, without its values. The zero value matches no object.
type objectMarkup struct {
	// before[field] precedes that value, and the last part ends the object. The quotes of the ETag are markup.
	before [fieldCount + 1]string
	class  object.StorageClass
}

// valueBounds is the offsets of a value in the text of its object.
type valueBounds struct{ start, end int }

// readObject reads any object after its start tag, and records its markup.
func (p *listParser) readObject(parent element) {
	text := p.rest
	var entry object.Entry
	var bounds [fieldCount]valueBounds
	readValue := func(child element) valueBounds {
		start := len(text) - len(p.rest)
		return valueBounds{start, start + len(p.readRawText(child))}
	}
	for child, ok := p.readChild(parent); ok; child, ok = p.readChild(parent) {
		switch child.name {
		case "Key":
			bounds[keyField] = readValue(child)
		case "LastModified":
			bounds[timeField] = readValue(child)
		case "ETag":
			bounds[etagField] = readValue(child)
		case "Size":
			bounds[sizeField] = readValue(child)
		case "StorageClass":
			entry.StorageClass = object.ParseStorageClass(p.readRawText(child))
		default:
			p.skipElement(child, 2)
		}
	}
	getValue := func(field int) string { return text[bounds[field].start:bounds[field].end] }
	parsedTime, timeErr := p.times.parse(getValue(timeField))
	size, sizeErr := strconv.ParseInt(getValue(sizeField), 10, 64)
	etag := getValue(etagField)
	entry.Key, entry.ETag, entry.Size, entry.LastModified = getValue(keyField), object.ParseETag(p.resolveReferences(etag)), size, parsedTime
	if !entry.Exists() || len(entry.ETag.Opaque) > object.MaxKeyLength || size < 0 || sizeErr != nil || timeErr != nil {
		p.failf("key %q lacks a valid ETag, Size or LastModified", entry.Key)
	}
	p.addObject(&entry)
	for _, quote := range [...]string{"&quot;", "&#34;", `"`, ""} {
		if len(etag) > 2*len(quote) && strings.HasPrefix(etag, quote) && strings.HasSuffix(etag, quote) && entry.Key != "" {
			bounds[etagField].start, bounds[etagField].end = bounds[etagField].start+len(quote), bounds[etagField].end-len(quote)
			p.markup = newObjectMarkup(text[:len(text)-len(p.rest)], bounds, entry.StorageClass)
			break
		}
	}
}

// newObjectMarkup returns the zero value if the values are in another order.
func newObjectMarkup(text string, bounds [fieldCount]valueBounds, class object.StorageClass) objectMarkup {
	markup, end := objectMarkup{class: class}, 0
	for field, value := range bounds {
		if value.start <= end {
			return objectMarkup{}
		}
		markup.before[field], end = text[end:value.start], value.end
	}
	markup.before[fieldCount] = text[end:]
	return markup
}

// readSimilarObject reads an object that has p.markup and values in their usual forms. Otherwise it consumes nothing.
func (p *listParser) readSimilarObject() bool {
	before := &p.markup.before
	rest, ok := strings.CutPrefix(p.rest, before[keyField])
	keyLength := strings.IndexByte(rest, '<')
	if !ok || keyLength < 0 || before[keyField] == "" {
		return false
	}
	var entry object.Entry
	entry.Key, entry.StorageClass = rest[:keyLength], p.markup.class
	if rest, ok = strings.CutPrefix(rest[keyLength:], before[timeField]); !ok || len(rest) < len(listTimeLayout) {
		return false
	}
	var err error
	if entry.LastModified, err = p.times.parse(rest[:len(listTimeLayout)]); err != nil {
		return false
	}
	if rest, ok = strings.CutPrefix(rest[len(listTimeLayout):], before[etagField]); !ok {
		return false
	}
	if rest, ok = entry.ETag.CutDigest(rest); !ok {
		return false
	}
	if rest, ok = strings.CutPrefix(rest, before[sizeField]); !ok {
		return false
	}
	digitCount := 0
	for ; digitCount < len(rest) && rest[digitCount]-'0' < 10 && entry.Size < math.MaxInt64/10; digitCount++ {
		entry.Size = 10*entry.Size + int64(rest[digitCount]-'0')
	}
	if rest, ok = strings.CutPrefix(rest[digitCount:], before[fieldCount]); !ok || digitCount == 0 {
		return false
	}
	p.rest = rest
	p.addObject(&entry)
	return true
}
