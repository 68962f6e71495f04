package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxCopySize is S3's limit on the source of one copy request.
	maxCopySize = 5 << 30
	// maxConflictCount bounds the repetitions of a multipart copy whose destination other clients keep writing.
	maxConflictCount = 32
)

// CopyOptions are the options of Client.CopyIf. A zero ETag is unset.
type CopyOptions struct {
	// SourceETag makes the copy fail with ErrPreconditionFailed unless the store's source has this ETag.
	SourceETag ETag
	// ReplacedETag is the ETag that the destination had before. A copy that gets the same one is repeated with another
	// part layout, so that a pending DeleteIf of the replaced version does not remove the copy. If that repetition fails, the
	// error is ErrInternal.
	ReplacedETag ETag
	// IfAbsent makes the copy fail with ErrPreconditionFailed if the destination exists, or with ErrNotImplemented if the
	// store has no such condition. It excludes ReplacedETag.
	IfAbsent bool
	// Attributes, unless they are empty, are given to the copy instead of the source's.
	Attributes Attributes
	// KeptProperties are those of the source that the copy gets, unless Attributes name them. It needs SourceETag. The copy
	// always gets the tags, and otherwise the store's defaults.
	KeptProperties PropertySet
	// Retention applies to the destination's previous version.
	Retention Retention

	// properties are those that Attributes name.
	properties Properties
}

func (o CopyOptions) getConditions() WriteConditions {
	if o.IfAbsent {
		return WriteConditions{IfNoneMatch: "*"}
	}
	return WriteConditions{}
}

// Copy copies source, with its attributes and tags, to destination within the store. The result's Size may be unset.
func (c *Client) Copy(ctx context.Context, destination, source Path) (Version, error) {
	return c.CopyIf(ctx, destination, source, CopyOptions{})
}

// CopyIf is Copy with options.
func (c *Client) CopyIf(ctx context.Context, destination, source Path, options CopyOptions) (_ Version, err error) {
	if options.KeptProperties != 0 && options.SourceETag.IsZero() {
		return Version{}, object.ErrInvalidArgument.Withf("KeptProperties needs SourceETag")
	}
	if options.IfAbsent && !options.ReplacedETag.IsZero() {
		return Version{}, object.ErrInvalidArgument.Withf("IfAbsent excludes ReplacedETag")
	}
	if options.properties, err = mergeProperties(Properties{}, options.Attributes); err != nil {
		return Version{}, err
	}
	version, err := c.copyVersion(ctx, destination, source, options)
	if errors.Is(err, object.ErrSourceChanged) {
		return Version{}, cmp.Or(c.Sync(ctx, source), ErrPreconditionFailed)
	}
	return version, err
}

// copyWhole copies source with one request.
func (c *Client) copyWhole(ctx context.Context, destination, source Path, options CopyOptions) (version Version, err error) {
	copySource, copyOptions := object.CopySource{Path: source}, object.CopyOptions{
		ReplaceAttributes: options.Attributes != "",
		PutOptions: PutOptions{
			Attributes: options.Attributes, Properties: options.properties, Retention: options.Retention, Confirmer: object.LocalCaller,
			RepeatsUnknownOutcome: true,
			Conditions:            options.getConditions(),
		},
	}
	if !options.SourceETag.IsZero() {
		copySource.Conditions.IfMatch = options.SourceETag.Quoted()
		copyOptions.Inheritance = object.Inheritance{Path: source, IfMatch: options.SourceETag.Quoted(), Properties: options.KeptProperties}
	}
	if options.SourceETag.IsSinglePart() && options.SourceETag == options.ReplacedETag {
		// A multipart copy follows. If that cannot keep the tags, the refusal must precede the change of the destination.
		copyOptions.ReplaceTags = true
		copyOptions.Inheritance.Properties |= object.PropertyTags
	}
	err = retryUnapplied(ctx, c.retryTimeout, func() (err error) {
		version, err = c.router.Copy(ctx, destination, copySource, copyOptions)
		return err
	})
	return version, err
}

func (c *Client) copyVersion(ctx context.Context, destination, source Path, options CopyOptions) (_ Version, err error) {
	// The store refuses a source above its size limit with status 400. Asking for the size first would cost a round trip.
	version, copyErr := c.copyWhole(ctx, destination, source, options)
	isFinished := copyErr == nil && version.ETag != options.ReplacedETag
	hasFailed := copyErr != nil && object.ToError(copyErr).Status != http.StatusBadRequest
	if isFinished || hasFailed {
		return version, copyErr
	}
	isApplied := copyErr == nil
	defer func() {
		if err != nil && isApplied { // Every other error would promise an unchanged destination.
			err = object.ErrInternal.Withf("s3://%s was written, but the copy that gives it a new ETag failed: %v", destination, err)
		}
	}()
	if err := c.Sync(ctx, source); err != nil {
		return Version{}, err
	}
	info, err := c.Head(ctx, source)
	switch {
	case err != nil:
		return Version{}, err
	case copyErr != nil && info.Size <= maxCopySize:
		return Version{}, copyErr
	case !options.SourceETag.IsZero() && info.ETag != options.SourceETag:
		return Version{}, ErrPreconditionFailed
	}
	putOptions := PutOptions{
		Attributes: cmp.Or(options.Attributes, info.Attributes).WithoutStoreHeaders(), Properties: options.properties, Retention: options.Retention,
		Inheritance: object.Inheritance{Path: source, IfMatch: info.ETag.Quoted(), Properties: options.KeptProperties | object.PropertyTags},
		Conditions:  options.getConditions(),
	}
	partSize := object.ComputeCopyPartSize(info.Size, object.MinCopyPartSize)
	for conflictCount := 1; ; conflictCount++ {
		copied, err := c.copyParts(ctx, destination, source, info.Fingerprint, partSize, putOptions)
		if err == nil && copied.ETag == options.ReplacedETag {
			isApplied = true
			copied, err = c.copyInOtherLayout(ctx, destination, source, info.Fingerprint, partSize, putOptions)
		}
		if copyErr != nil || !errors.Is(err, object.ErrConflict) || conflictCount == maxConflictCount {
			return copied, err
		}
		// The first copy was applied. It is complete if a later write has replaced it, but not if the pending DeleteIf has.
		if c.Sync(ctx, destination) == nil {
			if current, err := c.Stat(ctx, destination); err == nil && current.ETag != options.ReplacedETag {
				return version, nil
			}
		}
	}
}

// copyInOtherLayout copies the version info of source so that it gets another ETag than from copyParts with partSize.
func (c *Client) copyInOtherLayout(
	ctx context.Context, destination, source Path, info Version, partSize int64, options PutOptions,
) (Version, error) {
	switch {
	case info.Size > partSize:
		return c.copyParts(ctx, destination, source, info, partSize+1, options)
	case info.Size > firstPartSize:
		return c.copyParts(ctx, destination, source, info, info.Size-1, options)
	}
	// Two parts need over 5 MiB, so a small object is written in one PUT.
	file := c.OpenVersion(ctx, source, info)
	defer file.Close()
	data, err := io.ReadAll(file)
	if errors.Is(err, ErrVersionChanged) {
		return Version{}, ErrPreconditionFailed
	} else if err != nil {
		return Version{}, err
	}
	etag, err := c.Put(ctx, destination, data, options)
	return Version{ETag: etag, Size: info.Size}, err
}

// copyParts copies the version info of source by a multipart upload.
func (c *Client) copyParts(
	ctx context.Context, destination, source Path, info Version, partSize int64, options PutOptions,
) (Version, error) {
	parts := c.newUpload(ctx, destination, options)
	if info.Size == 0 {
		parts.sendPart(nil, func() {})
	}
	for _, partSource := range object.SplitCopySource(source, info, partSize) {
		parts.copyPart(partSource)
	}
	etag, err := parts.complete()
	if err != nil {
		return Version{}, err
	}
	return Version{ETag: etag, Size: info.Size}, nil
}
