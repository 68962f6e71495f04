package trash

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// maxPutSize is S3's limit on one PUT.
const maxPutSize = 5 << 30

// Writer is the part of a writethrough.Writer that a restore uses.
type Writer interface {
	Commit(
		ctx context.Context, path object.Path, operation writethrough.Operation, options object.MutationOptions,
		send func(context.Context, object.WriteConditions) (object.ETag, error),
	) (object.ETag, error)
}

// restore leaves the copy in the trash. The caller needs a write grant on its path too: a delete has revoked readers' access.
func (t *Trash) restore(
	ctx context.Context, writer Writer, caller *auth.Key, request native.RestoreRequest, confirmer object.Confirmer,
) (object.ETag, error) {
	if err := cmp.Or(native.AuthorizeObject(caller, auth.Write, request.Path),
		native.AuthorizeObject(caller, auth.Write, request.Destination)); err != nil {
		return object.ETag{}, err
	}
	source, err := t.findCopy(ctx, request.Path, request.ID)
	if err != nil {
		return object.ETag{}, err
	}
	etag, err := t.replaceDestination(ctx, writer, request, source, confirmer)
	if err == nil {
		t.config.Logger.Info("restored a copy from the trash",
			"path", "s3://"+string(request.Path), "id", request.ID, "destination", "s3://"+string(request.Destination), "key_id", caller.ID)
	}
	return etag, err
}

func (t *Trash) replaceDestination(
	ctx context.Context, writer Writer, request native.RestoreRequest, source sourceVersion, confirmer object.Confirmer,
) (object.ETag, error) {
	switch current, err := t.config.VisibleStore.Head(ctx, request.Destination); {
	case err != nil && !errors.Is(err, object.ErrNotFound):
		return object.ETag{}, err
	case current.ETag != request.ReplacedETag:
		return object.ETag{}, object.ErrPreconditionFailed.Withf("s3://%s has ETag %q, expected %q", request.Destination, current.ETag, request.ReplacedETag)
	}
	options := object.MutationOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}, Confirmer: confirmer}
	if !request.ReplacedETag.IsZero() {
		options.Conditions, options.Retention = object.WriteConditions{IfMatch: request.ReplacedETag.Quoted()}, object.RetainReplaced
	}
	return t.copyOut(ctx, writer, request.Destination, source, options)
}

func (t *Trash) findCopy(ctx context.Context, path object.Path, id string) (sourceVersion, error) {
	if _, ok := parseCopyID(id); !ok {
		return sourceVersion{}, object.ErrInvalidArgument.Withf("ID %q is not valid: `ringcache trash ls` prints the IDs", id)
	}
	if err := validateBucket(path); err != nil {
		return sourceVersion{}, err
	}
	locations, err := t.listLocations(ctx, path.Bucket())
	if err != nil {
		return sourceVersion{}, err
	}
	for _, location := range locations {
		for _, directory := range getShard(location, native.GetTrashShard(path)).listDirectories(path) {
			name := directory + object.Path(id)
			if details, err := t.inspectObject(ctx, name); !errors.Is(err, object.ErrNotFound) {
				return sourceVersion{path: name, limitedName: name, Info: details.Info}, t.explainDenial(path.Bucket(), location, err)
			}
		}
	}
	return sourceVersion{}, object.ErrNotFound.Withf("the trash has no copy of s3://%s with ID %s", path, id)
}

// copyOut writes source to destination with an operation whose conditions the store enforces.
func (t *Trash) copyOut(
	ctx context.Context, writer Writer, destination object.Path, source sourceVersion, options object.MutationOptions,
) (object.ETag, error) {
	commit := func(operation writethrough.Operation, send func(context.Context, object.WriteConditions) (object.ETag, error)) (object.ETag, error) {
		for {
			if etag, err := writer.Commit(ctx, destination, operation, options, send); !errors.Is(err, object.ErrTrashCopyPending) {
				return etag, err
			}
		}
	}
	capabilities := t.config.Capabilities
	switch isSmall := source.Size <= t.minPartSize; {
	case isSmall && !capabilities.IgnoresCopyConditions:
		return commit(writethrough.OperationCopy, func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			if err := t.waitForRateLimit(ctx, source.path); err != nil {
				return object.ETag{}, err
			}
			return t.copyWhole(ctx, destination, source, conditions)
		})
	case isSmall, capabilities.IgnoresCompleteConditions && source.Size <= maxPutSize:
		digest, err := t.computeMD5(ctx, source.path)
		if err != nil {
			return object.ETag{}, err
		}
		return commit(writethrough.OperationPut, func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			return t.streamOut(ctx, destination, source, digest, conditions)
		})
	}
	return t.copyInParts(ctx, destination, source, func(upload object.Upload, parts []object.Part) (object.ETag, error) {
		return commit(writethrough.OperationComplete, func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			return t.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{Conditions: conditions})
		})
	})
}

// computeMD5 reads the copy name, whose ETag need not be its digest. A bucket with Object Lock refuses a PUT without one.
func (t *Trash) computeMD5(ctx context.Context, name object.Path) ([]byte, error) {
	if err := t.waitForRateLimit(ctx, name); err != nil {
		return nil, err
	}
	result, err := t.config.Store.Get(ctx, name, object.GetOptions{})
	if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	digest := md5.New()
	if _, err := io.Copy(digest, result.Body); err != nil {
		return nil, object.ErrUnavailable.Withf("read the copy in the trash: %v", err)
	}
	return digest.Sum(nil), nil
}

// streamOut reads source, and writes it with one PUT.
func (t *Trash) streamOut(
	ctx context.Context, destination object.Path, source sourceVersion, digest []byte, conditions object.WriteConditions,
) (object.ETag, error) {
	if err := t.waitForRateLimit(ctx, source.path); err != nil {
		return object.ETag{}, err
	}
	result, err := t.config.Store.Get(ctx, source.path, object.GetOptions{})
	if err != nil {
		return object.ETag{}, err
	}
	defer result.Body.Close()
	options := source.getUploadOptions()
	options.Conditions = conditions
	return t.config.Store.Put(ctx, destination, object.Body{Reader: result.Body, Size: result.Length, MD5: digest}, options)
}
