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
	// maxUnknownOutcomeCount bounds the memory of a requestTable. No record is evicted, so a full table refuses requests.
	maxUnknownOutcomeCount = 1 << 15
)

var errTooManyUnknownOutcomes = object.ErrUnavailable.Withf(
	"the store has left the outcome of too many overwrites and deletes unknown in the last %v", unknownOutcomeLifetime)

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
	unknown list.List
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
	for t.unknown.Len() > 0 && t.unknown.Front().Value.(*storeRequest).expiresAt < clock.Now() {
		t.removeLocked(t.unknown.Front().Value.(*storeRequest))
	}
}

// add precedes the sending of request. It refuses one with If-Match while unknownLimit outcomes are unknown.
func (t *requestTable) add(request *storeRequest, unknownLimit int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	if request.ifMatch != "" && t.unknown.Len() >= unknownLimit {
		return errTooManyUnknownOutcomes
	}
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
	return nil
}

// finish records the outcome of request. It reports whether another request can destroy, or has destroyed, the version
// created, which is zero unless request has created one.
func (t *requestTable) finish(request *storeRequest, result outcome, created object.ETag) (isAtRisk bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isAtRisk = result == outcomeApplied && !created.IsZero() &&
		slices.ContainsFunc(request.overlapping, func(other *storeRequest) bool { return other.canDestroy(request, created) })
	request.outcome, request.overlapping = result, nil
	if result != outcomeUnknown || request.ifMatch == "" {
		t.removeLocked(request)
		return isAtRisk
	}
	if index := slices.IndexFunc(t.byPath[request.path], func(other *storeRequest) bool {
		return other.element != nil && other.ifMatch == request.ifMatch &&
			other.keepsBytes == request.keepsBytes && other.optionsHash == request.optionsHash
	}); index >= 0 {
		t.removeLocked(t.byPath[request.path][index]) // request has the same effect, and expires later.
	}
	request.expiresAt, request.element = clock.Now().Add(unknownOutcomeLifetime), t.unknown.PushBack(request)
	return false
}

// hasConditionalRequest reports whether path has a request with If-Match, which must match etag unless that is zero.
func (t *requestTable) hasConditionalRequest(path object.Path, etag object.ETag) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	return slices.ContainsFunc(t.byPath[path], func(request *storeRequest) bool {
		return request.ifMatch != "" && (etag.IsZero() || object.MatchETag(request.ifMatch, etag))
	})
}
