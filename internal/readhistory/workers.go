package readhistory

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

// The native calls that a worker answers with its WriteLog.
const (
	WasReplacedCall = "was-replaced"
	WasWrittenCall  = "was-written"
	HeadInStoreCall = "head-in-store"
)

// ReplacementQuery has the arguments of Cluster.WasReplaced.
type ReplacementQuery struct {
	Path          object.Path
	MaxAge        time.Duration
	VersionHashes []uint64
}

// VersionQuery asks whether a write through the cache has created a version.
type VersionQuery struct {
	Path         object.Path
	ETag         string
	LastModified int64
	// MaxAge, unless it is 0, excludes a write that was visible everywhere that long ago.
	MaxAge time.Duration
}

// WriteLog is the write path of one worker.
type WriteLog interface {
	WasReplaced(ctx context.Context, query ReplacementQuery) bool
	WasWritten(query VersionQuery) bool
	HeadInStore(ctx context.Context, path object.Path) (object.Details, error)
}

// Workers implements Cluster by asking the owner of each path.
type Workers struct {
	*router.Router
	// Local belongs to the router's own worker, and is nil outside a worker.
	Local WriteLog
}

// callOwner makes the call name at the owner of path, or runs callLocal if that is the router's own worker.
func callOwner[Response any](
	ctx context.Context, w Workers, path object.Path, name string, request any, callLocal func() Response,
) (response Response, err error) {
	err = w.CallOwner(ctx, path, func(remote *native.Remote) (err error) {
		if remote == nil {
			response = callLocal()
			return nil
		}
		response, err = native.CallMethod[Response](ctx, remote, name, request)
		return err
	})
	return response, err
}

// WasReplaced returns false if the owner does not answer.
func (w Workers) WasReplaced(ctx context.Context, path object.Path, maxAge time.Duration, versionHashes ...uint64) bool {
	query := ReplacementQuery{path, maxAge, versionHashes}
	wasReplaced, err := callOwner(ctx, w, path, WasReplacedCall, query, func() bool { return w.Local.WasReplaced(ctx, query) })
	return err == nil && wasReplaced
}

// WasWrittenSince returns false if the owner does not answer. A write that ended before since explains nothing: the store has
// then lacked the version in between, as before an undelete.
func (w Workers) WasWrittenSince(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool {
	if w.Sync(ctx, path) != nil { // It updates an outdated ring. A stat would count as a client's lookup.
		return false
	}
	query := VersionQuery{Path: path, ETag: version.ETag.Quoted(), LastModified: version.LastModified}
	if !since.IsZero() {
		query.MaxAge = max(time.Since(since), 1)
	}
	wasWritten, err := callOwner(ctx, w, path, WasWrittenCall, query, func() bool { return w.Local.WasWritten(query) })
	return err == nil && wasWritten
}

// HeadInStore leaves the cache as it is.
func (w Workers) HeadInStore(ctx context.Context, path object.Path) (object.Details, error) {
	if w.Local != nil {
		return w.Local.HeadInStore(ctx, path)
	}
	return callOwner[object.Details](ctx, w, path, HeadInStoreCall, path, nil)
}
