package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var processStart = time.Now()

func getTime() time.Duration { return time.Since(processStart) }

// generateContent returns length bytes from offset of the object with seed. Every 8 bytes depend on both.
func generateContent(seed uint64, offset, length int64) []byte {
	data := make([]byte, 0, length+16)
	for word := offset / 8; word*8 < offset+length; word++ {
		data = binary.LittleEndian.AppendUint64(data, (seed+uint64(word))*0x9e3779b97f4a7c15)
	}
	return data[min(offset%8, int64(len(data))):][:length]
}

// key is one object and its history.
type key struct {
	name string
	// writeMutex is held during a write, and forever after one with an unknown outcome.
	writeMutex sync.Mutex
	isRetired  atomic.Bool
	mutex      sync.Mutex
	history
	indexByETag map[string]int
}

func newKey(name string) *key {
	return &key{name: name, history: history{writes: []write{{outcome: applied}}}, indexByETag: map[string]int{}}
}

// answer is a response about one key. Its etag is empty if the key is absent, or if lacksETag.
type answer struct {
	etag string
	size int64
	// lacksETag means that the key exists. Unless requestedLength is 0, data is all of its bytes.
	lacksETag bool
	// seedText is the user metadata "seed", if hasAttributes.
	seedText      string
	hasAttributes bool
	// data was read at offset. It has requestedLength bytes, or fewer at the end of the object or after an error.
	data                    []byte
	offset, requestedLength int64
	// readError ended the body early.
	readError error
}

func newContentAnswer(data []byte) answer {
	return answer{lacksETag: true, size: int64(len(data)), data: data, requestedLength: wholeObject}
}

// checkContent compares an answer with the write that has its ETag.
func checkContent(a *answer, w *write) error {
	expectedLength, length := max(0, min(a.requestedLength, w.size-a.offset)), int64(len(a.data))
	switch {
	case a.size != w.size:
		return fmt.Errorf("size is %d, expected %d", a.size, w.size)
	case a.hasAttributes && !w.lacksSeedHeader && a.seedText != strconv.FormatUint(w.seed, 10):
		return fmt.Errorf("user metadata is %q, expected %d", a.seedText, w.seed)
	case length > expectedLength, length < expectedLength && a.readError == nil:
		return fmt.Errorf("read %d bytes at offset %d, expected %d", length, a.offset, expectedLength)
	case length > 0 && !bytes.Equal(a.data, generateContent(w.seed, a.offset, length)):
		return fmt.Errorf("the %d bytes at offset %d are not those of ETag %s", length, a.offset, a.etag)
	}
	return nil
}

// recorder holds the counts, and the violations that need no order of events.
type recorder struct {
	mutex               sync.Mutex
	counts, errorCounts map[string]int
	violations          []violation
	phases              []*phase
}

// variablePattern matches the parts of an error message that differ between requests.
var variablePattern = regexp.MustCompile(`\w+ "http[^"]*"|http://\S*|/\S*-mount/\S*|[0-9][0-9a-f.:]*`)

// normalizeError returns the message of err without its variable parts. Of a program's output it keeps the first error.
func normalizeError(err error) string {
	message := err.Error()
	if _, rest, ok := strings.Cut(message, "ringcache: "); ok {
		message, _, _ = strings.Cut(rest, "\n")
	}
	return variablePattern.ReplaceAllString(message, "_")
}

func (r *recorder) countRequest(operation string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		operation += " (failed)"
		r.errorCounts[normalizeError(err)]++
	}
	r.counts[operation]++
}

func (r *recorder) addViolation(promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, violation{promise, fmt.Sprintf(format, arguments...)})
}

func (k *key) addObservation(o observation) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.observations = append(k.observations, o)
}

func (k *key) addSync(during interval) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.syncs = append(k.syncs, during)
}

// recordAnswer checks the content of a, and adds its version to the history of k.
func (r *recorder) recordAnswer(k *key, o observation, a *answer) {
	switch {
	case !a.lacksETag:
		o.version = absent
	case a.requestedLength == 0:
		o.version = directoryListed
	default:
		a.etag = k.computeETag(a.data)
	}
	if a.etag != "" {
		k.mutex.Lock()
		index, isKnown := k.indexByETag[strings.Trim(a.etag, `"`)]
		w := k.writes[index]
		k.mutex.Unlock()
		if !isKnown {
			r.addViolation("P5", "%s: %s at %v returned ETag %s, which was never written", k.name, *o.source, o.end, a.etag)
			return
		}
		if err := checkContent(a, &w); err != nil {
			r.addViolation("P4", "%s: %s at %v: %v", k.name, *o.source, o.end, err)
		}
		o.version = int32(index)
	}
	k.addObservation(o)
}

// page is a listing response. Its entries are all the names in (startAfter, last name], or to the end if isLast.
type page struct {
	interval
	// previousStart is the start of the previous page's request, during which a name before the first can have been absent.
	previousStart         time.Duration
	delimiter, startAfter string
	names                 []string
	answers               []answer
	isLast                bool
}

// recordPage records what p returns for each of keys, which are sorted and are all the keys under prefix.
func (r *recorder) recordPage(prefix string, keys []*key, p *page, source *string) {
	position := 0
	for _, k := range keys {
		name := k.name
		if slash := strings.IndexByte(name[len(prefix):], '/'); slash >= 0 && p.delimiter != "" {
			name = name[:len(prefix)+slash+1]
		}
		if name <= p.startAfter {
			continue
		}
		if position == len(p.names) && !p.isLast {
			break
		}
		o, isListed := observation{interval: p.interval, source: source}, position < len(p.names) && p.names[position] == name
		if !isListed && position == 0 {
			o.start = p.previousStart
		}
		switch {
		case name != k.name && isListed:
			o.version = directoryListed
			k.addObservation(o)
		case name != k.name:
			o.version = directoryOmitted
			k.addObservation(o)
		case isListed:
			r.recordAnswer(k, o, &p.answers[position])
		default:
			r.recordAnswer(k, o, &answer{})
		}
		if isListed {
			position++
		}
	}
	if position < len(p.names) {
		r.addViolation("P5", "%s at %v listed %q, which is out of order, repeated or was never written", *source, p.end, p.names[position])
	} else if position == 0 && !p.isLast {
		r.addViolation("listing", "%s at %v returned an empty page after %q that is not the last", *source, p.end, p.startAfter)
	}
}
