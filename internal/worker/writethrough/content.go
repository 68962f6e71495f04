package writethrough

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/object"
)

// A write that is stored with an unsafe ETag has already replaced its predecessor. If the change of its ETag then fails, a late
// DELETE leaves neither version. So a write whose ETag can be predicted chooses its layout first.

// content is what a mutation stores, in a form that a multipart upload can send.
type content struct {
	// etag is the one that the mutation's own request would create.
	etag        object.ETag
	size        int64
	options     object.PutOptions
	uploadParts func(ctx context.Context, upload object.Upload, partSize int64) ([]object.Part, error)
}

// describeSpool returns nil for a stream.
func (w *Writer) describeSpool(s *spool, options object.PutOptions) *content {
	if s.contentMD5 == nil {
		return nil
	}
	uploadParts := func(ctx context.Context, upload object.Upload, partSize int64) (parts []object.Part, err error) {
		wholeDigest := md5.New()
		for offset := int64(0); offset < s.size || len(parts) == 0; offset += partSize {
			part, size, digest := object.Part{Number: len(parts) + 1}, min(partSize, s.size-offset), md5.New()
			if _, err := io.Copy(io.MultiWriter(digest, wholeDigest), io.NewSectionReader(s.content, offset, size)); err != nil {
				return nil, newSpoolError(err)
			}
			if part.ETag, err = retryThrottled(ctx, func() (object.ETag, error) {
				body := object.Body{Reader: io.NewSectionReader(s.content, offset, size), Size: size, MD5: digest.Sum(nil)}
				return w.config.Store.UploadPart(ctx, upload, part.Number, body)
			}); err != nil {
				return nil, err
			}
			parts = append(parts, part)
		}
		if [md5.Size]byte(wholeDigest.Sum(nil)) != [md5.Size]byte(s.contentMD5.Sum(nil)) {
			return nil, newSpoolError(errors.New("its MD5 digest has changed"))
		}
		return parts, nil
	}
	return &content{object.ETag{Digest: [md5.Size]byte(s.contentMD5.Sum(nil)), Form: 1}, s.size, options, uploadParts}
}

// describeCopy returns nil if the source has a multipart ETag, which only some stores keep, or if the store must judge the request.
func (w *Writer) describeCopy(ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions) (*content, error) {
	info, err := w.config.Store.Head(ctx, source.Path)
	if errors.Is(err, object.ErrInternal) {
		return nil, object.ErrUnavailable.Withf("%v", err)
	} else if err != nil {
		return nil, sourceError{err}
	}
	inheritsElsewhere := options.KeepsMetadata || (options.Inheritance.Properties != 0 && options.Inheritance.Path != source.Path)
	if !info.ETag.IsSinglePart() || source.Conditions.Check(info.Fingerprint) != nil || inheritsElsewhere || (source.Path == path && !options.ReplaceAttributes) {
		return nil, nil
	}
	if !options.ReplaceAttributes {
		options.Attributes = info.Attributes.WithoutStoreHeaders()
	}
	if !options.ReplaceTags {
		options.Properties.Tags, options.Inheritance.Path = "", source.Path
		options.Inheritance.IfMatch = cmp.Or(options.Inheritance.IfMatch, info.ETag.Quoted())
		options.Inheritance.Properties |= object.PropertyTags
	}
	return &content{info.ETag, info.Size, options.PutOptions, func(ctx context.Context, upload object.Upload, partSize int64) ([]object.Part, error) {
		parts, err := w.copyParts(ctx, upload, source.Path, info.Fingerprint, partSize)
		if errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrPreconditionFailed) {
			err = object.ErrSourceChanged
		}
		return parts, err
	}}, nil
}

// chooseLayout returns the function that sends request, which is the current attempt of m. After an error, nothing is stored.
func (w *Writer) chooseLayout(
	ctx context.Context, m *mutation, request *storeRequest, conditions object.WriteConditions,
) (send func() (object.ETag, error), err error) {
	send = func() (object.ETag, error) { return m.send(ctx, conditions) }
	if m.describeContent == nil || m.IsUnconditional || w.config.Capabilities.IgnoresCompleteConditions ||
		!w.requests.hasConditionalRequest(m.path, object.ETag{}) {
		return send, nil
	}
	described, err := m.describeContent(ctx)
	if described == nil || !w.requests.isAtRisk(request, described.etag) {
		return send, err
	}
	described.options.Conditions = conditions
	for _, partSize := range listPartSizes(described.size) {
		upload, parts, err := w.stageUpload(ctx, request, described, partSize)
		switch {
		case errors.Is(err, errLayoutInUse):
			continue
		case isRefusedMarkerUpload(m.path, described.size, err):
			m.hasOneLayout = true
			return send, nil
		case errors.Is(err, object.ErrInternal), errors.Is(err, object.ErrSourceChanged):
			return nil, object.ErrUnavailable.Withf("the write needs a multipart upload, which has failed: %v", err)
		case err != nil:
			return nil, err
		}
		request.keepsBytes, m.stagedUpload = false, upload
		return func() (object.ETag, error) {
			return w.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{Conditions: conditions})
		}, nil
	}
	return nil, object.ErrUnavailable.Withf("%v of s3://%s with these bytes, for up to %v", errLayoutInUse, m.path, unknownOutcomeLifetime)
}

// stageUpload returns an upload of described that only needs its completion, or errLayoutInUse.
func (w *Writer) stageUpload(
	ctx context.Context, request *storeRequest, described *content, partSize int64,
) (upload object.Upload, parts []object.Part, err error) {
	upload.Path = request.path
	if upload.ID, err = retryThrottled(ctx, func() (string, error) { return w.config.Store.CreateUpload(ctx, upload.Path, described.options) }); err != nil {
		return upload, nil, err
	}
	if parts, err = described.uploadParts(ctx, upload, partSize); err == nil && w.requests.isAtRisk(request, object.ComputeMultipartETag(parts)) {
		err = errLayoutInUse
	}
	if err != nil {
		w.abortOwnUpload(ctx, upload)
	}
	return upload, parts, err
}
