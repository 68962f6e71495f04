package router

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A mutation that changes a path goes to the path's owner, which queues the writers of one key and syncs locally.
// Every other call goes to the local worker, or else to a random one.

// mutatePath repeats call for as long as its worker copies the replaced version to the trash, if the client can wait.
// The worker continues that copy, and ends it once it makes no progress.
func mutatePath[Result any](
	ctx context.Context, r *Router, path object.Path, confirmer object.Confirmer, rewind func() bool, call func(native.Service) (Result, error),
) (result Result, err error) {
	for {
		err = r.callAny(ctx, path.Hash(), false, rewind, func(service native.Service) (err error) {
			result, err = call(service)
			return err
		})
		if !errors.Is(err, object.ErrTrashCopyPending) {
			return result, err
		}
		if !object.CanWaitWithoutLimit(confirmer) || (rewind != nil && !rewind()) {
			return result, object.ErrUnavailable.Withf("%s", object.ToError(err).Message) // Clients know only this code.
		}
	}
}

func callAnywhere[Result any](
	ctx context.Context, r *Router, rewind func() bool, call func(native.Service) (Result, error),
) (result Result, err error) {
	err = r.callAny(ctx, rand.Uint64(), true, rewind, func(service native.Service) (err error) {
		result, err = call(service)
		return err
	})
	return result, err
}

// trackedReader counts the bytes read, so that a body can be sent again if it is unread or can seek.
type trackedReader struct {
	source    io.Reader
	readCount int64
	hasFailed bool
}

func (t *trackedReader) Read(destination []byte) (int, error) {
	count, err := t.source.Read(destination)
	t.readCount += int64(count)
	t.hasFailed = t.hasFailed || (err != nil && err != io.EOF)
	return count, err
}

func (t *trackedReader) rewind() bool {
	if t.hasFailed || t.readCount == 0 {
		return !t.hasFailed
	}
	seeker, ok := t.source.(io.Seeker)
	if !ok {
		return false
	}
	_, err := seeker.Seek(-t.readCount, io.SeekCurrent)
	t.readCount = 0
	return err == nil
}

// Put implements object.Writer.
func (r *Router) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	reader := &trackedReader{source: body.Reader}
	body.Reader = reader
	return mutatePath(ctx, r, path, options.Confirmer, reader.rewind, func(service native.Service) (object.ETag, error) {
		return service.Put(ctx, path, body, options)
	})
}

// Copy implements object.Writer.
func (r *Router) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	return mutatePath(ctx, r, path, options.Confirmer, nil, func(service native.Service) (object.Fingerprint, error) {
		return service.Copy(ctx, path, source, options)
	})
}

// Delete implements object.Writer.
func (r *Router) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	_, err := mutatePath(ctx, r, path, options.Confirmer, nil, func(service native.Service) (struct{}, error) {
		return struct{}{}, service.Delete(ctx, path, options)
	})
	return err
}

// CreateUpload implements object.Writer.
func (r *Router) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	var uploadID string
	hash, startsCopy := rand.Uint64(), options.Retention.IsRequested()
	if startsCopy { // Only the worker that completes the upload can reuse its copy to the trash.
		hash = path.Hash()
	}
	err := r.callAny(ctx, hash, !startsCopy, nil, func(service native.Service) (err error) {
		uploadID, err = service.CreateUpload(ctx, path, options)
		return err
	})
	return uploadID, err
}

// UploadPartCopy implements object.Writer.
func (r *Router) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) (object.Fingerprint, error) {
		return service.UploadPartCopy(ctx, upload, partNumber, source)
	})
}

// CompleteUpload implements object.Writer.
func (r *Router) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	return mutatePath(ctx, r, upload.Path, options.Confirmer, nil, func(service native.Service) (object.ETag, error) {
		return service.CompleteUpload(ctx, upload, parts, options)
	})
}

func (r *Router) runAnywhere(ctx context.Context, call func(native.Service) error) error {
	return r.callAny(ctx, rand.Uint64(), true, nil, call)
}

// AbortUpload implements object.Writer.
func (r *Router) AbortUpload(ctx context.Context, upload object.Upload) error {
	return r.runAnywhere(ctx, func(service native.Service) error { return service.AbortUpload(ctx, upload) })
}

// ListBuckets implements object.Catalog.
func (r *Router) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) ([]object.Bucket, error) { return service.ListBuckets(ctx) })
}

// HeadBucket implements object.Catalog.
func (r *Router) HeadBucket(ctx context.Context, bucket string) error {
	return r.runAnywhere(ctx, func(service native.Service) error { return service.HeadBucket(ctx, bucket) })
}

// GetVersioning implements object.Catalog.
func (r *Router) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) (object.Versioning, error) {
		return service.GetVersioning(ctx, bucket)
	})
}

// CreateBucket implements object.Catalog.
func (r *Router) CreateBucket(ctx context.Context, bucket string) error {
	return r.runAnywhere(ctx, func(service native.Service) error { return service.CreateBucket(ctx, bucket) })
}

// DeleteBucket implements object.Catalog. Once it has found the bucket absent, no worker serves a listing or a file of it.
func (r *Router) DeleteBucket(ctx context.Context, bucket string) error {
	err := r.runAnywhere(ctx, func(service native.Service) error { return service.DeleteBucket(ctx, bucket) })
	if err == nil || errors.Is(err, object.ErrNoSuchBucket) {
		if syncErr := r.SyncPrefix(ctx, object.NewPath(bucket, "")); syncErr != nil {
			return object.ErrInternal.Withf("the store has deleted the bucket, but the cache could not be synced: %v", syncErr)
		}
	}
	return err
}

// ListUploads implements object.Catalog.
func (r *Router) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) ([]object.PendingUpload, error) {
		return service.ListUploads(ctx, prefix)
	})
}

// ListParts implements object.Catalog.
func (r *Router) ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) ([]object.Part, error) {
		return service.ListParts(ctx, upload)
	})
}

// ReadChecksum implements object.ChecksumReader.
func (r *Router) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) (object.VersionChecksum, error) {
		return service.ReadChecksum(ctx, path)
	})
}

// ListTags implements object.Catalog.
func (r *Router) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) ([]object.Tag, error) { return service.ListTags(ctx, path) })
}

// CheckChangeInPlace implements native.Service.
func (r *Router) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	_, err := callAnywhere(ctx, r, nil, func(service native.Service) (struct{}, error) {
		return struct{}{}, service.CheckChangeInPlace(ctx, path)
	})
	return err
}
