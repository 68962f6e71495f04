package writethrough

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

// Cluster is a router that can also ask the Writer of a path's owner. It implements readguard.Cluster.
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

func (c Cluster) getWorkers() readhistory.Workers {
	workers := readhistory.Workers{Router: c.Router}
	if c.Local != nil {
		workers.Local = localLog{c.Local}
	}
	return workers
}

// WasReplaced implements readhistory.Cluster.
func (c Cluster) WasReplaced(ctx context.Context, path object.Path, maxAge time.Duration, versionHashes ...uint64) bool {
	return c.getWorkers().WasReplaced(ctx, path, maxAge, versionHashes...)
}

// WasWrittenSince implements readhistory.Cluster.
func (c Cluster) WasWrittenSince(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool {
	return c.getWorkers().WasWrittenSince(ctx, path, version, since)
}

// HeadInStore implements readhistory.Cluster.
func (c Cluster) HeadInStore(ctx context.Context, path object.Path) (object.Details, error) {
	return c.getWorkers().HeadInStore(ctx, path)
}

// localLog implements readhistory.WriteLog.
type localLog struct{ writer *Writer }

func (l localLog) WasReplaced(ctx context.Context, query readhistory.ReplacementQuery) bool {
	return l.writer.replacements.handleQuery(ctx, query)
}

func (l localLog) WasWritten(query readhistory.VersionQuery) bool {
	return l.writer.replacements.wasWritten(query)
}

func (l localLog) HeadInStore(ctx context.Context, path object.Path) (object.Details, error) {
	return l.writer.headInStore(ctx, path)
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
