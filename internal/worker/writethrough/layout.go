package writethrough

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// If-Match fences a late request only against other ETags, and equal bytes have an equal ETag:
//
//  1. The store answers a DELETE with If-Match: E with status 500, and keeps it queued.
//  2. The client deletes the path again, and writes the same bytes, which have the ETag E.
//  3. The store applies the first DELETE.
//
// An ETag also depends on the layout of the parts. So the write of step 2 is acknowledged only with an ETag that no such
// request names. Refusing it instead would block a job for unknownOutcomeLifetime. If its ETag can be predicted, it is sent in
// a safe layout, or not at all (content.go). Otherwise it is stored, and then copied onto itself.

const (
	// minPartSize is S3's limit on every part but the last, and maxWholeCopySize that on the source of one copy.
	minPartSize, maxWholeCopySize = 5 << 20, 5 << 30
	partCopyConcurrency           = 16
)

// errLayoutInUse means that a layout has an ETag which a request in the requestTable names.
var errLayoutInUse = errors.New("a request with an unknown outcome names the ETag of every part layout")

// listPartSizes returns one part size for each multipart layout that is tried for size bytes.
func listPartSizes(size int64) []int64 {
	switch partSize := object.ComputeCopyPartSize(size, object.MinCopyPartSize); {
	case size > partSize:
		return []int64{partSize, partSize + 1, partSize + 2}
	case size > minPartSize+1:
		return []int64{partSize, size - 1, size - 2}
	default:
		return []int64{partSize}
	}
}

// isRefusedMarkerUpload reports whether err is the refusal of a multipart upload by a store that keeps directories as such.
// No ETag can fence their markers, which have no bytes to lose.
func isRefusedMarkerUpload(path object.Path, size int64, err error) bool {
	return size == 0 && strings.HasSuffix(path.Key(), "/") && (isBadRequest(err) || errors.Is(err, object.ErrNotImplemented))
}

// changeETag gives the version etag, which m has created, an ETag that no earlier request can match. Every error is
// object.ErrInternal, because m has been applied.
func (w *Writer) changeETag(ctx context.Context, m *mutation, etag object.ETag) (_ object.ETag, err error) {
	defer func() {
		if err != nil {
			err = object.ErrInternal.Withf("the store has applied the write, but an earlier request with an unknown outcome can undo it: %v", err)
		}
	}()
	info, err := w.config.Store.Head(ctx, m.path)
	if err != nil {
		return object.ETag{}, err
	} else if info.ETag != etag {
		return object.ETag{}, object.ErrVersionChanged
	}
	partSizes := listPartSizes(info.Size)
	if !etag.IsSinglePart() && info.Size <= maxWholeCopySize {
		partSizes = append(partSizes, 0)
	}
	for _, partSize := range partSizes {
		copied, isAtRisk, err := w.copyOntoItself(ctx, m, info, partSize)
		switch {
		case errors.Is(err, errLayoutInUse):
		case isRefusedMarkerUpload(m.path, info.Size, err):
			return info.ETag, nil
		case err != nil, !isAtRisk:
			return copied, err
		default:
			info.ETag = copied
		}
	}
	return object.ETag{}, fmt.Errorf("%w of s3://%s with these bytes", errLayoutInUse, m.path)
}

// copyOntoItself rewrites the version info of m's path in parts of partSize, or with one PUT or copy if that is 0.
func (w *Writer) copyOntoItself(
	ctx context.Context, m *mutation, info object.Info, partSize int64,
) (_ object.ETag, isAtRisk bool, err error) {
	conditions := object.WriteConditions{IfMatch: info.ETag.Quoted()}
	options := object.PutOptions{Attributes: info.Attributes.WithoutStoreHeaders(), Properties: m.properties, Conditions: conditions, KeepsMetadata: true}
	commit := func(ignoresConditions bool, send func() (object.ETag, error)) (etag object.ETag, isAtRisk bool, err error) {
		if err := w.checkFencing(&mutation{Machine: Machine{IsUnconditional: ignoresConditions}}, true); err != nil {
			return etag, false, err
		}
		etag, err = retryThrottled(ctx, func() (etag object.ETag, err error) {
			etag, isAtRisk, err = w.sendRequest(ctx, &storeRequest{path: m.path, ifMatch: conditions.IfMatch, isAdmitted: true}, send)
			return etag, err
		})
		return etag, isAtRisk, err
	}
	switch {
	case partSize == 0 && info.Size <= minPartSize+1: // Some stores keep the ETag in a copy, and no other layout is left.
		return commit(false, func() (object.ETag, error) {
			source, err := w.config.Store.Get(ctx, m.path, object.GetOptions{Conditions: object.ReadConditions{IfMatch: conditions.IfMatch}})
			if err != nil {
				return object.ETag{}, object.ErrUnavailable.Withf("%v", err)
			}
			defer source.Body.Close()
			return w.config.Store.Put(ctx, m.path, object.Body{Reader: source.Body, Size: info.Size}, options)
		})
	case partSize == 0:
		return commit(w.config.Capabilities.IgnoresCopyConditions, func() (object.ETag, error) {
			source := object.CopySource{Path: m.path, Conditions: object.ReadConditions{IfMatch: conditions.IfMatch}}
			copied, err := w.config.Store.Copy(ctx, m.path, source, object.CopyOptions{ReplaceAttributes: true, PutOptions: options})
			return copied.ETag, err
		})
	}
	upload := object.Upload{Path: m.path}
	if upload.ID, err = retryThrottled(ctx, func() (string, error) { return w.config.Store.CreateUpload(ctx, m.path, options) }); err != nil {
		return object.ETag{}, false, err
	}
	defer func() {
		if err != nil {
			w.abortOwnUpload(ctx, upload)
		}
	}()
	parts, err := w.copyParts(ctx, upload, m.path, info.Fingerprint, partSize)
	if err != nil {
		return object.ETag{}, false, err
	} else if w.requests.hasConditionalRequest(m.path, object.ComputeMultipartETag(parts)) {
		return object.ETag{}, false, errLayoutInUse
	}
	return commit(w.config.Capabilities.IgnoresCompleteConditions, func() (object.ETag, error) {
		return w.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{Conditions: conditions})
	})
}

func (w *Writer) abortOwnUpload(ctx context.Context, upload object.Upload) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalReadTimeout)
	defer cancel()
	_ = w.config.Store.AbortUpload(ctx, upload) // If it fails, the parts stay in the store, unreadable.
}

// copyParts fills upload with version of source.
func (w *Writer) copyParts(
	ctx context.Context, upload object.Upload, source object.Path, version object.Fingerprint, partSize int64,
) ([]object.Part, error) {
	if version.Size == 0 {
		etag, err := retryThrottled(ctx, func() (object.ETag, error) {
			return w.config.Store.UploadPart(ctx, upload, 1, object.Body{Reader: bytes.NewReader(nil)})
		})
		return []object.Part{{Number: 1, Fingerprint: object.Fingerprint{ETag: etag}}}, err
	}
	sources := object.SplitCopySource(source, version, partSize)
	parts := make([]object.Part, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partCopyConcurrency)
	for index, source := range sources {
		group.Go(func() (err error) {
			parts[index].Number = index + 1
			parts[index].Fingerprint, err = retryThrottled(ctx, func() (object.Fingerprint, error) {
				return w.config.Store.UploadPartCopy(ctx, upload, index+1, source)
			})
			return err
		})
	}
	return parts, group.Wait()
}
