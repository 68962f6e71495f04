package trash

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// partConcurrency gives a copy about 1.4 GB/s on S3.
	partConcurrency = 16
	abortTimeout    = 5 * time.Second
)

// sourceVersion is the source of a copy into or out of the trash.
type sourceVersion struct {
	path object.Path
	object.Info
	// limitedName is the side of the copy that is in the trash, whose rate limit applies.
	limitedName object.Path
	// usesDefaultEncryption leaves the encryption of the copy to its bucket.
	usesDefaultEncryption bool
}

// getEncryption names the source's KMS key, which a store would otherwise replace by the destination's default.
// A destination without a storage class is STANDARD.
func (s *sourceVersion) getEncryption() object.Properties {
	if s.usesDefaultEncryption {
		return object.Properties{}
	}
	return object.Properties{Encryption: s.Attributes.GetProperties().Encryption}
}

// getUploadOptions returns the options that give an upload what CopyObject keeps.
func (s *sourceVersion) getUploadOptions() object.PutOptions {
	return object.PutOptions{
		Attributes: s.Attributes, Properties: s.getEncryption(),
		Inheritance: object.Inheritance{Path: s.path, IfMatch: s.ETag.Quoted(), Properties: object.PropertyTags},
	}
}

// copyWhole sends one CopyObject, which keeps the tags, and every attribute but a redirect and, on MinIO, Expires.
// The attributes are sent only for those, because a HEAD can omit metadata that a copy keeps.
func (t *Trash) copyWhole(ctx context.Context, destination object.Path, source sourceVersion, conditions object.WriteConditions) (object.ETag, error) {
	options := object.CopyOptions{PutOptions: object.PutOptions{Properties: source.getEncryption(), Conditions: conditions}}
	if source.Attributes.Get("x-amz-website-redirect-location") != "" || source.Attributes.Get("expires") != "" {
		options.ReplaceAttributes, options.Attributes = true, source.Attributes
	}
	version, err := t.config.Store.Copy(ctx, destination,
		object.CopySource{Path: source.path, Conditions: object.ReadConditions{IfMatch: source.ETag.Quoted()}}, options)
	return version.ETag, err
}

// copyInParts copies the parts of source to a new upload of destination, which complete commits. It aborts a failed upload.
func (t *Trash) copyInParts(
	ctx context.Context, destination object.Path, source sourceVersion, complete func(object.Upload, []object.Part) (object.ETag, error),
) (etag object.ETag, err error) {
	upload := object.Upload{Path: destination}
	if err := t.sendLimited(ctx, source.limitedName, func() (err error) {
		upload.ID, err = t.config.Store.CreateUpload(ctx, destination, source.getUploadOptions())
		return err
	}); err != nil {
		return etag, err
	}
	sources := object.SplitCopySource(source.path, source.Fingerprint, object.ComputeCopyPartSize(source.Size, t.minPartSize))
	parts := make([]object.Part, len(sources))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index, partSource := range sources {
		group.Go(func() error {
			return t.sendLimited(groupCtx, source.limitedName, func() error {
				version, err := t.config.Store.UploadPartCopy(groupCtx, upload, index+1, partSource)
				parts[index] = object.Part{Number: index + 1, Fingerprint: version}
				return err
			})
		})
	}
	if err = group.Wait(); err == nil {
		etag, err = complete(upload, parts)
	}
	if err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = t.config.Store.AbortUpload(abortCtx, upload) // If it fails, the parts stay in the store, unreadable.
	}
	return etag, err
}
