package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpulimit"
)

// errListOrder marks a listing that is not in byte order. A cache would take a key that it skips as absent.
var errListOrder = errors.New("LIST response is not in byte order")

func newOrderError(key, previous string) error {
	return fmt.Errorf("%w: %q follows %q", errListOrder, key, previous)
}

// listParser turns a ListObjectsV2 response into an object.ListPage in one pass. Its buffers are reused between pages.
type listParser struct {
	xmlScanner
	runFinder
	request               *object.ListRequest
	prefix                string
	isTruncated, keyCount string
	nextToken             string
	// EncodingType can follow the names, so they are decoded as assumesURLEncoding says. hasEscapes means that this has mattered.
	isURLEncoded, assumesURLEncoding, hasEscapes bool
	// nameErr is the first invalid name. It does not end the scan, because the assumed encoding can be its cause.
	nameErr     error
	decodedName []byte
	times       timeParser
	markup      objectMarkup
	// parsed has the parsedCount objects that no known run has. lastKey is that of the latest object.
	parsed      object.Entries
	parsedCount int
	lastKey     string
	prefixes    []string
}

var listParsers = sync.Pool{New: func() any { return new(listParser) }}

// parseListPage returns a page that does not alias document.
func parseListPage(document []byte, request object.ListRequest) (object.ListPage, error) {
	p := listParsers.Get().(*listParser)
	defer func() {
		p.reset()
		listParsers.Put(p)
	}()
	hasKnownRuns := request.Known != nil && len(request.Known.Runs) > 0
	p.readDocument(document, &request, !hasKnownRuns || request.Known.Runs[0].IsURLEncoded)
	isMisread := p.isURLEncoded != p.assumesURLEncoding && (p.hasEscapes || p.knownCount > 0)
	hasPrefixInRun := p.knownCount > 0 && len(p.prefixes) > 0
	if p.err == nil && (isMisread || hasPrefixInRun) {
		if hasKnownRuns {
			request.Known = new(object.ListPage)
		}
		p.readDocument(document, &request, p.isURLEncoded)
	}
	if p.err != nil {
		return object.ListPage{}, fmt.Errorf("LIST response is malformed: %w", p.err)
	}
	page := object.ListPage{Count: p.parsedCount + len(p.prefixes) + p.knownCount}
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
	if len(p.prefixes) > 0 {
		p.mergePrefixes(&page)
	} else {
		page.Entries, page.Runs = p.joinRuns(p.parsed, p.isURLEncoded)
	}
	if p.nameErr != nil {
		return object.ListPage{}, p.nameErr
	}
	return page, nil
}

func (p *listParser) reset() {
	*p = listParser{runFinder: runFinder{runs: p.runs[:0]}, decodedName: p.decodedName, parsed: p.parsed[:0]}
}

func (p *listParser) readDocument(document []byte, request *object.ListRequest, assumesURLEncoding bool) {
	p.reset()
	p.rest, p.request, p.prefix, p.assumesURLEncoding = asString(document), request, request.Prefix.Key(), assumesURLEncoding
	if p.known = request.Known; p.known != nil {
		p.candidates = p.known.Runs
	}
	p.readResult()
}

// entriesPerYield entries take about 50 µs to parse.
const entriesPerYield = 512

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
			p.prefixes = append(p.prefixes, strings.Clone(p.decodeName(p.readRawText(child))))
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
		text, start := p.rest, len(p.parsed)
		if run := p.skipKnownRun(text, start, p.assumesURLEncoding); run != nil {
			p.checkOrder(p.known.Entries[run.Start:].GetFirstKey(), p.lastKey)
			p.rest, p.lastKey = text[run.TextSize:], p.known.Entries[run.LastStart:].GetFirstKey()
		} else {
			if !p.readSimilarObject() {
				p.readObject(first)
			}
			p.addParsedObject(text, p.rest, start, len(p.parsed))
			if p.parsedCount%entriesPerYield == 0 {
				cpulimit.Yield()
			}
		}
		p.skipSpace()
	}
	p.closeRun()
}

// addObject appends entry, whose Key is as sent, to p.parsed.
func (p *listParser) addObject(entry *object.Entry) {
	key, start := p.decodeName(entry.Key), len(p.parsed)
	isValid := p.checkName(key, false)
	if p.checkOrder(key, p.lastKey); !isValid {
		key = ""
	}
	p.parsed, p.parsedCount = p.parsed.AppendWithClass(key, entry.Fingerprint, entry.StorageClass), p.parsedCount+1
	p.lastKey = p.parsed[start:].GetFirstKey()
}

// decodeName resolves XML references and the assumed URL encoding. The result is valid until the next call.
func (p *listParser) decodeName(name string) string {
	if !mayHaveEscapes(name) {
		return name
	}
	name = p.resolveReferences(name)
	if strings.IndexByte(name, '+') < 0 && strings.IndexByte(name, '%') < 0 {
		return name
	}
	if p.hasEscapes = true; !p.assumesURLEncoding {
		return name
	}
	// This is url.QueryUnescape without an allocation.
	decoded := p.decodedName[:0]
	for rest := name; rest != ""; {
		literal, escaped, hasEscape := strings.Cut(rest, "%")
		start := len(decoded)
		decoded, rest = append(decoded, literal...), escaped[min(2, len(escaped)):]
		for index := strings.IndexByte(literal, '+'); index >= 0; index = bytes.IndexByte(decoded[start:], '+') {
			start += index
			decoded[start] = ' '
		}
		if hasEscape {
			var character [1]byte
			if count, _ := hex.Decode(character[:], []byte(escaped[:len(escaped)-len(rest)])); count != 1 {
				p.rejectName(fmt.Errorf("LIST response is malformed: name %q has an invalid URL escape", name))
			}
			decoded = append(decoded, character[0])
		}
	}
	p.decodedName = decoded
	return asString(decoded)
}

// mayHaveEscapes is true if name has a byte below ",", as "%", "&" and "+" are. It tests eight at a time.
func mayHaveEscapes(name string) bool {
	const ones = 0x0101010101010101
	if len(name) < 8 {
		return true
	}
	text := unsafe.Slice(unsafe.StringData(name), len(name))
	word := binary.LittleEndian.Uint64(text[len(text)-8:])
	borrows := (word - ','*ones) &^ word
	for ; len(text) > 8; text = text[8:] {
		word = binary.LittleEndian.Uint64(text)
		borrows |= (word - ','*ones) &^ word
	}
	return borrows&(0x80*ones) != 0
}

// mergePrefixes sets the entries of page to the objects and the common prefixes, in order.
func (p *listParser) mergePrefixes(page *object.ListPage) {
	objects, previous := p.parsed, ""
	var skipped object.Entry
	for index, prefix := range p.prefixes {
		if !p.checkName(prefix, true) {
			return
		}
		// S3 omits the common prefix that contains start-after, and some other stores list it.
		if index == 0 && strings.HasPrefix(p.request.StartAfter, prefix) {
			page.Count--
			continue
		}
		p.checkOrder(prefix, previous)
		rest := objects
		for len(rest) > 0 && rest.GetFirstKey() < prefix {
			rest, _ = rest.DecodeFirst(&skipped)
		}
		page.Entries = append(page.Entries, objects[:len(objects)-len(rest)]...).Append(prefix, object.Fingerprint{})
		objects, previous = rest, prefix
	}
	page.Entries = append(page.Entries, objects...)
}

func (p *listParser) rejectName(err error) {
	if p.nameErr == nil {
		p.nameErr = err
	}
}

// checkOrder rejects name unless it follows previous, or start-after if that is empty.
func (p *listParser) checkOrder(name, previous string) {
	switch startAfter := p.request.StartAfter; {
	case previous != "" && name <= previous:
		p.rejectName(newOrderError(name, previous))
	case previous == "" && name <= startAfter:
		p.rejectName(fmt.Errorf("%w: %q is not after start-after %q", errListOrder, name, startAfter))
	}
}

// checkName reports whether the request's prefix and delimiter allow name, and otherwise rejects it.
func (p *listParser) checkName(name string, isPrefix bool) bool {
	suffix, isUnderPrefix := strings.CutPrefix(name, p.prefix)
	if !isUnderPrefix || len(name) > object.MaxKeyLength {
		p.rejectName(fmt.Errorf("LIST response has %q, expected a name of at most %d bytes under the prefix %q",
			name, object.MaxKeyLength, p.prefix))
		return false
	}
	index, delimiter := -1, p.request.Delimiter
	if delimiter != "" {
		index = strings.Index(suffix, delimiter)
	}
	if isPrefix != (index >= 0) || (index >= 0 && index+len(delimiter) != len(suffix)) {
		p.rejectName(fmt.Errorf("LIST response does not group %q by the delimiter %q under the prefix %q", name, delimiter, p.prefix))
		return false
	}
	return true
}
