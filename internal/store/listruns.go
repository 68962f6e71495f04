package store

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/highwayhash"

	"github.com/loxbridge/ringcache/internal/object"
)

// Nearly all the text of a refresh is what the previous listing had, and hashing it takes a tenth of the time of parsing it.
// Equal text has equal entries. It is compared in runs of entries, not in pages, so a change costs the parse of one run,
// and the pages of the two listings can start at different keys. journal/unchanged-pages.md has the measurements.

// A run has from minRunLength to maxRunLength entries. Shorter ones would accumulate where page boundaries move.
const minRunLength, maxRunLength = 8, 64

// digestKey keeps whoever writes to the store from constructing two texts with one digest.
var digestKey = func() (key [highwayhash.Size]byte) {
	rand.Read(key[:])
	return key
}()

func computeDigest(text string) [highwayhash.Size128]byte {
	return highwayhash.Sum128(unsafe.Slice(unsafe.StringData(text), len(text)), digestKey[:])
}

// pageRun is a run of the page that is being parsed.
type pageRun struct {
	object.EntryRun
	// keyIndex is the index in listParser.keys of the run's first entry or, if isKnown, of the next entry that was parsed.
	keyIndex int
	// isKnown means that the offsets are those in runFinder.known. Otherwise mergeEntries sets them.
	isKnown bool
}

// runFinder divides the objects of a response into runs.
type runFinder struct {
	// known is ListRequest.Known, and candidates is its runs after the latest one that the response has repeated.
	known      *object.ListPage
	candidates []object.EntryRun
	runs       []pageRun
	// knownCount is the entries of the known runs.
	knownCount int
	// open is the run to which parsed entries are being added, and openText is the document from its start on.
	open     pageRun
	openText string
}

func hashFirstKey(text string) uint32 {
	key, _, _ := strings.Cut(text, "</Key>")
	return uint32(xxhash.Sum64String(key))
}

// skipKnownRun returns the length of the known run with which text starts, or 0. text follows the start tag of an object.
func (f *runFinder) skipKnownRun(text string, keyIndex int) (textSize int) {
	if len(f.candidates) == 0 {
		return 0
	}
	keyHash := hashFirstKey(text)
	for index := range f.candidates {
		run := &f.candidates[index]
		if run.KeyHash == keyHash && int(run.TextSize) <= len(text) && computeDigest(text[:run.TextSize]) == run.Digest {
			f.closeRun()
			f.runs, f.candidates = append(f.runs, pageRun{*run, keyIndex, true}), f.candidates[index+1:]
			f.knownCount += int(run.Count)
			return int(run.TextSize)
		}
	}
	return 0
}

// addParsedObject records the object at keyIndex, which is the part of text that precedes rest.
func (f *runFinder) addParsedObject(text, rest string, keyIndex int) {
	if f.open.Count == 0 {
		f.open.keyIndex, f.openText = keyIndex, text
	}
	f.open.TextSize = uint32(len(f.openText) - len(rest))
	if f.open.Count++; f.open.Count == maxRunLength {
		f.closeRun()
	}
}

func (f *runFinder) closeRun() {
	if f.known != nil && f.open.Count >= minRunLength {
		text := f.openText[:f.open.TextSize]
		f.open.KeyHash, f.open.Digest = hashFirstKey(text), computeDigest(text)
		f.runs = append(f.runs, f.open)
	}
	f.open = pageRun{}
}

// hasOtherEncoding reports whether a known run had the other encoding of keys, under which its text has other entries.
func (f *runFinder) hasOtherEncoding(isURLEncoded bool) bool {
	return slices.ContainsFunc(f.runs, func(run pageRun) bool { return run.isKnown && run.IsURLEncoded != isURLEncoded })
}

// joinRuns returns the entries and the runs of a page without common prefixes. parsed has the entries that no known run
// has. If the known page has the same entries in sequence, the result aliases them.
func (f *runFinder) joinRuns(parsed object.Entries, isURLEncoded bool) (joined object.Entries, runs []object.EntryRun) {
	var parts []object.Entries
	var entry object.Entry
	size, keyIndex, knownStart := 0, 0, 0
	// takeParsed moves the entries before endIndex from parsed to parts, and returns the offset of the last one in the result.
	takeParsed := func(endIndex int) (lastStart int) {
		rest := parsed
		for ; keyIndex < endIndex; keyIndex++ {
			lastStart = size + len(parsed) - len(rest)
			rest, _ = rest.DecodeFirst(&entry)
		}
		part := parsed[:len(parsed)-len(rest)]
		parts, size, parsed = append(parts, part), size+len(part), rest
		return lastStart
	}
	runs = make([]object.EntryRun, 0, len(f.runs))
	for _, run := range f.runs {
		takeParsed(run.keyIndex)
		if run.isKnown {
			knownStart, parts = int(run.Start)-size, append(parts, f.known.Entries[run.Start:run.End])
			run.EntryRun, size = run.MoveTo(size), size+int(run.End-run.Start)
		} else {
			run.Start, run.IsURLEncoded = uint32(size), isURLEncoded
			run.LastStart = uint32(takeParsed(keyIndex + int(run.Count)))
			run.End = uint32(size)
		}
		runs = append(runs, run.EntryRun)
	}
	parts, size = append(parts, parsed), size+len(parsed)
	if knownStart >= 0 && hasParts(f.known.Entries[knownStart:], parts) {
		return slices.Clip(f.known.Entries[knownStart : knownStart+size]), runs
	}
	return slices.Concat(parts...), runs
}

// hasParts reports whether entries starts with the concatenation of parts. A part that aliases its position is not read.
func hasParts(entries object.Entries, parts []object.Entries) bool {
	for _, part := range parts {
		if !bytes.HasPrefix(entries, part) {
			return false
		}
		entries = entries[len(part):]
	}
	return true
}

// checkRunOrder verifies that each run of page follows the entry before it, and precedes the entry after it.
func checkRunOrder(page *object.ListPage, startAfter string) error {
	previous, rest, runs := startAfter, page.Entries, page.Runs
	for len(rest) > 0 {
		if key := rest.GetFirstKey(); key <= previous {
			return newOrderError(key, previous)
		}
		if len(runs) > 0 && int(runs[0].Start) == len(page.Entries)-len(rest) {
			rest, runs = page.Entries[runs[0].LastStart:], runs[1:]
		}
		var entry object.Entry
		rest, _ = rest.DecodeFirst(&entry)
		previous = entry.Key
	}
	return nil
}
