package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"

	"github.com/loxbridge/ringcache/internal/object"
)

// Put writes data to path. When it returns nil, the store holds the object and every client sees it.
func (c *Client) Put(ctx context.Context, path Path, data []byte, options PutOptions) (ETag, error) {
	if len(data) <= firstPartSize {
		return c.newUpload(ctx, path, options).putWhole(data)
	}
	options.ExpectedSize = int64(len(data))
	parts := c.newUpload(ctx, path, options)
	for len(data) > 0 && parts.ctx.Err() == nil {
		size := min(len(data), parts.getNextPartSize())
		parts.sendPart(data[:size], func() {})
		data = data[size:]
	}
	return parts.complete()
}

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

// DeleteOptions are the options of Client.DeleteWith.
type DeleteOptions struct {
	Conditions WriteConditions
	Retention  Retention
	// IfSameWrite, unless it is zero, is a result of Head. The delete fails with ErrPreconditionFailed if the stored version
	// has another ETag, Last-Modified or attributes. With Conditions.IfMatch, that covers writes during the call too.
	IfSameWrite Info
}

// Delete removes path. An absent path is not an error.
func (c *Client) Delete(ctx context.Context, path Path) error {
	return c.DeleteWith(ctx, path, DeleteOptions{})
}

// DeleteIf is Delete with conditions.
func (c *Client) DeleteIf(ctx context.Context, path Path, conditions WriteConditions) error {
	return c.DeleteWith(ctx, path, DeleteOptions{Conditions: conditions})
}

// DeleteWith is Delete with options.
func (c *Client) DeleteWith(ctx context.Context, path Path, options DeleteOptions) error {
	sent := object.MutationOptions{Conditions: options.Conditions, Retention: options.Retention, RepeatsUnknownOutcome: true, Confirmer: object.LocalCaller}
	if options.IfSameWrite.Exists() {
		sent.WriteHash = options.IfSameWrite.HashWrite()
	}
	return retryUnapplied(ctx, c.retryTimeout, func() error { return c.router.Delete(ctx, path, sent) })
}

// Writer writes one object. Nothing is visible before Commit or Close has succeeded. It is not safe for concurrent use.
type Writer struct {
	upload *upload
	buffer []byte
	// freeBuffers holds the buffers of parts that have been sent.
	freeBuffers chan []byte
	etag        ETag
	err         error // final
}

// Create returns a writer of path. An object over 8 MiB is sent as a multipart upload, with up to 256 MiB in flight.
// The caller defers Abort, and calls Commit after the last write.
func (c *Client) Create(ctx context.Context, path Path, options PutOptions) *Writer {
	return &Writer{
		upload: c.newUpload(ctx, path, options), freeBuffers: make(chan []byte, maxBytesInFlight/firstPartSize),
		err: path.Validate(),
	}
}

// reserve returns free space at the end of buffer. It sends the buffer as a part if that is full.
func (w *Writer) reserve() ([]byte, error) {
	if w.err == nil && len(w.buffer) == w.upload.getNextPartSize() {
		w.sendBuffer()
	}
	if w.err == nil && w.upload.ctx.Err() != nil {
		w.fail(context.Cause(w.upload.ctx))
	}
	if w.err != nil {
		return nil, w.err
	}
	partSize := w.upload.getNextPartSize()
	if len(w.buffer) == cap(w.buffer) {
		capacity := partSize
		if len(w.upload.parts) == 0 {
			capacity = min(max(8*cap(w.buffer), 16<<10), partSize)
		}
		w.buffer = append(make([]byte, 0, capacity), w.buffer...)
	}
	return w.buffer[len(w.buffer):cap(w.buffer)], nil
}

func (w *Writer) sendBuffer() {
	sent := w.buffer
	w.upload.sendPart(sent, func() {
		select {
		case w.freeBuffers <- sent[:0]:
		default:
		}
	})
	select {
	case w.buffer = <-w.freeBuffers:
	default:
		w.buffer = nil
	}
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (total int, err error) {
	for total < len(data) {
		space, err := w.reserve()
		if err != nil {
			return total, err
		}
		count := copy(space, data[total:])
		w.buffer, total = w.buffer[:len(w.buffer)+count], total+count
	}
	return total, w.err
}

// ReadFrom implements io.ReaderFrom. An error of reader aborts the write, so that no truncated object is stored.
func (w *Writer) ReadFrom(reader io.Reader) (total int64, err error) {
	for {
		count, err := w.readOnce(reader)
		total += int64(count)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a failure of reader
			return total, nil
		}
		if err != nil {
			abortOnError(w, err)
			return total, err
		}
	}
}

// readOnce appends one read of reader. A full buffer is kept until a further byte arrives, so that an object of exactly
// one part is a single request.
func (w *Writer) readOnce(reader io.Reader) (int, error) {
	if w.err == nil && len(w.buffer) == cap(w.buffer) {
		var next [1]byte
		count, readErr := reader.Read(next[:])
		count, err := w.Write(next[:count])
		return count, cmp.Or(err, readErr)
	}
	space, err := w.reserve()
	if err != nil {
		return 0, err
	}
	count, err := reader.Read(space)
	w.buffer = w.buffer[:len(w.buffer)+count]
	return count, err
}

// Close is Commit, but first has the version that it replaces copied to the trash, unless the options set a Retention.
// A deferred call or a wrapper also calls Close after a failure that w cannot see, and so stores a partial object.
func (w *Writer) Close() error {
	if w.err == nil && w.upload.options.Retention == RetainDefault {
		w.upload.options.Retention = object.RetainClose
	}
	return w.Commit()
}

// Commit stores the object. When it returns nil, the store holds the object and every client sees it.
func (w *Writer) Commit() (err error) {
	if w.err != nil {
		return w.err
	}
	if len(w.upload.parts) == 0 {
		w.etag, err = w.upload.putWhole(w.buffer)
	} else {
		if len(w.buffer) > 0 {
			w.sendBuffer()
		}
		w.etag, err = w.upload.complete()
	}
	w.buffer, w.freeBuffers, w.err = nil, nil, err
	if err == nil {
		w.err = fs.ErrClosed
	}
	return err
}

// Abort discards what was written. After Commit or Close it does nothing, so it can be deferred.
func (w *Writer) Abort() {
	if w.err == nil {
		w.fail(fs.ErrClosed)
	}
}

func (w *Writer) fail(cause error) {
	w.upload.abort(cause)
	w.buffer, w.err = nil, cause
}

// ETag returns the ETag of the object once it has been stored.
func (w *Writer) ETag() ETag { return w.etag }
