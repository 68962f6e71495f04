package readguard

import (
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// retention is the longest pause within one read of a file, or between its copy and its delete.
	retention = 15 * time.Minute
	// refusalPeriod is how long a client that does not start over is refused. One refusal is not enough: polars repeats a
	// failed range once, on a new connection. No limit would block a client whose ranges are independent.
	refusalPeriod = 5 * time.Second
	// maxClockLag is how far this host's wall clock may be behind the store's.
	maxClockLag = 2 * time.Second
	// maxAdmissionDelay is the usual bound on the time from a lookup at the owner to the record at its endpoint.
	maxAdmissionDelay = time.Second
	// A body of up to maxUncutLength bytes has been read in full before it is sent.
	maxUncutLength = 64 << 10
)

// Kind is the kind of a read.
type Kind uint8

// The kinds of read.
const (
	// Head shows a size, from which the client can compute ranges.
	Head Kind = iota
	// Independent is a GET without a range, or with a condition by which the client selects the version itself, or with
	// status 304.
	Independent
	// Ranged is any other GET.
	Ranged
)

// Response is what a HEAD or a GET shows.
type Response struct {
	Kind       Kind
	Version    object.Fingerprint
	Attributes object.Attributes
	// Range is the requested range, and Length the size of the body.
	Range  object.Range
	Length int64
}

func (r *Response) canBeCut() bool { return r.Length > maxUncutLength }

// hashPosition returns a value that is equal for the first ranges of two reads of a file, even if its size has changed.
// A range that ends with the file, such as a footer, is identified by its length alone.
func (r *Response) hashPosition() uint64 {
	offset := r.Range.Offset
	if r.Range.IsSuffix || offset > 0 && offset+r.Range.Length == r.Version.Size {
		offset = -1
	}
	return combineHashes(uint64(offset), uint64(r.Range.Length))
}

// hashAttributes omits the attributes that the store changes without a write.
func hashAttributes(attributes object.Attributes) (hash uint64) {
	for line := range strings.Lines(string(attributes)) {
		if !strings.HasPrefix(line, "x-amz-") || strings.HasPrefix(line, "x-amz-meta-") {
			hash += xxhash.Sum64String(line)
		}
	}
	return hash
}

// timestamp is in Unix nanoseconds.
type timestamp int64

func toTimestamp(instant time.Time) timestamp { return timestamp(instant.UnixNano()) }

// mayFollowWrite reports whether shownAt can be later than the write of version.
func mayFollowWrite(shownAt timestamp, version *object.Fingerprint) bool {
	return shownAt != 0 && shownAt+timestamp(maxClockLag) >= toTimestamp(time.Unix(version.LastModified, 0))
}

// record is what one client was shown of one version of one path. The zero value is no record.
type record struct {
	versionHash uint64
	size        int64
	// attributesHash is that of the latest response. A write can change the attributes and keep the ETag.
	attributesHash uint64
	// The version was the cache's at some time after requestedAt, and was being sent to the client until shownAt.
	requestedAt, shownAt timestamp
	// refusedHash is the version that was last refused, first at refusedAt.
	refusedHash uint64
	refusedAt   timestamp
	// Connections that were accepted until splitAt have a record of their own.
	splitAt timestamp
	// firstPosition is that of the first range, if hasRanges is true.
	firstPosition uint64
	// At an Owner, endpointID is that of the latest response, and foreignShownAt the last time that it cannot know of.
	foreignShownAt timestamp
	endpointID     uint32
	// incompleteCount counts the bodies that are being sent or were cut short.
	incompleteCount uint32
	hasRanges       bool
	// hasContent is true after any GET.
	hasContent bool
	// hasSize is true if the client's latest read started with a HEAD.
	hasSize bool
	// isUnread is true if a delete of the version was refused, and the client has neither read nor copied it since.
	isUnread bool
	// resemblesCopy is true if the client has only read an outdated version of the same size.
	resemblesCopy bool
	// isCopied is true if the store has copied its own version for the client since the latest response.
	isCopied bool
}

// getForeignShownAt returns the time of the latest response that the endpoint of request has no record of, or 0.
func (r *record) getForeignShownAt(request *Request) timestamp {
	isLost := request.isNew && toTimestamp(request.Now) > r.shownAt+timestamp(maxAdmissionDelay)
	if r.endpointID != request.endpointID || isLost {
		return r.shownAt
	}
	return r.foreignShownAt
}

// holdsPart reports whether the client has bytes that it may combine with those of a later range.
func (r *record) holdsPart() bool { return r.hasRanges || r.incompleteCount > 0 }

// wouldMix reports whether response, of another version, continues a read of r that may have been outdated.
func (r *record) wouldMix(response *Response, versionHash uint64, now timestamp) bool {
	dependsOnRecord := r.holdsPart() || r.hasSize && r.size != response.Version.Size
	if response.Kind != Ranged || !dependsOnRecord || !mayFollowWrite(r.shownAt, &response.Version) {
		return false
	}
	isWhole := response.Length == response.Version.Size && response.Length > 0
	isFirstRange := r.hasRanges && response.hashPosition() == r.firstPosition
	if r.refusedHash == versionHash {
		return !isWhole && !isFirstRange && now < r.refusedAt+timestamp(refusalPeriod)
	}
	// The retry of a cut body writes over its first attempt, and the parts that follow a HEAD arrive in any order.
	return r.incompleteCount > 0 || !isWhole && (!isFirstRange || r.hasSize)
}

func (r *record) noteResponse(request *Request, response *Response) {
	r.foreignShownAt, r.endpointID = r.getForeignShownAt(request), request.endpointID
	r.requestedAt, r.shownAt = max(r.requestedAt, toTimestamp(request.ReceivedAt)), max(r.shownAt, toTimestamp(request.Now))
	r.attributesHash, r.isCopied = hashAttributes(response.Attributes), false
	r.hasContent = r.hasContent || response.Kind != Head
	r.isUnread = r.isUnread && response.Kind == Head
	r.resemblesCopy = r.resemblesCopy && response.Kind == Head
	switch {
	case response.Kind == Head:
		r.hasSize = true
	case response.Kind == Independent:
		r.hasSize = r.hasSize && r.hasRanges
	case !r.hasRanges:
		r.hasRanges, r.firstPosition = true, response.hashPosition()
	}
	if response.canBeCut() {
		r.incompleteCount++
	}
}

func (r *record) noteEnd(isComplete bool, now timestamp) {
	r.shownAt = max(r.shownAt, now)
	if isComplete && r.incompleteCount > 0 {
		r.incompleteCount--
	}
}

func (r *record) noteRefusal(versionHash uint64, now timestamp) {
	if r.refusedHash != versionHash {
		r.refusedHash, r.refusedAt = versionHash, now
	}
}
