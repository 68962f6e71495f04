package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/usage"
)

// Timing dates a response.
type Timing = scheduler.Timing

func getRawResponse(metadata middleware.Metadata) *http.Response {
	return awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Response
}

// Head implements object.Reader.
func (c *Client) Head(ctx context.Context, path object.Path) (object.Info, error) {
	info, _, err := c.ObserveHead(ctx, path)
	return info, err
}

// ObserveHead is Head with the timing of the response.
func (c *Client) ObserveHead(ctx context.Context, path object.Path) (object.Info, Timing, error) {
	details, _, startedAt, err := c.sendHead(ctx, path)
	return details.Info, Timing{StartedAt: startedAt, Date: details.Date}, err
}

// Inspect is Head with the version ID and the store's time.
func (c *Client) Inspect(ctx context.Context, path object.Path) (object.Details, error) {
	details, _, _, err := c.sendHead(ctx, path)
	return details, err
}

func (c *Client) sendHead(ctx context.Context, path object.Path) (object.Details, http.Header, clock.Time, error) {
	return c.sendHeadWith(ctx, path, func(*http.Request) {})
}

func (c *Client) sendHeadWith(
	ctx context.Context, path object.Path, change func(*http.Request),
) (details object.Details, header http.Header, startedAt clock.Time, err error) {
	if err := c.validatePath(path); err != nil {
		return details, nil, 0, err
	}
	startedAt, err = c.sendRead(ctx, operationHead, path, func(current *attempt) error {
		request := newRequest(http.MethodHead, object.WriteConditions{})
		change(request)
		response, err := c.direct.send(current.ctx, path, request)
		if err != nil {
			return err
		}
		header = response.Header
		details.Date, details.VersionID = parseDate(header), header.Get("X-Amz-Version-Id")
		details.Info, err = parseInfo(header, response.ContentLength)
		return markInvalid(err)
	})
	return details, header, startedAt, err
}

// Get implements object.Reader.
func (c *Client) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	result, _, err := c.ObserveGet(ctx, path, options)
	return result, err
}

// ObserveGet is Get with the timing of the response. A body that is cut or stalls continues with a ranged GET of the
// same ETag, and fails with object.ErrVersionChanged if that is gone.
func (c *Client) ObserveGet(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, Timing, error) {
	if err := c.validatePath(path); err != nil {
		return object.GetResult{}, Timing{}, err
	}
	body := &resumingBody{client: c, ctx: ctx, path: path.Clone()}
	result, timing, err := body.open(options)
	if err == nil {
		body.etag, body.offset, body.end = result.ETag, result.Offset, result.Offset+result.Length
		result.Body = body
	}
	return result, timing, err
}

// LimitBodyMemory makes each GET wait until its body's buffer, of at most bufferSize, fits within limit with the others.
func (c *Client) LimitBodyMemory(limit, bufferSize int64) {
	c.scheduler.LimitBodyMemory(limit, bufferSize)
}

// resumingBody is the body of a GET.
type resumingBody struct {
	client      *Client
	ctx         context.Context
	path        object.Path
	etag        object.ETag
	offset, end int64 // the bytes that remain
	// reservation is the first call. It holds the body's memory and connection in the scheduler until Close, because the
	// reader keeps its buffer during a resumption, and other GETs that took the reservation could wait for that buffer.
	reservation *call
	// current and stream are the attempt in progress and its body.
	current *attempt
	stream  io.ReadCloser
	// failureCount counts the streams that failed since the last byte.
	failureCount int
	err          error
}

func newGetRequest(options object.GetOptions) *http.Request {
	conditions := options.Conditions
	request := newRequest(http.MethodGet, object.WriteConditions{
		IfMatch: conditions.IfMatch, IfNoneMatch: conditions.IfNoneMatch,
	})
	if options.Range.IsSet {
		request.Header.Set("Range", *formatRange(options.Range))
	}
	setTime := func(name string, unixSeconds int64) {
		if unixSeconds != 0 {
			request.Header.Set(name, time.Unix(unixSeconds, 0).UTC().Format(http.TimeFormat))
		}
	}
	setTime("If-Modified-Since", conditions.IfModifiedSince)
	setTime("If-Unmodified-Since", conditions.IfUnmodifiedSince)
	return request
}

func (b *resumingBody) open(options object.GetOptions) (result object.GetResult, timing Timing, err error) {
	pending := b.client.newCall(operationGet, scheduler.KindGet, b.path)
	pending.IsResumption = b.reservation != nil
	if options.Conditions.IfMatch != "" && options.Range.IsSet { // whoever knows the version asks for bytes that exist
		pending.BodySize = max(options.Range.Length, 0)
	}
	timing.StartedAt, err = b.client.sendReadCall(b.ctx, pending, func(current *attempt) error {
		response, err := b.client.direct.open(current.ctx, b.path, newGetRequest(options))
		if err != nil {
			if response := getResponse(err); response != nil && response.StatusCode == http.StatusNotModified {
				result.Info, _ = parseInfo(response.Header, 0) // a 304 need not describe the object
				timing.Date = parseDate(response.Header)
			}
			return err
		}
		if result, err = parseGetResponse(response, options); err != nil {
			return errors.Join(markInvalid(err), response.Body.Close())
		}
		timing.Date = parseDate(response.Header)
		current.response.BodySize = result.Length
		b.current, b.stream, current.isStreaming = current, response.Body, true
		b.reservation = cmp.Or(b.reservation, pending)
		return nil
	})
	return result, timing, err
}

// errConditionIgnored is how the probe learns that the store does not support If-Match on GET.
var errConditionIgnored = object.ErrNotImplemented.Withf("the store ignored If-Match on GET")

// parseGetResponse rejects a response with another version or range than options asked for.
func parseGetResponse(response *http.Response, options object.GetOptions) (result object.GetResult, err error) {
	size, contentRange := response.ContentLength, response.Header.Get("Content-Range")
	if response.StatusCode == http.StatusPartialContent && response.ContentLength != 0 {
		first, rest, _ := strings.Cut(strings.TrimPrefix(contentRange, "bytes "), "-")
		_, total, _ := strings.Cut(rest, "/")
		offset, offsetErr := strconv.ParseInt(first, 10, 64)
		if size, err = strconv.ParseInt(total, 10, 64); err != nil || offsetErr != nil {
			return result, fmt.Errorf("response has the malformed Content-Range %q", contentRange)
		}
		result.Offset = offset
	}
	if result.Info, err = parseInfo(response.Header, size); err != nil {
		return result, err
	}
	if ifMatch := options.Conditions.IfMatch; ifMatch != "" && !object.MatchETag(ifMatch, result.ETag) {
		return object.GetResult{}, errConditionIgnored
	}
	offset, length, err := options.Range.Resolve(size)
	if err != nil {
		return result, err
	}
	if result.Offset != offset || (response.ContentLength != length && length != 0) {
		return result, fmt.Errorf("response has %d bytes at offset %d, expected %d at offset %d",
			response.ContentLength, result.Offset, length, offset)
	}
	result.Length = length
	return result, nil
}

func (b *resumingBody) Read(buffer []byte) (int, error) {
	for b.err == nil && b.offset < b.end {
		b.current.watchdog.Reset(b.current.timeout << b.failureCount)
		count, err := b.stream.Read(buffer[:min(int64(len(buffer)), b.end-b.offset)])
		b.current.watchdog.Stop()
		if count > 0 || err == nil {
			b.offset, b.failureCount = b.offset+int64(count), 0
			b.client.counters.readBytes.Add(int64(count))
			b.client.config.Usage.RecordStore(b.current.call.keyID, b.path, usage.StoreReadBytes, int64(count))
			return count, nil
		}
		b.err = b.resume(err)
	}
	if b.err == nil {
		return 0, io.EOF
	}
	return 0, b.err
}

func (b *resumingBody) resume(cause error) error {
	_ = b.closeStream() // the stream has already failed
	b.failureCount++
	if !b.client.canRetry(b.ctx, b.current, b.failureCount) {
		return object.ErrUnavailable.Withf("store: GET body ended at offset %d, expected %d: %v", b.offset, b.end, cause)
	}
	b.client.counters.retried.Add(1)
	_, _, err := b.open(object.GetOptions{
		Range:      object.Range{IsSet: true, Offset: b.offset, Length: b.end - b.offset},
		Conditions: object.ReadConditions{IfMatch: b.etag.Quoted()},
	})
	if errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNotFound) ||
		errors.Is(err, object.ErrInvalidRange) {
		return object.ErrVersionChanged
	}
	return err
}

func (b *resumingBody) Close() error {
	b.err = http.ErrBodyReadAfterClose
	defer b.reservation.release()
	return b.closeStream()
}

func (b *resumingBody) closeStream() error {
	defer b.current.cancel(nil)
	return b.stream.Close()
}
