package readhistory

import (
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

// clockAllowance is how long before a version's Last-Modified a response can still have missed it. It covers the truncation
// of Date to seconds and the disagreement of the store's servers. Without it, a move that starts just after a direct write
// would be admitted.
const clockAllowance = 2 * time.Second

// Time is a reading of this process's monotonic clock, in nanoseconds. 0 means never, or unknown.
type Time int64

var processStart = time.Now()

// ToTime converts a result of time.Now. A step of the wall clock does not affect it.
func ToTime(instant time.Time) Time {
	if instant.IsZero() {
		return 0
	}
	return Time(processStart.UnixNano()).Add(instant.Sub(processStart))
}

// Now returns the current Time.
func Now() Time { return ToTime(time.Now()) }

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// GetAge returns the time since t.
func (t Time) GetAge() time.Duration { return time.Duration(Now() - t) }

// Record is one response to a client, about one path. The zero value is no record.
type Record struct {
	// VersionHash is the object.HashVersion of the version that was served, or 0 for a listing that omitted the path.
	VersionHash uint64
	// AttributesHash is the result of HashAttributes, or 0 if the response had no attributes.
	AttributesHash uint64
	// The response was the cache's answer at some time after RequestedAt, and was being sent to the client until ServedAt.
	// RequestedAt is 0 if the client has named the version itself.
	RequestedAt, ServedAt Time
}

// HasBytes reports whether r is of the ETag of version.
func (r *Record) HasBytes(path object.Path, version *object.Info) bool {
	return r.VersionHash == object.HashVersion(path, version.ETag)
}

// HasAttributes reports whether the attributes that r has served, if any, are those of version.
func (r *Record) HasAttributes(version *object.Info) bool {
	return r.AttributesHash == 0 || r.AttributesHash == HashAttributes(version.Attributes)
}

// HashAttributes omits the attributes that the store changes without a write. Its result for no attributes is not 0.
func HashAttributes(attributes object.Attributes) uint64 {
	hash := uint64(1)
	for line := range strings.Lines(string(attributes)) {
		if !strings.HasPrefix(line, "x-amz-") || strings.HasPrefix(line, "x-amz-meta-") {
			hash += xxhash.Sum64String(line)
		}
	}
	return hash
}

// StoreClock converts a Time to the store's clock, by which Last-Modified is set.
type StoreClock struct {
	// The store's clock served date, in Unix nanoseconds, at readAt.
	date   int64
	readAt Time
}

// NewStoreClock returns the clock that shows date now. For a date of 0 it is this host's wall clock.
func NewStoreClock(date int64) StoreClock {
	now := time.Now()
	if date == 0 {
		date = now.UnixNano()
	}
	return StoreClock{date, ToTime(now)}
}

// GetDate returns what the store's clock served at instant, in Unix nanoseconds.
func (c StoreClock) GetDate(instant Time) int64 { return c.date + int64(instant-c.readAt) }

// MayFollowWrite reports whether instant can be later than the write of version.
func (c StoreClock) MayFollowWrite(instant Time, version *object.Fingerprint) bool {
	return instant != 0 && c.GetDate(instant.Add(clockAllowance)) >= version.LastModified*int64(time.Second)
}

// StoreVersion is the result of a HEAD at the store. Info is zero for an absent path.
type StoreVersion struct {
	Path object.Path
	object.Info
	Clock StoreClock
}

// MayPrecede reports whether v exists, and the store can have held it already at instant.
func (v *StoreVersion) MayPrecede(instant Time) bool {
	return v.Exists() && v.Clock.MayFollowWrite(instant, &v.Fingerprint)
}
