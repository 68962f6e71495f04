package client

import (
	"context"
	"io"

	"github.com/loxbridge/ringcache/internal/object"
)

// FindPart returns the index, the offset and the size of the part of a PartWriter that holds the byte at position. The
// parts are those of a Writer, so equal bytes get equal ETags. It returns false if position is beyond the last part.
func FindPart(position int64) (index int, offset, size int64, ok bool) {
	for size = firstPartSize; index < maxPartCount; size *= 2 {
		if count := (position - offset) / size; count < partsPerSize {
			return index + int(count), offset + count*size, size, true
		}
		index, offset = index+partsPerSize, offset+partsPerSize*size
	}
	return 0, 0, 0, false
}

// PartWriter writes one object from a source that can still change, such as a file. Its parts can be sent in any order,
// concurrently, and again. Nothing is visible before Commit has succeeded.
type PartWriter struct {
	client *Client
	upload object.Upload
}

// CreateInParts starts a multipart upload with the attributes and properties of options. The caller ends it with a
// successful Commit, or with Abort. If the Retention asks for a copy of the current version, that starts at once.
func (c *Client) CreateInParts(ctx context.Context, path Path, options PutOptions) (*PartWriter, error) {
	u := c.newUpload(ctx, path, options)
	defer u.cancel(nil)
	if u.ctx.Err() == nil {
		u.runStep(func() (err error) {
			u.id, err = u.router.CreateUpload(u.ctx, path, u.options)
			return err
		})
	}
	if u.id == "" {
		return nil, context.Cause(u.ctx)
	}
	return &PartWriter{c, object.Upload{Path: path, ID: u.id}}, nil
}

// SendPart stores data as the part with index, and returns its ETag. Only one call may be in progress for an index.
func (w *PartWriter) SendPart(ctx context.Context, index int, data *io.SectionReader) (etag ETag, err error) {
	err = retryIdempotent(ctx, w.client.retryTimeout, func() (err error) {
		body := object.Body{Reader: io.NewSectionReader(data, 0, data.Size()), Size: data.Size()}
		etag, err = w.client.router.UploadPart(ctx, w.upload, index+1, body)
		return err
	})
	return etag, err
}

// Commit stores the object that consists of the parts with partETags, in the order of their indexes. It uses the
// Conditions and the Retention of options.
func (w *PartWriter) Commit(ctx context.Context, partETags []ETag, options PutOptions) (etag ETag, err error) {
	parts := make([]object.Part, len(partETags))
	for index, partETag := range partETags {
		parts[index].Number, parts[index].ETag = index+1, partETag
	}
	options.Confirmer, options.RepeatsUnknownOutcome = object.LocalCaller, true
	err = retryUnapplied(ctx, w.client.retryTimeout, func() (err error) {
		etag, err = w.client.router.CompleteUpload(ctx, w.upload, parts, options.GetMutationOptions())
		return err
	})
	return etag, err
}

// Abort deletes the parts. If it fails, they stay in the store, invisible.
func (w *PartWriter) Abort() error {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	return w.client.router.AbortUpload(ctx, w.upload)
}
