package writethrough

import (
	"container/list"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// unknownOutcomeLifetime is how long after its failure a request can still be applied. S3 accepts a signature for that long.
	unknownOutcomeLifetime = 15 * time.Minute
	// maxUnknownOutcomeCount bounds the memory of a requestTable. Older records move to its overflowFilters.
	maxUnknownOutcomeCount = 1 << 15
)

type outcome int

const (
	outcomePending outcome = iota
	outcomeRejected
	outcomeApplied
	outcomeUnknown
)

func getOutcome(err error) outcome {
	switch {
	case err == nil:
		return outcomeApplied
	case errors.Is(err, object.ErrInternal):
		return outcomeUnknown
	}
	return outcomeRejected
}

// storeRequest is one attempt of a mutation. The mutex of its requestTable guards the fields that change.
type storeRequest struct {
	// path does not alias a request buffer.
	path object.Path
	// ifMatch is empty unless the request replaces a version under that condition.
	ifMatch string
	// optionsHash is that of a PUT's attributes and properties, or 0. keepsBytes says that its body has the ETag ifMatch.
	optionsHash uint64
	keepsBytes  bool
	// namesWrite marks a delete that must spare the writes that are already in flight too.
	namesWrite bool

	// isAdmitted is set once a request that replaces a version can no longer be stopped by an immutable rule.
	isAdmitted bool
	outcome    outcome
	// overlapping has the other requests that can destroy the version which this one creates.
	overlapping []*storeRequest
	// expiresAt and element are set for outcomeUnknown.
	expiresAt clock.Time
	element   *list.Element
	// isOvertaken is set once the store has applied a request with the same ifMatch.
	isOvertaken bool
}

// canDestroy reports whether r can replace the version etag, which write has created, by anything else.
func (r *storeRequest) canDestroy(write *storeRequest, etag object.ETag) bool {
	isRepetition := r.keepsBytes && r.optionsHash == write.optionsHash
	return r.outcome != outcomeRejected && r.ifMatch != "" && object.MatchETag(r.ifMatch, etag) && !isRepetition
}

// requestTable has this worker's requests that the store can still apply: the unanswered ones, and those with If-Match whose
// outcome is unknown. The zero value is empty.
type requestTable struct {
	mutex  sync.Mutex
	byPath map[object.Path][]*storeRequest
	// unknown has the requests with outcomeUnknown, in the order of expiresAt.
	unknown  list.List
	overflow overflowFilters
	// deleteCounts counts the deletes with a client's If-Match that this worker has not answered yet.
	deleteCounts map[object.Path]int
}

func (t *requestTable) removeLocked(request *storeRequest) {
	if request.element != nil {
		t.unknown.Remove(request.element)
	}
	t.byPath[request.path] = slices.DeleteFunc(t.byPath[request.path], func(other *storeRequest) bool { return other == request })
	if len(t.byPath[request.path]) == 0 {
		delete(t.byPath, request.path)
	}
}

func (t *requestTable) removeExpiredLocked() {
	t.overflow.removeExpired()
	for t.unknown.Len() > 0 && t.unknown.Front().Value.(*storeRequest).expiresAt < clock.Now() {
		t.removeLocked(t.unknown.Front().Value.(*storeRequest))
	}
}

// add precedes the sending of request.
func (t *requestTable) add(request *storeRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	if t.byPath == nil {
		t.byPath = map[object.Path][]*storeRequest{}
	}
	request.ifMatch = strings.Clone(request.ifMatch)
	for _, other := range t.byPath[request.path] {
		if other.ifMatch != "" {
			request.overlapping = append(request.overlapping, other)
		}
		if request.namesWrite && other.outcome == outcomePending {
			other.overlapping = append(other.overlapping, request)
		}
	}
	t.byPath[request.path] = append(t.byPath[request.path], request)
}

// finish records the outcome of request. It reports whether another request can destroy, or has destroyed, the version
// created, which is zero unless request has created one.
func (t *requestTable) finish(request *storeRequest, result outcome, created object.ETag) (isAtRisk bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isAtRisk = result == outcomeApplied && !created.IsZero() &&
		t.isAtRiskLocked(request, request.overlapping, created)
	request.outcome, request.overlapping = result, nil
	if result != outcomeUnknown || request.ifMatch == "" {
		t.removeLocked(request)
		return isAtRisk
	}
	if index := slices.IndexFunc(t.byPath[request.path], func(other *storeRequest) bool {
		return other.element != nil && other.ifMatch == request.ifMatch &&
			other.keepsBytes == request.keepsBytes && other.optionsHash == request.optionsHash
	}); index >= 0 {
		request.isOvertaken = request.isOvertaken || t.byPath[request.path][index].isOvertaken
		t.removeLocked(t.byPath[request.path][index]) // request has the same effect, and expires later.
	}
	request.expiresAt, request.element = clock.Now().Add(unknownOutcomeLifetime), t.unknown.PushBack(request)
	if t.unknown.Len() > maxUnknownOutcomeCount {
		oldest := t.unknown.Front().Value.(*storeRequest)
		t.overflow.add(oldest)
		t.removeLocked(oldest)
	}
	return false
}

func (t *requestTable) isAtRiskLocked(write *storeRequest, others []*storeRequest, etag object.ETag) bool {
	return t.overflow.mayContain(write.path, etag) ||
		slices.ContainsFunc(others, func(other *storeRequest) bool { return other != write && other.canDestroy(write, etag) })
}

// isAtRisk reports whether another request could destroy the version etag, if write created it now.
func (t *requestTable) isAtRisk(write *storeRequest, etag object.ETag) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	return t.isAtRiskLocked(write, t.byPath[write.path], etag)
}

func (t *requestTable) hasUnknownOutcome(path object.Path) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	return t.overflow.mayContain(path, object.ETag{}) ||
		slices.ContainsFunc(t.byPath[path], func(request *storeRequest) bool { return request.outcome == outcomeUnknown })
}

// markOvertaken follows the success of applied, which has found the version that the other requests with its condition were to remove.
func (t *requestTable) markOvertaken(applied *storeRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, request := range t.byPath[applied.path] {
		request.isOvertaken = request.isOvertaken || request.ifMatch == applied.ifMatch
	}
}

// isOvertaken reports whether markOvertaken has marked a request that requires the version etag of path.
func (t *requestTable) isOvertaken(path object.Path, etag object.ETag) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.byPath[path], func(request *storeRequest) bool {
		return request.isOvertaken && object.MatchETag(request.ifMatch, etag)
	})
}

// countDelete adds delta to the deleteCounts of path, which must not alias a request buffer.
func (t *requestTable) countDelete(path object.Path, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deleteCounts == nil {
		t.deleteCounts = map[object.Path]int{}
	}
	if t.deleteCounts[path] += delta; t.deleteCounts[path] == 0 {
		delete(t.deleteCounts, path)
	}
}

// hasConditionalRequest reports whether path has a request with If-Match, which must match etag unless that is zero.
func (t *requestTable) hasConditionalRequest(path object.Path, etag object.ETag) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	return t.overflow.mayContain(path, etag) || slices.ContainsFunc(t.byPath[path], func(request *storeRequest) bool {
		return request.ifMatch != "" && (etag.IsZero() || object.MatchETag(request.ifMatch, etag))
	})
}
