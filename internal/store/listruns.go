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

// Nearly all the text of a refresh is what the previous listing had, and hashing it takes a third of the time of parsing it.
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
	// parsedStart is the offset in listParser.parsed of the run's first entry or, if isKnown, of the next entry that was parsed.
	parsedStart int
	// isKnown means that the offsets are those in runFinder.known. Otherwise they are those in listParser.parsed.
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

// skipKnownRun returns the known run with which text starts, or nil. text follows the start tag of an object. Under the
// other encoding of keys, equal text has other entries.
func (f *runFinder) skipKnownRun(text string, parsedSize int, isURLEncoded bool) *object.EntryRun {
	if len(f.candidates) == 0 {
		return nil
	}
	keyHash := hashFirstKey(text)
	for index := range f.candidates {
		run := &f.candidates[index]
		isCandidate := run.KeyHash == keyHash && run.IsURLEncoded == isURLEncoded && int(run.TextSize) <= len(text)
		if isCandidate && computeDigest(text[:run.TextSize]) == run.Digest {
			f.closeRun()
			f.runs, f.candidates = append(f.runs, pageRun{*run, parsedSize, true}), f.candidates[index+1:]
			f.knownCount += int(run.Count)
			return run
		}
	}
	return nil
}

// addParsedObject records the object that is the part of text before rest, and whose entry is from start to end.
func (f *runFinder) addParsedObject(text, rest string, start, end int) {
	if f.open.Count == 0 {
		f.open.parsedStart, f.open.Start, f.openText = start, uint32(start), text
	}
	f.open.LastStart, f.open.End, f.open.TextSize = uint32(start), uint32(end), uint32(len(f.openText)-len(rest))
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

// joinRuns returns the entries and the runs of a page without common prefixes. parsed has the entries that no known run
// has. If the known page has the same entries in sequence, the result aliases them.
func (f *runFinder) joinRuns(parsed object.Entries, isURLEncoded bool) (joined object.Entries, runs []object.EntryRun) {
	var parts [][]byte
	// The parts have parsedEnd bytes of parsed, and knownSize of the known page.
	parsedEnd, knownSize, knownStart := 0, 0, 0
	runs = slices.Grow(runs, len(f.runs))
	for _, run := range f.runs {
		start := run.parsedStart + knownSize
		if run.isKnown {
			parts = append(parts, parsed[parsedEnd:run.parsedStart], f.known.Entries[run.Start:run.End])
			parsedEnd, knownSize, knownStart = run.parsedStart, knownSize+int(run.End-run.Start), int(run.Start)-start
		}
		run.IsURLEncoded = isURLEncoded
		runs = append(runs, run.MoveTo(start))
	}
	parts = append(parts, parsed[parsedEnd:])
	if len(runs) > 0 && knownStart >= 0 && hasParts(f.known.Entries[knownStart:], parts) {
		return slices.Clip(f.known.Entries[knownStart : knownStart+len(parsed)+knownSize]), runs
	}
	// Unlike slices.Concat, bytes.Join does not clear the memory first.
	return bytes.Join(parts, nil), runs
}

// hasParts reports whether entries starts with the concatenation of parts. A part that aliases its position is not read.
func hasParts(entries object.Entries, parts [][]byte) bool {
	for _, part := range parts {
		if !bytes.HasPrefix(entries, part) {
			return false
		}
		entries = entries[len(part):]
	}
	return true
}
