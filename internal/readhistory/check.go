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
	details, err := cluster.HeadInStore(ctx, path)
	return StoreVersion{Path: path, Info: details.Info, Clock: NewStoreClock(details.Date * int64(time.Second))}, err
}

// CheckRead returns the verdict on a delete of current after read. After Refuse, the client's next read finds current.
func CheckRead(ctx context.Context, cluster Cluster, read *Record, current *StoreVersion) (Verdict, error) {
	if verdict := judgeRead(read, current, false); verdict != Refuse {
		return verdict, nil
	}
	if err := cluster.Sync(ctx, current.Path); err != nil { // It also updates an outdated ring.
		return Refuse, err
	}
	isWrittenThrough := wasReadReplaced(ctx, cluster, read, current) || wasWrittenSince(ctx, cluster, read, current)
	return judgeRead(read, current, isWrittenThrough), nil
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

// wasReadReplaced is WasReplaced for a version that was fetched after read. It does not ask about that version: an earlier
// write of the same bytes can have been replaced just before the read.
func wasReadReplaced(ctx context.Context, cluster Cluster, read *Record, current *StoreVersion) bool {
	versionHashes := []uint64{read.VersionHash}
	if !read.HasBytes(current.Path, &current.Info) {
		versionHashes = append(versionHashes, 0) // No version has this hash, and a rewrite of equal bytes now does not count.
	}
	return read.RequestedAt != 0 && cluster.WasReplaced(ctx, current.Path, read.RequestedAt.GetAge(), versionHashes...)
}

func wasWrittenSince(ctx context.Context, cluster Cluster, record *Record, current *StoreVersion) bool {
	var since time.Time
	if record.RequestedAt != 0 {
		since = time.Now().Add(-record.RequestedAt.GetAge())
	}
	return cluster.WasWrittenSince(ctx, current.Path, current.Fingerprint, since)
}
