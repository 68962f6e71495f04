package router

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// partFailurePause is how long a worker that has failed a part gets only its random share, so that a retry can reach another.
const partFailurePause = time.Minute

// UploadPart implements object.Writer. The worker keeps the bytes for the cache, so the first choice is the owner of their blocks.
func (r *Router) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	reader := &trackedReader{source: body.Reader}
	body.Reader = reader
	send := func(service native.Service) (object.ETag, error) {
		return service.UploadPart(ctx, upload, partNumber, body)
	}
	if worker := r.findPartOwner(upload.Path, partNumber, body.Size); worker != nil {
		etag, err := send(r.bindService(worker))
		if err == nil {
			return etag, nil
		}
		if ctx.Err() == nil && !reader.hasFailed {
			worker.partFailedAt.Store(time.Now().UnixNano())
		}
		if !reader.rewind() {
			return etag, hideRoutingError(err)
		}
		state := r.newRetrier()
		err = r.waitToRetry(ctx, &state, r.table.Load(), worker, err)
		if r.finishRetries(&state); err != nil {
			return etag, err
		}
	}
	return callAnywhere(ctx, r, reader.rewind, send)
}

// findPartOwner returns the healthy owner of a part's first block, or nil. It guesses that the earlier parts have the same size, and
// at least that of a run. A worker's own router has no such choice, because it already has the bytes.
func (r *Router) findPartOwner(path object.Path, partNumber int, size int64) *target {
	routes := r.table.Load()
	hash := native.HashBlock(path, max(int64(partNumber)-1, 0)*max(size, native.RunSize)/native.BlockSize)
	index := routes.GetZoneOwnerIndex(r.config.Zone, hash)
	if r.local != nil || index < 0 {
		return nil
	}
	worker := r.findHealthyTarget(routes, nil, index)
	if worker == nil || time.Since(time.Unix(0, worker.partFailedAt.Load())) < partFailurePause {
		return nil
	}
	return worker
}
