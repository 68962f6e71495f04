package emulator

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// backend is the storage as S3 clients see it: with latency, bandwidth limits and faults.
// A mutation clones its arguments, because FaultApplyLate uses them after the request's buffer is reused.
type backend struct{ *Emulator }

func (b backend) Head(ctx context.Context, path object.Path) (object.Info, error) {
	r := b.newRequest(ctx, path)
	return runRequest(r, func() (object.Info, error) {
		info, err := b.storage.Head(ctx, path)
		return r.addResponseHeaders(info), err
	})
}

func (b backend) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	r := b.newRequest(ctx, path)
	options.Conditions = filterConditions(r, options.Conditions)
	result, err := runRequest(r, func() (object.GetResult, error) {
		result, err := b.storage.Get(ctx, path, options)
		if r.isUnreadable(path, result.Info) {
			return object.GetResult{Body: result.Body}, errArchived
		}
		result.Info = r.addResponseHeaders(result.Info)
		return result, err
	})
	switch {
	case err == nil:
		result.Body = &responseBody{Closer: result.Body, source: b.paceStream(result.Body), request: r, length: result.Length}
	case result.Body != nil:
		_ = result.Body.Close() // The response is lost or refused, and err says so.
		result.Body = nil
	}
	return result, err
}

func (r request) cloneWriteConditions(conditions object.WriteConditions) object.WriteConditions {
	return filterConditions(r, object.WriteConditions{
		IfMatch: strings.Clone(conditions.IfMatch), IfNoneMatch: strings.Clone(conditions.IfNoneMatch),
	})
}

func (r request) clonePutOptions(options object.PutOptions) object.PutOptions {
	return object.PutOptions{
		Attributes: object.Attributes(strings.Clone(string(options.Attributes))),
		Properties: options.Properties, Conditions: r.cloneWriteConditions(options.Conditions),
	}
}

func (b backend) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	r := b.newRequest(ctx, path)
	path, options, body.Reader = path.Clone(), r.clonePutOptions(options), b.paceStream(body.Reader)
	if r.faults.find(FaultApplyLate) != nil {
		content, err := io.ReadAll(body)
		if err != nil {
			return object.ETag{}, err
		}
		body.Reader = bytes.NewReader(content)
	}
	return runRequest(r, func() (object.ETag, error) { return b.storage.Put(ctx, path, body, options) })
}

func (b backend) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	r := b.newRequest(ctx, path)
	path, source.Path, options.PutOptions = path.Clone(), source.Path.Clone(), r.clonePutOptions(options.PutOptions)
	source.Conditions.IfMatch, source.Conditions.IfNoneMatch = strings.Clone(source.Conditions.IfMatch), strings.Clone(source.Conditions.IfNoneMatch)
	source.Conditions = filterConditions(r, source.Conditions)
	return runRequest(r, func() (object.Fingerprint, error) {
		if err := r.checkCopySource(source.Path); err != nil {
			return object.Fingerprint{}, err
		}
		return b.storage.Copy(ctx, path, source, options)
	})
}

func (b backend) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	r := b.newRequest(ctx, path)
	path, options.Conditions = path.Clone(), r.cloneWriteConditions(options.Conditions)
	return r.run(func() error { return b.storage.Delete(ctx, path, options) })
}

func (b backend) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	return runRequest(b.newRequest(ctx, path), func() (string, error) { return b.storage.CreateUpload(ctx, path, options) })
}

func (b backend) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	body.Reader = b.paceStream(body.Reader)
	return runRequest(b.newRequest(ctx, upload.Path), func() (object.ETag, error) {
		return b.storage.UploadPart(ctx, upload, partNumber, body)
	})
}

func (b backend) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	r := b.newRequest(ctx, upload.Path)
	source.Conditions = filterConditions(r, source.Conditions)
	return runRequest(r, func() (object.Fingerprint, error) {
		if err := r.checkCopySource(source.Path); err != nil {
			return object.Fingerprint{}, err
		}
		return b.storage.UploadPartCopy(ctx, upload, partNumber, source)
	})
}

func (b backend) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	r := b.newRequest(ctx, upload.Path)
	upload, options.Conditions = object.Upload{Path: upload.Path.Clone(), ID: strings.Clone(upload.ID)}, r.cloneWriteConditions(options.Conditions)
	return runRequest(r, func() (object.ETag, error) { return b.storage.CompleteUpload(ctx, upload, parts, options) })
}

func (b backend) AbortUpload(ctx context.Context, upload object.Upload) error {
	return b.newRequest(ctx, upload.Path).run(func() error { return b.storage.AbortUpload(ctx, upload) })
}

func (b backend) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	return runRequest(b.newRequest(ctx, ""), func() ([]object.Bucket, error) { return b.storage.ListBuckets(ctx) })
}

func (b backend) HeadBucket(ctx context.Context, bucket string) error {
	return b.newRequest(ctx, object.NewPath(bucket, "")).run(func() error { return b.storage.HeadBucket(ctx, bucket) })
}

func (b backend) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	return runRequest(b.newRequest(ctx, object.NewPath(bucket, "")), func() (object.Versioning, error) {
		versioning, err := b.storage.GetVersioning(ctx, bucket)
		if b.limits.Load().VersionedPrefixes.hasBucket(bucket) {
			versioning.Status = "Enabled"
		}
		return versioning, err
	})
}

func (b backend) CreateBucket(ctx context.Context, bucket string) error {
	return b.newRequest(ctx, object.NewPath(bucket, "")).run(func() error { return b.storage.CreateBucket(ctx, bucket) })
}

func (b backend) DeleteBucket(ctx context.Context, bucket string) error {
	return b.newRequest(ctx, object.NewPath(bucket, "")).run(func() error { return b.storage.DeleteBucket(ctx, bucket) })
}

func (b backend) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	return runRequest(b.newRequest(ctx, prefix), func() ([]object.PendingUpload, error) {
		return b.storage.ListUploads(ctx, prefix)
	})
}

func (b backend) ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error) {
	return runRequest(b.newRequest(ctx, upload.Path), func() ([]object.Part, error) { return b.storage.ListParts(ctx, upload) })
}

func (b backend) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	return runRequest(b.newRequest(ctx, path), func() ([]object.Tag, error) { return b.storage.ListTags(ctx, path) })
}
