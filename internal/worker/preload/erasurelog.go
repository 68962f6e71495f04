package preload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

const (
	erasureLogFormatVersion = 1
	// These limits keep the log under the size of a control object. A worker that has missed an entry which the log has dropped
	// erases all its blocks.
	maxLoggedErasures, maxLoggedDigestBytes = 1024, 96 << 10
	maxErasedPaths                          = maxLoggedDigestBytes / 2 / digestSize
	maxLogAttempts                          = 10
	// maxAppliedIDs is how many erasures a restored log can lack before a worker repeats its entries.
	maxAppliedIDs = 2 * maxLoggedErasures

	// A digest is the little-endian uint16 length of a path, with prefixFlag for a prefix, and the low 32 bits of its hash. That
	// identifies no name, and a collision only erases more.
	digestSize, prefixFlag = 6, 1 << 15
)

// erasureLog is the object under the control prefix that tells a worker which erasures it has missed.
type erasureLog struct {
	FormatVersion int `json:"format_version"`
	// Count includes the entries that have been dropped from the start of Erasures.
	Count    uint64          `json:"count"`
	Erasures []loggedErasure `json:"erasures"`
	etag     object.ETag
}

type loggedErasure struct {
	ID      string `json:"id"`
	Digests []byte `json:"digests"`
}

type digest struct {
	flaggedLength uint16
	hash          uint32
}

func computeDigest(path object.Path, flag uint16) digest {
	return digest{uint16(len(path)) | flag, uint32(path.Hash())}
}

func encodeDigests(selection Selection) (encoded []byte) {
	for flag, paths := range map[uint16][]object.Path{prefixFlag: selection.Prefixes, 0: selection.Paths} {
		for _, path := range paths {
			d := computeDigest(path, flag)
			encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(encoded, d.flaggedLength), d.hash)
		}
	}
	return encoded
}

// listMissed returns the entries after the first appliedCount, and whether the log still has all of them.
func (l *erasureLog) listMissed(appliedCount uint64) (_ []loggedErasure, isComplete bool) {
	index := int64(len(l.Erasures)) - int64(l.Count-appliedCount)
	return l.Erasures[max(index, 0):], index >= 0
}

func matchAll(blockcache.Key) bool { return true }

// newDigestMatcher returns nil if erasures is empty.
func newDigestMatcher(erasures []loggedErasure) func(blockcache.Key) bool {
	isErased, prefixLengths := map[digest]bool{}, map[int]bool{}
	for _, erasure := range erasures {
		if lacksDigests(erasure) { // The log has dropped them.
			return matchAll
		}
		for encoded := erasure.Digests; len(encoded) >= digestSize; encoded = encoded[digestSize:] {
			d := digest{binary.LittleEndian.Uint16(encoded), binary.LittleEndian.Uint32(encoded[2:])}
			if isErased[d] = true; d.flaggedLength&prefixFlag != 0 {
				prefixLengths[int(d.flaggedLength&^prefixFlag)] = true
			}
		}
	}
	if len(isErased) == 0 {
		return nil
	}
	return func(key blockcache.Key) bool {
		for length := range prefixLengths {
			if length <= len(key.Path) && isErased[computeDigest(key.Path[:length], prefixFlag)] {
				return true
			}
		}
		return isErased[computeDigest(key.Path, 0)]
	}
}

// countApplied returns the number of the last entry that is in appliedIDs, or 0. A worker applies the entries in order, so that
// also holds in a log that was restored from a backup.
func (l *erasureLog) countApplied(appliedIDs []string) uint64 {
	isApplied := make(map[string]bool, len(appliedIDs))
	for _, id := range appliedIDs {
		isApplied[id] = true
	}
	for index, erasure := range slices.Backward(l.Erasures) {
		if isApplied[erasure.ID] {
			return l.Count - uint64(len(l.Erasures)-1-index)
		}
	}
	return 0
}

// appendIDs returns the last maxAppliedIDs of appliedIDs and the IDs of erasures.
func appendIDs(appliedIDs []string, erasures []loggedErasure) []string {
	for _, erasure := range erasures {
		appliedIDs = append(appliedIDs, erasure.ID)
	}
	return appliedIDs[max(len(appliedIDs)-maxAppliedIDs, 0):]
}

func lacksDigests(erasure loggedErasure) bool { return len(erasure.Digests) == 0 }

// add drops the digests of the oldest entries before the entries, whose IDs a member needs to skip those that it has applied.
func (l *erasureLog) add(added loggedErasure) {
	l.FormatVersion, l.Count, l.Erasures = erasureLogFormatVersion, l.Count+1, append(l.Erasures, added)
	l.Erasures = l.Erasures[max(len(l.Erasures)-maxLoggedErasures, 0):]
	byteCount := 0
	for index := range slices.Backward(l.Erasures) {
		if byteCount += len(l.Erasures[index].Digests); byteCount > maxLoggedDigestBytes {
			l.Erasures[index].Digests = nil
		}
	}
}

// readErasureLog returns known if that is current.
func readErasureLog(ctx context.Context, objects prefixpolicy.ControlObjects, known erasureLog) (log erasureLog, _ error) {
	data, etag, err := objects.ReadObject(ctx, object.ErasureLogName, known.etag)
	switch {
	case errors.Is(err, object.ErrNotModified):
		return known, nil
	case errors.Is(err, object.ErrNotFound):
		return log, nil
	case err != nil:
		return log, err
	}
	if err = json.Unmarshal(data, &log); err == nil && log.FormatVersion != erasureLogFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", log.FormatVersion, erasureLogFormatVersion)
	}
	log.etag = etag
	return log, err
}

// appendToErasureLog is idempotent.
func appendToErasureLog(ctx context.Context, objects prefixpolicy.ControlObjects, added loggedErasure) error {
	return accessErasureLog(ctx, func() error {
		log, err := readErasureLog(ctx, objects, erasureLog{})
		if err != nil || slices.ContainsFunc(log.Erasures, func(erasure loggedErasure) bool { return erasure.ID == added.ID }) {
			return err
		}
		log.add(added)
		data, err := json.Marshal(log)
		if err == nil {
			_, err = objects.WriteObject(ctx, object.ErasureLogName, data, log.etag)
		}
		return err
	})
}

// accessErasureLog repeats access after a lost race or an error of the store.
func accessErasureLog(ctx context.Context, access func() error) error {
	for attempt := 1; ; attempt++ {
		err := access()
		if err == nil {
			return nil
		}
		if attempt == maxLogAttempts || !prefixpolicy.IsTransient(err) || store.WaitBeforeRetry(ctx, attempt) != nil {
			return object.ErrUnavailable.Withf("access %s under the control prefix: %v", object.ErasureLogName, err)
		}
	}
}
