package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// ErrIncompleteBody is the error of an upload whose body does not have its declared size.
var ErrIncompleteBody = &object.Error{
	Code: "IncompleteBody", Status: http.StatusBadRequest, Message: "the body does not have the declared size",
}

// uploadReader hands a body to the HTTP transport. It withholds the last bytes until the source has returned io.EOF,
// so the store cannot commit a body whose checksum turns out wrong.
type uploadReader struct {
	current *attempt
	// mutex orders Read, which the transport can call after the response has arrived, with stop.
	mutex     sync.Mutex
	source    io.Reader
	remaining int64
	sourceErr error
	isStopped bool
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.remaining == 0:
		return 0, io.EOF
	case r.isStopped || r.sourceErr != nil:
		return 0, io.ErrClosedPipe
	}
	r.current.watchdog.Stop() // a slow source is not a slow store
	defer r.current.watchdog.Reset(r.current.timeout)
	count, err := ReadBody(r.source, buffer, r.remaining)
	r.remaining, r.sourceErr = r.remaining-int64(count), err
	return count, err
}

// ReadBody reads once from a body that must have exactly remaining more bytes. It returns the last bytes only after
// the body has returned io.EOF, never returns io.EOF itself, and returns no bytes with an error.
func ReadBody(body io.Reader, buffer []byte, remaining int64) (count int, err error) {
	if remaining > 0 {
		count, err = body.Read(buffer[:min(int64(len(buffer)), remaining)])
	}
	isComplete := int64(count) == remaining
	if isComplete && err == nil && body != nil {
		if _, err = io.ReadFull(body, make([]byte, 1)); err == nil {
			return 0, ErrIncompleteBody.Withf("the body is longer than its declared size")
		}
	}
	if err == nil || (isComplete && err == io.EOF) { //nolint:errorlint // a wrapped io.EOF is a failure
		return count, nil
	}
	// A body that failed was not applied, so the error must not read as an unknown outcome.
	if typed, ok := errors.AsType[*object.Error](err); ok && !typed.Is(object.ErrInternal) {
		return 0, typed
	}
	return 0, ErrIncompleteBody.Withf("the body ended with %d bytes left: %v", remaining-int64(count), err)
}

// stop ends the use of the source, and reports whether the store can have received the whole body.
func (r *uploadReader) stop() (isSent bool, sourceErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	return r.remaining == 0, r.sourceErr
}

// MaxSmallBodySize is the largest body whose upload is no long transfer.
const MaxSmallBodySize = 256 << 10

// setContentMD5 lets the store reject a body that was damaged on its way. It computes the digest of a small body in
// memory itself. Every S3-compatible store accepts this header, for parts too, which is not true of x-amz-checksum-*.
func setContentMD5(header http.Header, body object.Body) {
	var unread bytes.Reader
	if source, ok := body.Reader.(*bytes.Reader); ok {
		unread = *source
	}
	if body.MD5 == nil && body.GetTrailer == nil && body.Size == int64(unread.Len()) && body.Size <= MaxSmallBodySize {
		digest := md5.New()
		_, _ = unread.WriteTo(digest) // Neither side can fail.
		body.MD5 = digest.Sum(nil)
	}
	if body.MD5 != nil {
		header.Set("Content-Md5", base64.StdEncoding.EncodeToString(body.MD5))
	}
}

// sendBody sends a mutation with a body. It returns the ETag of the response.
func (c *Client) sendBody(
	ctx context.Context, op operation, path object.Path, request *http.Request, body object.Body,
) (etag object.ETag, err error) {
	if body.Size < 0 {
		return etag, object.ErrInvalidArgument.Withf("body size is %d, expected 0 or more", body.Size)
	}
	if body.Size == 0 {
		if _, err := ReadBody(body.Reader, nil, 0); err != nil {
			return etag, err
		}
	}
	setContentMD5(request.Header, body)
	if body.Checksum != nil {
		request.Header.Set(body.ChecksumAlgorithm.GetHeader(), base64.StdEncoding.EncodeToString(body.Checksum))
	}
	kind := scheduler.KindTransfer
	if body.Size <= MaxSmallBodySize {
		kind = scheduler.KindWrite
	}
	err = c.sendMutationCall(ctx, c.newCall(op, kind, path), mutationTimeout, func(current *attempt) error {
		reader := &uploadReader{current: current, source: body.Reader, remaining: body.Size}
		request.ContentLength = body.Size
		if body.GetTrailer != nil {
			setChunkedBody(request, reader, body)
		} else if body.Size > 0 {
			request.Body = io.NopCloser(reader)
		}
		response, err := c.direct.send(current.ctx, path, request)
		isSent, sourceErr := reader.stop()
		switch {
		case sourceErr != nil:
			return sourceErr
		case err != nil && !isSent && convertError(err).Is(object.ErrInternal):
			return object.ErrUnavailable.Withf("store: the upload was interrupted: %v", err)
		case err != nil:
			return err
		}
		c.counters.writtenBytes.Add(body.Size)
		reportResponse(ctx, path, response)
		etag, err = parseResultETag(new(response.Header.Get("Etag")))
		if op == operationUploadPart && !body.ChecksumAlgorithm.IsValid() { // The store has computed it for the list of parts.
			object.ReportChecksum(ctx, etag, object.ParseChecksum(response.Header.Get))
		}
		return err
	})
	return etag, err
}
