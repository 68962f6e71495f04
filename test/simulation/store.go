package simulation

import (
	"encoding/binary"
	"errors"
	"sort"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const bucket = "bucket"

type storeOperation int

const (
	storeNone storeOperation = iota
	storeHead
	storeList
	storeMutation
	storeGetDocument
	storePutDocument
	storeJoinToken
	storeOperationCount
)

// store is a strongly consistent object store that remembers every version, and holds the ring document.
type store struct {
	// refuseRead, unless it is nil, returns the error of a HEAD, GET or LIST.
	refuseRead func(path object.Path, isGet bool) error
	// limitPage, unless it is nil, returns the most entries of a page.
	limitPage func() int
	// keys are all that the run can write, in byte order.
	keys         []*keyHistory
	contentCount uint64
	// wallClockOffset gives Last-Modified and Date, the only wall clock that the protocol ever sees.
	wallClockOffset time.Duration
	// lateWriteChance is the probability that a write fails with an unknown outcome and is applied later.
	lateWriteChance float64
	// rateLimit, if it is not nil, throttles HEADs and LISTs.
	rateLimit *rate.Limiter

	controlPrefix
	// copies has the control prefix of each worker that uses another store, whose ring the lease invariant ignores.
	copies map[*worker]*controlPrefix
	// ranks are keyed by epoch ID. latestRank is that of the last epoch that was written.
	ranks      map[uint64]epochRank
	latestRank epochRank
	epochTimes map[epochRank]time.Duration
}

// searchKeys returns the keys from the first that is at least key on.
func (s *store) searchKeys(key string) []*keyHistory {
	return s.keys[sort.Search(len(s.keys), func(i int) bool { return s.keys[i].key >= key }):]
}

// getKeysUnder returns the keys that start with prefix.
func (s *store) getKeysUnder(prefix string) []*keyHistory {
	keys := s.searchKeys(prefix)
	return keys[:sort.Search(len(keys), func(i int) bool { return !strings.HasPrefix(keys[i].key, prefix) })]
}

// refuseSomeReads denies every read of a quarter of the paths, and the GETs of another quarter, until the faults end.
func (s *simulation) refuseSomeReads(path object.Path, isGet bool) error {
	if remainder := path.Hash() % 4; s.now < s.faultsEndAt && (remainder == 0 || (remainder == 1 && isGet)) {
		return object.ErrAccessDenied
	}
	return nil
}

func (s *store) newETag() object.ETag {
	s.contentCount++
	if s.contentCount%8 == 0 {
		return object.ETag{Opaque: "opaque-" + strconv.FormatUint(s.contentCount, 10)}
	}
	etag := object.ETag{Form: 1}
	binary.BigEndian.PutUint64(etag.Digest[8:], s.contentCount)
	return etag
}

// drawContent returns the ETag of a new object. In some runs it repeats, as it does when the same bytes are written.
func (s *simulation) drawContent(k *keyHistory) object.ETag {
	if earlier := pick(s.random, k.versions...); s.drawChance(s.config.repeatChance) && earlier.Exists() {
		return earlier.ETag
	}
	return s.store.newETag()
}

// getStoreDate returns the store's wall clock in Unix seconds.
func (s *simulation) getStoreDate() int64 {
	return 1_800_000_000 + int64((s.now+s.store.wallClockOffset)/time.Second)
}

// writeObject stores content, or deletes the object if that is zero.
func (s *simulation) writeObject(k *keyHistory, content object.ETag) {
	var fingerprint object.Fingerprint
	if !content.IsZero() {
		fingerprint = object.Fingerprint{ETag: content, Size: int64(content.Digest[15]), LastModified: s.getStoreDate()}
	}
	staleAt := s.now + s.config.node.StalenessBound
	k.versions = append(k.versions, version{Fingerprint: fingerprint, writtenAt: s.now, requiredAt: staleAt, syncedAt: staleAt})
	if s.config.hasPolicies {
		k.versions[len(k.versions)-1].requiredAt = never
	}
	if len(s.clients) > 0 && s.drawChance(s.config.probeChance/2) {
		s.schedule(nil, min(s.getStaleness(k, s.now, s.now, true), 4*s.config.node.StalenessBound), func() { s.probeKey(k) })
	}
	if s.trace != nil {
		s.tracef("store: %q becomes %s", k.key, describeVersion(fingerprint))
	}
}

// getListedName returns the name that key is listed under, and whether that is a common prefix. The checks do not
// share this with the code that they test.
func getListedName(key, prefix, delimiter string) (name string, isPrefix bool) {
	if directory, _, isFound := strings.Cut(key[len(prefix):], delimiter); isFound && delimiter != "" {
		return prefix + directory + delimiter, true
	}
	return key, false
}

// listObjects returns one page, which can be short or empty, as those of real stores are.
func (s *simulation) listObjects(request object.ListRequest) (page object.ListPage) {
	page.Date = s.getStoreDate()
	after, limit, prefix := request.StartAfter, request.MaxKeys, request.Prefix.Key()
	if request.Token != "" {
		after = request.Token[1:]
	}
	if s.drawChance(s.config.shortPageChance) {
		limit = s.random.IntN(limit + 1)
	}
	if s.store.limitPage != nil {
		limit = min(limit, s.store.limitPage())
	}
	keys := s.store.getKeysUnder(prefix)
	for _, k := range keys[sort.Search(len(keys), func(i int) bool { return keys[i].key > after }):] {
		fingerprint := k.getLatest()
		name, isPrefix := getListedName(k.key, prefix, request.Delimiter)
		if !fingerprint.Exists() || name <= after {
			continue
		}
		if page.Count == limit {
			page.NextToken = ">" + after
			break
		}
		if isPrefix {
			fingerprint = object.Fingerprint{}
		}
		page.Entries, page.Count, after = page.Entries.Append(name, fingerprint), page.Count+1, name
	}
	return page
}

// storeTimeout is the worker's limit on a store request with its retries.
const storeTimeout = 20 * time.Second

// callStore makes one request. apply runs at the store, at most once, and returns the request's error.
func (p *process) callStore(operation storeOperation, path object.Path, apply func() error, done func(error)) {
	s := p.s
	if p.hasExited {
		return
	}
	s.traffic.storeRequests[operation]++
	latency := s.config.storeLatency
	if operation == storeList {
		latency = s.config.listLatency
	}
	fail := func(err error, delay time.Duration) { s.schedule(p, delay, func() { done(err) }) }
	loseResponse := func(linkEffect) { fail(object.ErrInternal, s.drawScaledDuration(3*time.Second)) }
	serve := func() {
		err := apply()
		s.transmit(transit{to: p.worker, storeOperation: operation, path: path}, s.drawDuration(0, latency),
			func() { p.runEvent(func() { done(err) }) }, loseResponse)
	}
	if (operation == storeMutation || operation == storePutDocument || operation == storeJoinToken) &&
		s.drawChance(s.store.lateWriteChance) {
		s.schedule(nil, s.drawScaledDuration(s.config.node.StalenessBound), func() {
			if apply() == nil {
				s.count("write_applied_late")
			}
		})
		loseResponse(effectDrop)
		return
	}
	s.transmit(transit{from: p.worker, storeOperation: operation, path: path}, s.drawDuration(0,
		latency), serve, func(effect linkEffect) {
		if effect == effectRefuse {
			fail(object.ErrThrottled, latency)
		} else {
			loseResponse(effect)
		}
	})
}

// GetDocument implements membership.Host.
func (p *process) GetDocument(knownETag object.ETag, done func(ring.Document, object.ETag, error)) {
	var document ring.Document
	var etag object.ETag
	p.callStore(storeGetDocument, "", func() error {
		switch stored := p.getControlPrefix(); {
		case stored.document == nil:
			return object.ErrNotFound
		case stored.documentETag == knownETag:
			return object.ErrNotModified
		default:
			document, etag = *stored.document, stored.documentETag
			return nil
		}
	}, func(err error) { done(document, etag, err) })
}

// PutDocument implements membership.Host.
func (p *process) PutDocument(document ring.Document, expectedETag object.ETag, done func(object.ETag, error)) {
	s, etag := p.s, p.s.store.newETag()
	p.callStore(storePutDocument, "", func() error {
		switch stored := p.getControlPrefix(); {
		case stored.document == nil && !expectedETag.IsZero():
			return object.ErrNotFound
		case stored.documentETag != expectedETag:
			s.count("ring_put_rejected")
			return object.ErrPreconditionFailed
		case p.usesCopy():
			stored.document, stored.documentETag = &document, etag
			return nil
		}
		s.writeDocument(p, document, etag)
		return nil
	}, func(err error) {
		if errors.Is(err, object.ErrInternal) {
			s.count("ring_put_unknown")
		}
		done(etag, err)
	})
}

func (s *simulation) writeDocument(writer *process, document ring.Document, etag object.ETag) {
	if previous := s.store.document; previous != nil && previous.EpochID == document.EpochID {
		s.count("liveness_probe")
	} else {
		rank := epochRank{s.store.latestRank.generation, document.Epoch}
		if previous == nil || previous.ClusterID != document.ClusterID || s.store.ranks[previous.EpochID] != s.store.latestRank {
			rank.generation++
		}
		s.store.ranks[document.EpochID], s.store.latestRank, s.store.epochTimes[rank] = rank, rank, s.now
	}
	s.store.document, s.store.documentETag = &document, etag
	s.recordPolicy(&document)
	if s.trace != nil {
		s.tracef("store: %s writes %s", writer.id, describeDocument(&document))
	}
}

func (s *simulation) deleteDocument() { s.store.document, s.store.documentETag = nil, object.ETag{} }
