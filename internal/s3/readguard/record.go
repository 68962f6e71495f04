package readguard

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

const (
	// retention is the longest pause within one read of a file, or between its copy and its delete.
	retention = 15 * time.Minute
	// refusalPeriod is how long a client that does not start over is refused. One refusal is not enough: polars repeats a
	// failed range once, on a new connection. No limit would block a client whose ranges are independent.
	refusalPeriod = 5 * time.Second
	// maxAdmissionDelay is the usual bound on the time from a lookup at the owner to the record at its endpoint.
	maxAdmissionDelay = time.Second
	// A body of up to maxUncutLength bytes has been read in full before it is sent.
	maxUncutLength = 64 << 10
)

// Kind is the kind of a read.
type Kind uint8

// The kinds of read.
const (
	// Head returns a size, from which the client can compute ranges.
	Head Kind = iota
	// Independent is a GET without a range, or with a condition by which the client selects the version itself, or with
	// status 304.
	Independent
	// Ranged is any other GET.
	Ranged
)

// Response is what a HEAD or a GET returns.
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
	if isFooter := offset > 0 && offset+r.Range.Length == r.Version.Size; isFooter || r.Range.IsSuffix {
		offset = -1
	}
	return combineHashes(uint64(offset), uint64(r.Range.Length))
}

// mayFollowWrite reports whether servedAt can be later than the write of version, by this host's clock. A read cannot wait for
// the store's.
func mayFollowWrite(servedAt readhistory.Time, version *object.Fingerprint) bool {
	return servedAt != 0 && readhistory.NewStoreClock(0).MayFollowWrite(servedAt, version)
}

// record is what one client was served of one version of one path. The zero value is no record.
type record struct {
	// Record has the attributes and the times of the latest response.
	readhistory.Record
	size int64
	// refusedHash is the version that was last refused, first at refusedAt.
	refusedHash uint64
	refusedAt   readhistory.Time
	// Connections that were accepted until splitAt have a record of their own.
	splitAt readhistory.Time
	// firstPosition is that of the first range, if hasRanges is true.
	firstPosition uint64
	// At an Owner, endpointID is that of the latest response, and foreignServedAt the last time that it cannot know of.
	foreignServedAt readhistory.Time
	endpointID      uint32
	// incompleteCount counts the bodies that are being sent or were cut short.
	incompleteCount uint32
	hasRanges       bool
	// hasContent is true after any GET.
	hasContent bool
	// hasSize is true if the client's latest read started with a HEAD.
	hasSize bool
	// isBound is true if that read started with a HEAD or a listing. Its ranges then belong together, whoever writes the path.
	isBound bool
	// isUnread is true if a delete of the version was refused, and the client has neither read nor copied it since.
	isUnread bool
	// resemblesCopy is true if the client has only read an outdated version of the same size.
	resemblesCopy bool
	// isCopied is true if the store has copied its own version for the client since the latest response.
	isCopied bool
}

// getForeignServedAt returns the time of the latest response that the endpoint of request has no record of, or 0.
func (r *record) getForeignServedAt(request *Request) readhistory.Time {
	isLost := request.isNew && readhistory.ToTime(request.Now) > r.ServedAt.Add(maxAdmissionDelay)
	if r.endpointID != request.endpointID || isLost {
		return r.ServedAt
	}
	return r.foreignServedAt
}

// holdsPart reports whether the client has bytes that it may combine with those of a later range.
func (r *record) holdsPart() bool { return r.hasRanges || r.incompleteCount > 0 }

// precedes reports whether listed was served after the latest response of r, and so can have started another read.
func (r *record) precedes(listed *listedVersion) bool {
	return listed.Size != unknownSize && listed.ServedAt > r.ServedAt
}

// wouldMix reports whether response, of another version, continues a read of r that is bound or may have been outdated.
func (r *record) wouldMix(response *Response, versionHash uint64, now readhistory.Time) bool {
	dependsOnRecord := r.holdsPart() || (r.hasSize && r.size != response.Version.Size)
	if response.Kind != Ranged || !dependsOnRecord || (!r.isBound && !mayFollowWrite(r.ServedAt, &response.Version)) {
		return false
	}
	isWhole := response.Length == response.Version.Size && response.Length > 0
	isFirstRange := r.hasRanges && response.hashPosition() == r.firstPosition
	if r.refusedHash == versionHash {
		return !isWhole && !isFirstRange && now < r.refusedAt.Add(refusalPeriod)
	}
	// The retry of a cut body writes over its first attempt, and the parts that follow a HEAD arrive in any order.
	isRestart := isWhole || (isFirstRange && !r.hasSize)
	return r.incompleteCount > 0 || !isRestart
}

func (r *record) recordResponse(request *Request, response *Response) {
	r.foreignServedAt, r.endpointID = r.getForeignServedAt(request), request.endpointID
	r.RequestedAt, r.ServedAt = max(r.RequestedAt, readhistory.ToTime(request.ReceivedAt)), max(r.ServedAt, readhistory.ToTime(request.Now))
	r.AttributesHash, r.isCopied = readhistory.HashAttributes(response.Attributes), false
	r.hasContent = r.hasContent || response.Kind != Head
	r.isUnread = r.isUnread && response.Kind == Head
	r.resemblesCopy = r.resemblesCopy && response.Kind == Head
	switch {
	case response.Kind == Head:
		r.hasSize, r.isBound = true, true
	case response.Kind == Independent:
		r.hasSize, r.isBound = r.hasSize && r.hasRanges, r.isBound && r.hasRanges
	case !r.hasRanges:
		r.hasRanges, r.firstPosition = true, response.hashPosition()
	}
	if response.canBeCut() {
		r.incompleteCount++
	}
}

func (r *record) recordEnd(isComplete bool, now readhistory.Time) {
	r.ServedAt = max(r.ServedAt, now)
	if isComplete && r.incompleteCount > 0 {
		r.incompleteCount--
	}
}

func (r *record) recordRefusal(versionHash uint64, now readhistory.Time) {
	if r.refusedHash != versionHash {
		r.refusedHash, r.refusedAt = versionHash, now
	}
}
