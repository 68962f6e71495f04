package writethrough

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

// Cluster is a router that can also ask the Writer of a path's owner. It implements readguard.Cluster and
// readhistory.Cluster.
type Cluster struct {
	*router.Router
	// Local is the Writer of the router's own worker, or nil outside a worker.
	Local *Writer
}

// ChargeTo implements readguard.CallerCluster.
func (c Cluster) ChargeTo(caller object.Caller) readguard.Cluster {
	c.Router = c.ForCaller(caller)
	if c.Local != nil {
		c.Local = c.Local.ForCaller(caller)
	}
	return c
}

// callWriter makes the call name at the owner of path, or runs callLocal if that is the router's own worker.
func callWriter[Response any](
	ctx context.Context, c Cluster, path object.Path, name string, request any, callLocal func() Response,
) (response Response, err error) {
	err = c.CallOwner(ctx, path, func(remote *native.Remote) (err error) {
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
func (c Cluster) WasReplaced(ctx context.Context, path object.Path, maxAge time.Duration, versionHashes ...uint64) bool {
	query := replacementQuery{path, maxAge, versionHashes}
	wasReplaced, err := callWriter(ctx, c, path, wasReplacedCall, query,
		func() bool { return c.Local.replacements.handleQuery(ctx, query) })
	return err == nil && wasReplaced
}

// WasWrittenSince reports whether the owner of path remembers a write through the cache that created version, and that a request which
// started at since can have missed. If the write was earlier, the store has lacked the version in between, as before an undelete.
// The zero time admits any write.
func (c Cluster) WasWrittenSince(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool {
	if c.Sync(ctx, path) != nil { // It updates an outdated ring. A stat would count as a client's lookup.
		return false
	}
	query := versionQuery{Path: path, ETag: version.ETag.Quoted(), LastModified: version.LastModified}
	if !since.IsZero() {
		query.MaxAge = max(time.Since(since), 1)
	}
	wasWritten, err := callWriter(ctx, c, path, wasWrittenCall, query, func() bool { return c.Local.replacements.wasWritten(query) })
	return err == nil && wasWritten
}

// HeadInStore returns the store's version of path, or the zero value if it is absent. It leaves the cache as it is.
func (c Cluster) HeadInStore(ctx context.Context, path object.Path) (object.Details, error) {
	if c.Local != nil {
		return c.Local.headInStore(ctx, path)
	}
	return callWriter[object.Details](ctx, c, path, headInStoreCall, path, nil)
}

func (w *Writer) headInStore(ctx context.Context, path object.Path) (object.Details, error) {
	details, err := w.config.Store.Inspect(ctx, path)
	if !errors.Is(err, object.ErrNotFound) {
		return details, err
	}
	// A HEAD does not tell a missing key from a missing bucket.
	if err := w.config.Store.HeadBucket(ctx, path.Bucket()); errors.Is(err, object.ErrNoSuchBucket) {
		return object.Details{}, err
	}
	return object.Details{}, nil
}
