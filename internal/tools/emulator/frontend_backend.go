package emulator

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// shardedBackend is the object.Backend of a Frontend.
type shardedBackend struct{ *Frontend }

func (b shardedBackend) Head(ctx context.Context, path object.Path) (object.Info, error) {
	reply, err := b.callOwningShard(ctx, shardCall{Method: methodHead, Path: path}, nil)
	return reply.Info, err
}

func (b shardedBackend) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	return b.openObject(ctx, s3server.GetOperation(ctx), path, options)
}

func (b shardedBackend) openObject(
	ctx context.Context, operation s3server.Operation, path object.Path, options object.GetOptions,
) (object.GetResult, error) {
	call := shardCall{Method: methodGet, Operation: operation, Path: path, Get: options}
	reply, download, err := b.openCall(ctx, b.findShardIndex(path), call, nil)
	if err == nil && reply.IsProcedural {
		discardBody(download)
		seed, _ := dataset.SeedFromETag(reply.Info.ETag)
		content := io.NewSectionReader(dataset.Content(seed), reply.Offset, reply.Length)
		download = io.NopCloser(newPacedReader(content, reply.Bandwidth, ctx.Done()))
	}
	return object.GetResult{Info: reply.Info, Offset: reply.Offset, Length: reply.Length, Body: download}, err
}

func (b shardedBackend) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	call := shardCall{Method: methodPut, Path: path, BodySize: body.Size, Write: object.CopyOptions{PutOptions: options}}
	reply, err := b.callOwningShard(ctx, call, body)
	return reply.Info.ETag, err
}

func (b shardedBackend) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	return b.sendCopy(ctx, shardCall{Method: methodCopy, Path: path, Source: source, Write: options})
}

func (b shardedBackend) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	return b.sendCopy(ctx, shardCall{
		Method: methodUploadPartCopy, Path: upload.Path, UploadID: upload.ID, PartNumber: partNumber, Source: source,
	})
}

// sendCopy streams the source to the destination's shard, unless that holds both.
func (b shardedBackend) sendCopy(ctx context.Context, call shardCall) (object.Fingerprint, error) {
	var upload io.Reader
	if source := call.Source; b.findShardIndex(source.Path) != b.findShardIndex(call.Path) {
		result, err := b.openObject(ctx, s3server.Unknown, source.Path, object.GetOptions{
			Range: source.Range, Conditions: source.Conditions,
		})
		if err != nil {
			return object.Fingerprint{}, err
		}
		defer result.Body.Close()
		upload, call.SourceInfo, call.BodySize = result.Body, result.Info, result.Length
	}
	reply, err := b.callOwningShard(ctx, call, upload)
	return reply.Info.Fingerprint, err
}

func (b shardedBackend) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	call := shardCall{Method: methodDelete, Path: path}
	call.Write.Conditions = options.Conditions
	_, err := b.callOwningShard(ctx, call, nil)
	return err
}

func (b shardedBackend) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	call := shardCall{Method: methodCreateUpload, Path: path}
	call.Write.PutOptions = options
	reply, err := b.callOwningShard(ctx, call, nil)
	return reply.UploadID, err
}

func (b shardedBackend) UploadPart(
	ctx context.Context, upload object.Upload, partNumber int, body object.Body,
) (object.ETag, error) {
	call := shardCall{
		Method: methodUploadPart, Path: upload.Path, UploadID: upload.ID, PartNumber: partNumber, BodySize: body.Size,
	}
	reply, err := b.callOwningShard(ctx, call, body)
	return reply.Info.ETag, err
}

func (b shardedBackend) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	call := shardCall{Method: methodCompleteUpload, Path: upload.Path, UploadID: upload.ID, Parts: parts}
	call.Write.Conditions = options.Conditions
	reply, err := b.callOwningShard(ctx, call, nil)
	return reply.Info.ETag, err
}

func (b shardedBackend) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := b.callOwningShard(ctx, shardCall{Method: methodAbortUpload, Path: upload.Path, UploadID: upload.ID}, nil)
	return err
}

func (b shardedBackend) ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error) {
	reply, err := b.callOwningShard(ctx, shardCall{Method: methodListParts, Path: upload.Path, UploadID: upload.ID}, nil)
	return reply.Parts, err
}

func (b shardedBackend) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	reply, err := b.callOwningShard(ctx, shardCall{Method: methodListTags, Path: path}, nil)
	return reply.Tags, err
}

func (b shardedBackend) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	reply, err := b.callOwningShard(ctx, shardCall{Method: methodListBuckets}, nil)
	return reply.Buckets, err
}

func (b shardedBackend) HeadBucket(ctx context.Context, bucket string) error {
	_, err := b.callOwningShard(ctx, shardCall{Method: methodHeadBucket, Path: object.NewPath(bucket, "")}, nil)
	return err
}

func (b shardedBackend) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	reply, err := b.callOwningShard(ctx, shardCall{Method: methodGetVersioning, Path: object.NewPath(bucket, "")}, nil)
	return reply.Versioning, err
}

// CreateBucket creates the bucket on every shard. After a failure, another attempt completes the work.
func (b shardedBackend) CreateBucket(ctx context.Context, bucket string) error {
	call := shardCall{Method: methodCreateBucket, Path: object.NewPath(bucket, "")}
	_, err := b.callOwningShard(ctx, call, nil)
	if err != nil && !errors.Is(err, storage.ErrBucketExists) {
		return err
	}
	_, othersErr := b.callOthers(ctx, call, storage.ErrBucketExists)
	return cmp.Or(othersErr, err)
}

// DeleteBucket deletes the bucket on every shard. Each refuses while it holds an object, so a concurrent write is not
// lost: the bucket is then created again on the others.
func (b shardedBackend) DeleteBucket(ctx context.Context, bucket string) error {
	root := object.NewPath(bucket, "")
	err := b.runOnShards(func(shardIndex int) error {
		reply, err := b.callShard(ctx, shardIndex, shardCall{
			Method: methodList, List: object.ListRequest{Prefix: root, MaxKeys: 1},
		}, nil)
		if reply.Page.Count > 0 {
			return storage.ErrBucketNotEmpty.Withf("bucket %q is not empty", bucket)
		}
		return err
	})
	if err != nil {
		return err
	}
	call := shardCall{Method: methodDeleteBucket, Path: root}
	_, err = b.callOthers(ctx, call, object.ErrNoSuchBucket)
	if err == nil {
		_, err = b.callOwningShard(ctx, call, nil)
	}
	if err == nil || errors.Is(err, object.ErrNoSuchBucket) {
		return err
	}
	_, restoreErr := b.callOthers(context.WithoutCancel(ctx), shardCall{Method: methodCreateBucket, Path: root},
		storage.ErrBucketExists)
	return cmp.Or(restoreErr, err)
}
