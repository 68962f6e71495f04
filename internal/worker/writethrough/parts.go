package writethrough

import (
	"context"
	"errors"
	"net/http"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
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
	w.startRequestedCopy(ctx, path, options.Retention)
	options.Checksum = w.filterChecksum(options.Checksum)
	return retryThrottled(ctx, func() (string, error) { return w.config.Store.CreateUpload(ctx, path, options) })
}

// UploadPart implements object.Writer.
func (w *Writer) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	onStored := func(etag object.ETag, stored writecache.Body) {
		w.config.Cache.RecordPart(ctx, upload, partNumber, etag, stored)
	}
	return w.sendUpload(upload.Path, body, true, onStored, func(spooled *spool) (object.ETag, error) {
		sendPart := func() (object.ETag, error) {
			return w.config.Store.UploadPart(ctx, upload, partNumber, spooled.open(ctx, nil))
		}
		etag, err := retryThrottled(ctx, sendPart)
		if err == nil || spooled.hasReaderFailed {
			return etag, err
		}
		hasOwnTrailer := spooled.algorithm.IsValid() && spooled.algorithm != body.ChecksumAlgorithm
		isTrailerSuspect := hasOwnTrailer && isBadRequest(err)
		isInterrupted := body.Size > store.MaxSmallBodySize && errors.Is(err, object.ErrUnavailable)
		if !isTrailerSuspect && !isInterrupted {
			return etag, err
		}
		algorithm, lookupErr := w.readUploadAlgorithm(ctx, upload)
		if errors.Is(lookupErr, object.ErrNoSuchUpload) || errors.Is(lookupErr, object.ErrNoSuchBucket) {
			return etag, lookupErr
		}
		if !hasOwnTrailer || !algorithm.IsValid() || algorithm == spooled.algorithm {
			return etag, err
		}
		// An upload of another algorithm rejects the worker's CRC32, but can accept a part that has no checksum.
		if err := spooled.replaceTrailerWithMD5(); err != nil {
			return etag, err
		}
		return retryThrottled(ctx, sendPart)
	})
}

// readUploadAlgorithm returns the checksum algorithm of upload, or 0. It explains the failure of a part, whose response is
// lost if the store closes the connection before the end of the body.
func (w *Writer) readUploadAlgorithm(ctx context.Context, upload object.Upload) (object.ChecksumAlgorithm, error) {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	ctx, report := object.WithWriteReport(ctx)
	_, err := w.config.Store.ListParts(ctx, upload)
	return report.GetChecksum(object.ETag{}).Algorithm, err
}

func isBadRequest(err error) bool {
	return err != nil && object.ToError(err).Status == http.StatusBadRequest
}

// addMissingChecksums sets the store's checksum on each of parts that has none, and reports whether it has set any. A client
// that sent no checksum with a streamed part has not received one, because that can be the worker's own.
func (w *Writer) addMissingChecksums(ctx context.Context, upload object.Upload, parts []object.Part) (isChanged bool) {
	storedParts, err := w.config.Store.ListParts(ctx, upload)
	if err != nil {
		return false
	}
	storedByNumber := make(map[int]object.Part, len(storedParts))
	for _, stored := range storedParts {
		storedByNumber[stored.Number] = stored
	}
	for index, part := range parts {
		if stored := storedByNumber[part.Number]; part.Checksum.Value == "" && stored.Checksum.Value != "" && stored.ETag == part.ETag {
			parts[index].Checksum, isChanged = stored.Checksum, true
		}
	}
	return isChanged
}

// UploadPartCopy implements object.Writer.
func (w *Writer) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	version, err := retryThrottled(ctx, func() (object.Fingerprint, error) {
		return w.config.Store.UploadPartCopy(ctx, upload, partNumber, source)
	})
	if err == nil {
		w.config.Cache.RecordPartCopy(ctx, upload, partNumber, version.ETag, source)
	}
	return version, err
}

// AbortUpload implements object.Writer.
func (w *Writer) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := retryThrottled(ctx, func() (struct{}, error) { return struct{}{}, w.config.Store.AbortUpload(ctx, upload) })
	if err == nil {
		w.config.Cache.RecordAbort(ctx, upload)
	}
	return err
}
