package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpulimit"
)

// errListOrder marks a listing that is not in byte order. A cache would take a key that it skips as absent.
var errListOrder = errors.New("LIST response is not in byte order")

func newOrderError(key, previous string) error {
	return fmt.Errorf("%w: %q follows %q", errListOrder, key, previous)
}

// listParser turns a ListObjectsV2 response into an object.ListPage. Its buffers are reused between pages.
type listParser struct {
	xmlScanner
	runFinder
	// keys and prefixes hold the names as sent, since EncodingType can follow them.
	keys, prefixes        []object.Entry
	isTruncated, keyCount string
	nextToken             string
	isURLEncoded          bool
	decodedNames          []byte
	times                 timeParser
	// parsed has the encoded entries of keys and prefixes.
	parsed object.Entries
}

var listParsers = sync.Pool{New: func() any { return new(listParser) }}

// parseListPage returns a page that does not alias document.
func parseListPage(document []byte, request object.ListRequest) (object.ListPage, error) {
	p := listParsers.Get().(*listParser)
	defer func() {
		*p = listParser{
			runFinder: runFinder{runs: p.runs[:0]}, keys: p.keys[:0], prefixes: p.prefixes[:0], decodedNames: p.decodedNames[:0],
			parsed: p.parsed[:0],
		}
		listParsers.Put(p)
	}()
	p.rest, p.known = asString(document), request.Known
	if p.known != nil {
		p.candidates = p.known.Runs
	}
	p.readResult()
	// Common prefixes can belong inside a known run.
	if p.knownCount > 0 && (len(p.prefixes) > 0 || p.hasOtherEncoding(p.isURLEncoded)) {
		request.Known = new(object.ListPage)
		return parseListPage(document, request)
	}
	p.decodeNames(p.keys)
	p.decodeNames(p.prefixes)
	if p.err != nil {
		return object.ListPage{}, fmt.Errorf("LIST response is malformed: %w", p.err)
	}
	page := object.ListPage{Count: len(p.keys) + len(p.prefixes) + p.knownCount}
	switch {
	case p.isTruncated == "true" && p.nextToken != "" && p.nextToken != request.Token:
		page.NextToken = p.nextToken
	case p.isTruncated != "false":
		return object.ListPage{}, fmt.Errorf("LIST response has IsTruncated %q and no new continuation token", p.isTruncated)
	}
	// Some stores leave common prefixes out of KeyCount.
	if count, err := strconv.Atoi(p.keyCount); (err == nil && count > page.Count) || page.Count > request.MaxKeys {
		return object.ListPage{}, fmt.Errorf("LIST response has %d entries, with KeyCount %q and max-keys %d",
			page.Count, p.keyCount, request.MaxKeys)
	}
	if err := p.mergeEntries(&page, request); err != nil {
		return object.ListPage{}, err
	}
	if len(p.runs) == 0 || len(p.prefixes) > 0 {
		page.Entries = append(page.Entries, p.parsed...)
		return page, nil
	}
	page.Entries, page.Runs = p.joinRuns(p.parsed, p.isURLEncoded)
	return page, checkRunOrder(&page, request.StartAfter)
}

// entriesPerYield entries take about 50 µs to parse.
const entriesPerYield = 200

func (p *listParser) readResult() {
	p.skipDeclaration()
	root, _ := p.readChild(element{})
	if root.name != "ListBucketResult" {
		p.failf("root element is %q, expected ListBucketResult", root.name)
	}
	for child, ok := p.readChild(root); ok; child, ok = p.readChild(root) {
		switch child.name {
		case "Contents":
			p.readObjects(child)
		case "CommonPrefixes":
			p.readCommonPrefixes(child)
		case "IsTruncated":
			p.isTruncated = p.readRawText(child)
		case "KeyCount":
			p.keyCount = p.readRawText(child)
		case "NextContinuationToken":
			p.nextToken = strings.Clone(p.readText(child))
		case "EncodingType":
			p.isURLEncoded = p.readText(child) == "url"
		case "Error":
			p.failf("it holds an Error element")
		default:
			p.skipElement(child, 1)
		}
	}
	p.skipSpace()
	if p.rest != "" {
		p.failSyntax("the end of the document")
	}
}

func (p *listParser) readCommonPrefixes(parent element) {
	for child, ok := p.readChild(parent); ok; child, ok = p.readChild(parent) {
		if child.name == "Prefix" {
			p.prefixes = append(p.prefixes, object.Entry{Key: p.readRawText(child)})
		} else {
			p.skipElement(child, 2)
		}
	}
}

// readObjects reads the object whose start tag is first, and those that follow it directly.
func (p *listParser) readObjects(first element) {
	if first.isEmpty {
		p.failf("it holds an empty Contents element")
	}
	for hasNext := true; hasNext; hasNext = p.consume("<Contents>") {
		text := p.rest
		if size := p.skipKnownRun(text, len(p.keys)); size > 0 {
			p.rest = text[size:]
		} else {
			p.readObject(first)
			p.addParsedObject(text, p.rest, len(p.keys)-1)
			if len(p.keys)%entriesPerYield == 0 {
				cpulimit.Yield()
			}
		}
		p.skipSpace()
	}
	p.closeRun()
}

func (p *listParser) readObject(parent element) {
	var class object.StorageClass
	// Most stores send exactly these fields in this order, which is faster to match than to tokenize.
	key, lastModified, etag := p.readLeadingFields()
	size := p.readField("<Size>", "</Size>")
	if size == "" {
		// Amazon S3 gives every new object a checksum.
		p.readField("<ChecksumAlgorithm>", "</ChecksumAlgorithm>")
		p.readField("<ChecksumType>", "</ChecksumType>")
		size = p.readField("<Size>", "</Size>")
	}
	p.consume("<StorageClass>STANDARD</StorageClass>")
	parent.isEmpty = p.consume("</Contents>")
	for child, ok := p.readChild(parent); ok; child, ok = p.readChild(parent) {
		switch child.name {
		case "Key":
			key = p.readRawText(child)
		case "LastModified":
			lastModified = p.readRawText(child)
		case "ETag":
			etag = p.readRawText(child)
		case "Size":
			size = p.readRawText(child)
		case "StorageClass":
			class = object.ParseStorageClass(p.readRawText(child))
		default:
			p.skipElement(child, 2)
		}
	}
	p.keys = append(p.keys, object.Entry{Key: key, StorageClass: class})
	entry := &p.keys[len(p.keys)-1]
	parsedTime, timeErr := p.times.parse(lastModified)
	parsedSize, sizeErr := strconv.Atoi(size)
	entry.ETag, entry.Size, entry.LastModified = p.parseETag(etag), int64(parsedSize), parsedTime
	if !entry.Exists() || len(entry.ETag.Opaque) > object.MaxKeyLength || entry.Size < 0 || sizeErr != nil || timeErr != nil {
		p.failf("key %q lacks a valid ETag, Size or LastModified", key)
	}
}

// readLeadingFields consumes an object's Key, LastModified and ETag if they follow each other directly, and otherwise nothing.
// Its tags are constants, whose comparisons are inlined.
func (p *listParser) readLeadingFields() (key, lastModified, etag string) {
	const start, afterKey, afterTime, end = "<Key>", "</Key><LastModified>", "</LastModified><ETag>", "</ETag>"
	rest := p.rest
	if len(rest) < len(start) || rest[:len(start)] != start {
		return "", "", ""
	}
	if key, rest = cutText(rest[len(start):]); len(rest) < len(afterKey) || rest[:len(afterKey)] != afterKey {
		return "", "", ""
	}
	if lastModified, rest = cutText(rest[len(afterKey):]); len(rest) < len(afterTime) || rest[:len(afterTime)] != afterTime {
		return "", "", ""
	}
	if etag, rest = cutText(rest[len(afterTime):]); len(rest) < len(end) || rest[:len(end)] != end {
		return "", "", ""
	}
	p.rest = rest[len(end):]
	return key, lastModified, etag
}

// cutText cuts text before its first tag.
func cutText(text string) (before, rest string) {
	end := max(strings.IndexByte(text, '<'), 0)
	return text[:end], text[end:]
}

func (p *listParser) parseETag(text string) object.ETag {
	for _, quote := range [...]string{"&quot;", "&#34;"} {
		if len(text) > 2*len(quote) && strings.HasPrefix(text, quote) && strings.HasSuffix(text, quote) {
			if etag := object.ParseETag(text[len(quote) : len(text)-len(quote)]); etag.Form != 0 && text[len(quote)] != '"' {
				return etag
			}
		}
	}
	return object.ParseETag(p.resolveReferences(text))
}

// decodeNames resolves XML references and, if the store says that it applied it, URL encoding.
func (p *listParser) decodeNames(entries []object.Entry) {
	for i := range entries {
		name := entries[i].Key
		if strings.IndexByte(name, '&') >= 0 {
			name = strings.Clone(p.resolveReferences(name))
		}
		if p.isURLEncoded && (strings.IndexByte(name, '%') >= 0 || strings.IndexByte(name, '+') >= 0) {
			name = p.decodeURL(name)
		}
		entries[i].Key = name
	}
}

// decodeURL is url.QueryUnescape without an allocation for each name.
func (p *listParser) decodeURL(name string) string {
	start := len(p.decodedNames)
	decoded := append(p.decodedNames, name...) // It is decoded in place.
	end := start
	for i := 0; i < len(name); i, end = i+1, end+1 {
		switch character := name[i]; character {
		case '+':
			decoded[end] = ' '
		case '%':
			if count, _ := hex.Decode(decoded[end:end+1], []byte(name[i+1:min(i+3, len(name))])); count != 1 {
				p.failf("name %q has an invalid URL escape", name)
			}
			i += 2
		default:
			decoded[end] = character
		}
	}
	p.decodedNames = decoded[:end]
	return asString(p.decodedNames[start:])
}

// mergeEntries merges keys and common prefixes into p.parsed, and checks each name against the request.
func (p *listParser) mergeEntries(page *object.ListPage, request object.ListRequest) error {
	keys, prefixes, prefix, previous := p.keys, p.prefixes, request.Prefix.Key(), ""
	for len(keys)+len(prefixes) > 0 {
		var entry *object.Entry
		if len(prefixes) == 0 || (len(keys) > 0 && keys[0].Key < prefixes[0].Key) {
			entry, keys = &keys[0], keys[1:]
		} else {
			entry, prefixes = &prefixes[0], prefixes[1:]
		}
		if err := validateName(entry, prefix, request.Delimiter); err != nil {
			return err
		}
		if entry.Key <= previous {
			return newOrderError(entry.Key, previous)
		}
		previous = entry.Key
		switch {
		case entry.Key > request.StartAfter:
			p.parsed = p.parsed.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
		case entry.IsPrefix() && strings.HasPrefix(request.StartAfter, entry.Key):
			page.Count-- // S3 omits the common prefix that contains start-after, and some other stores list it
		default:
			return fmt.Errorf("%w: %q is not after start-after %q", errListOrder, entry.Key, request.StartAfter)
		}
	}
	return nil
}

func validateName(entry *object.Entry, prefix, delimiter string) error {
	suffix, isUnderPrefix := strings.CutPrefix(entry.Key, prefix)
	if !isUnderPrefix || len(entry.Key) > object.MaxKeyLength {
		return fmt.Errorf("LIST response has %q, expected a name of at most %d bytes under the prefix %q",
			entry.Key, object.MaxKeyLength, prefix)
	}
	index := -1
	if delimiter != "" {
		index = strings.Index(suffix, delimiter)
	}
	if entry.IsPrefix() != (index >= 0) || (index >= 0 && index+len(delimiter) != len(suffix)) {
		return fmt.Errorf("LIST response does not group %q by the delimiter %q under the prefix %q",
			entry.Key, delimiter, prefix)
	}
	return nil
}
