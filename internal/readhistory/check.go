package readhistory

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Cluster answers what a verdict depends on.
type Cluster interface {
	// HeadInStore returns the store's version of path, or the zero value if it is absent. It is no client's lookup.
	HeadInStore(ctx context.Context, path object.Path) (object.Details, error)
	Sync(ctx context.Context, path object.Path) error
	// WasReplaced reports whether, within maxAge, a write through the cache replaced a version of path whose
	// object.HashVersion is one of versionHashes. A write that kept the ETag counts only if they are all equal.
	WasReplaced(ctx context.Context, path object.Path, maxAge time.Duration, versionHashes ...uint64) bool
	// WasWrittenSince reports whether a write through the cache that ended after since is known to have created the version.
	// The zero time admits any write.
	WasWrittenSince(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool
}

// FetchVersion sends a HEAD to the store, whose Date also dates the records.
func FetchVersion(ctx context.Context, cluster Cluster, path object.Path) (StoreVersion, error) {
	startedAt := Now()
	details, err := cluster.HeadInStore(ctx, path)
	// The store has set Date at some time during the request. The earliest of those times errs towards Refuse, and is assumed
	// unless this host's clock agrees with a later one.
	minDate, hostDate := details.Date*int64(time.Second), time.Now().UnixNano()
	date := minDate + int64(startedAt.GetAge())
	if details.Date == 0 || (minDate <= hostDate && hostDate < date) {
		date = hostDate
	}
	return StoreVersion{Path: path, Info: details.Info, Clock: NewStoreClock(date)}, err
}

// A ChangeQuery reports whether the owner's log attributes the change from read to current to a write through the cache.
type ChangeQuery func(ctx context.Context, cluster Cluster, read *Record, current *StoreVersion) bool

// CheckRead returns the verdict on a delete of current after read. After Refuse, the client's next read finds current.
func CheckRead(ctx context.Context, cluster Cluster, read *Record, current *StoreVersion, wasWrittenThrough ChangeQuery) (Verdict, error) {
	if verdict := judgeRead(read, current, false); verdict != Refuse {
		return verdict, nil
	}
	if err := cluster.Sync(ctx, current.Path); err != nil { // It also updates an outdated ring.
		return Refuse, err
	}
	return judgeRead(read, current, wasWrittenThrough(ctx, cluster, read, current)), nil
}

// CheckOmissions returns the verdict on a delete of current by a client that has not read it.
func CheckOmissions(ctx context.Context, cluster Cluster, omissions []Omission, current *StoreVersion) Verdict {
	verdict := Admit
	for index := range omissions {
		if omission := &omissions[index]; judgeOmission(omission, current, false) > verdict {
			verdict = max(verdict, judgeOmission(omission, current, wasWrittenSince(ctx, cluster, &omission.Record, current)))
		}
	}
	return verdict
}

// WasReplaced reports whether the switch from served to the version with etag was immediate, as it is on the store. It asks
// about both versions, because concurrent responses can be recorded in either order.
func WasReplaced(ctx context.Context, cluster Cluster, path object.Path, served *Record, etag object.ETag) bool {
	return cluster.WasReplaced(ctx, path, served.RequestedAt.GetAge(), served.VersionHash, object.HashVersion(path, etag))
}

// WasReadReplaced is the ChangeQuery of S3, whose records have attributes. Unlike WasReplaced, it does not ask about current:
// an earlier write of the same bytes can have been replaced just before the read. Nor is it enough that current was written
// through the cache, because that write can have replaced the version that read has missed.
func WasReadReplaced(ctx context.Context, cluster Cluster, read *Record, current *StoreVersion) bool {
	versionHashes := []uint64{read.VersionHash}
	if !read.HasBytes(current.Path, &current.Info) {
		versionHashes = append(versionHashes, 0) // No version has this hash, and a rewrite of equal bytes now does not count.
	}
	return cluster.WasReplaced(ctx, current.Path, read.RequestedAt.GetAge(), versionHashes...)
}

// wasWrittenSince is the ChangeQuery of a History, whose records can lack the RequestedAt that WasReadReplaced needs.
func wasWrittenSince(ctx context.Context, cluster Cluster, record *Record, current *StoreVersion) bool {
	var since time.Time
	if record.RequestedAt != 0 {
		since = time.Now().Add(-record.RequestedAt.GetAge())
	}
	return cluster.WasWrittenSince(ctx, current.Path, current.Fingerprint, since)
}
