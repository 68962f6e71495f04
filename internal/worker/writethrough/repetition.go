package writethrough

import (
	"context"
	"crypto/md5"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/object"
)

// An S3 client repeats a write whose response it has lost. Under an immutable rule the first attempt's file would refuse the
// second, and the client would report a failure for a write that the store holds. So a write of what the path has succeeds.

// acceptRepetition returns the stored version if err is ErrImmutable and isRepetition accepts that version. Otherwise it returns err.
func (w *Writer) acceptRepetition(
	ctx context.Context, path object.Path, conditions object.WriteConditions, err error, isRepetition func(stored object.Info) bool,
) (object.Fingerprint, error) {
	if conditions != (object.WriteConditions{}) {
		return object.Fingerprint{}, err
	}
	stored, headErr := w.config.Store.Head(ctx, path)
	if headErr != nil || !isRepetition(stored) {
		return object.Fingerprint{}, err
	}
	if isAtRisk, err := w.isVersionAtRisk(ctx, path, stored.ETag); isAtRisk || err != nil { // An immutable file keeps its ETag.
		return object.Fingerprint{}, object.ErrInternal.Withf("the store holds the write, but an earlier request with an unknown outcome may undo it")
	}
	if err := w.config.Metadata.Sync(ctx, path, false); err != nil {
		return object.Fingerprint{}, object.ErrInternal.Withf("the store holds the write, but the cache could not be synced: %v", err)
	}
	return stored.Fingerprint, nil
}

func isImmutableRefusal(err error) bool {
	failure, _ := errors.AsType[*object.Error](err)
	return failure == ErrImmutable
}

// hasRequestedMetadata reports whether a write with attributes and properties can have stored stored. A HEAD shows no tags.
func hasRequestedMetadata(stored, attributes object.Attributes, properties object.Properties) bool {
	found := stored.GetProperties()
	hasClass := properties.StorageClass == "" || object.ParseStorageClass(properties.StorageClass) == stored.GetStorageClass()
	hasEncryption := properties.Encryption == object.Encryption{} || properties.Encryption == found.Encryption
	isDefaultType := func(name, _ string) bool { return name == "content-type" && attributes.Get(name) == "" }
	return hasClass && hasEncryption && properties.Tags == "" &&
		stored.WithoutStoreHeaders().Without(isDefaultType) == attributes.WithoutStoreHeaders()
}

// hasETag reports whether etag is the MD5 digest of the whole body.
func (s *spool) hasETag(etag object.ETag) bool {
	if !etag.IsSinglePart() || s.fill() != nil {
		return false
	}
	digest := md5.New()
	_, err := io.Copy(digest, io.NewSectionReader(s.content, 0, s.size))
	return err == nil && [md5.Size]byte(digest.Sum(nil)) == etag.Digest
}

// runPut is run for a PUT with options.
func (w *Writer) runPut(ctx context.Context, m *mutation, options object.PutOptions) (object.ETag, error) {
	etag, err := w.run(ctx, m)
	if !isImmutableRefusal(err) || m.found.Size != m.bodySize {
		return etag, err
	}
	version, err := w.acceptRepetition(ctx, m.path, m.Conditions, err, func(stored object.Info) bool { return m.isPutOf(stored, options) })
	return version.ETag, err
}

// isPutOf reports whether stored has all that the PUT m with options stores.
func (m *mutation) isPutOf(stored object.Info, options object.PutOptions) bool {
	return hasRequestedMetadata(stored.Attributes, options.Attributes, options.Properties) && m.body.hasETag(stored.ETag)
}

// acceptRepeatedCopy follows the refusal err of a copy whose own conditions are conditions.
func (w *Writer) acceptRepeatedCopy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions, conditions object.WriteConditions, err error,
) (object.Fingerprint, error) {
	return w.acceptRepetition(ctx, path, conditions, err, func(stored object.Info) bool { return w.isCopyOf(ctx, stored, path, source, options) })
}

// isCopyOf reports whether stored, which is at path, has all that a copy of source with options stores.
func (w *Writer) isCopyOf(ctx context.Context, stored object.Info, path object.Path, source object.CopySource, options object.CopyOptions) bool {
	copied, err := w.config.Store.Head(ctx, source.Path)
	if options.ReplaceAttributes {
		copied.Attributes = options.Attributes
	}
	return err == nil && source.Path != path && source.Conditions.Check(copied.Fingerprint) == nil && copied.ETag == stored.ETag &&
		hasRequestedMetadata(stored.Attributes, copied.Attributes, options.Properties)
}

// acceptRepeatedCompletion follows the refusal err of a completion. An upload that still exists is another write.
func (w *Writer) acceptRepeatedCompletion(
	ctx context.Context, upload object.Upload, parts []object.Part, conditions object.WriteConditions, err error,
) (object.ETag, error) {
	version, err := w.acceptRepetition(ctx, upload.Path, conditions, err, func(stored object.Info) bool { return w.isCompletionOf(ctx, stored, upload, parts) })
	return version.ETag, err
}

// isCompletionOf reports whether upload has been completed with parts, and has become stored.
func (w *Writer) isCompletionOf(ctx context.Context, stored object.Info, upload object.Upload, parts []object.Part) bool {
	_, err := w.config.Store.ListParts(ctx, upload)
	return errors.Is(err, object.ErrNoSuchUpload) && stored.ETag == object.ComputeMultipartETag(parts)
}
