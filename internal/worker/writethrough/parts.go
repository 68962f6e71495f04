package writethrough

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// retryThrottled repeats a request that changes no visible object while the store throttles it.
func retryThrottled[Result any](ctx context.Context, send func() (Result, error)) (Result, error) {
	for throttleCount := 0; ; throttleCount++ {
		result, err := send()
		canRetry := errors.Is(err, object.ErrThrottled) && !scheduler.IsShed(err) && throttleCount < maxThrottleCount
		if !canRetry || store.WaitBeforeRetry(ctx, throttleCount) != nil {
			return result, err
		}
	}
}

// filterChecksum returns the zero value for a checksum that the store does not accept.
func (w *Writer) filterChecksum(checksum object.Checksum) object.Checksum {
	if !w.config.Capabilities.AcceptsChecksum(checksum.Algorithm) {
		return object.Checksum{}
	}
	return checksum
}

// CreateUpload implements object.Writer.
func (w *Writer) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	completion := mutation{Machine: Machine{Kind: KindComplete, IsUnconditional: w.config.Capabilities.IgnoresCompleteConditions}}
	if err := w.checkFencing(&completion, false); err != nil {
		return "", err
	}
	options.Checksum = w.filterChecksum(options.Checksum)
	return retryThrottled(ctx, func() (string, error) { return w.config.Store.CreateUpload(ctx, path, options) })
}

// UploadPart implements object.Writer.
func (w *Writer) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	return w.sendUpload(upload.Path, body, true, func(spooled *spool) (object.ETag, error) {
		etag, err := retryThrottled(ctx, func() (object.ETag, error) {
			return w.config.Store.UploadPart(ctx, upload, partNumber, spooled.open(ctx, nil))
		})
		if body.Size > store.MaxSmallBodySize && errors.Is(err, object.ErrUnavailable) && !spooled.hasReaderFailed {
			err = w.explainPartInterruption(ctx, upload, err)
		}
		return etag, err
	})
}

// explainPartInterruption is explainInterruption for a part.
func (w *Writer) explainPartInterruption(ctx context.Context, upload object.Upload, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	if _, err := w.config.Store.ListParts(ctx, upload); errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrNoSuchBucket) {
		return err
	}
	return cause
}

// UploadPartCopy implements object.Writer.
func (w *Writer) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	return retryThrottled(ctx, func() (object.Fingerprint, error) {
		return w.config.Store.UploadPartCopy(ctx, upload, partNumber, source)
	})
}

// AbortUpload implements object.Writer.
func (w *Writer) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := retryThrottled(ctx, func() (struct{}, error) { return struct{}{}, w.config.Store.AbortUpload(ctx, upload) })
	return err
}
