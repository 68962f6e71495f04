package target

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/loxbridge/ringcache/internal/object"
)

// requestTimeout is the least time that an S3 request is given. The deadline is moved once a second.
const requestTimeout = 60 * time.Second

// streamTimeout is the time that the body of a stream is given.
const streamTimeout = time.Hour

// S3Config is shared by the sessions of one generator.
type S3Config struct {
	AccessKeyID, SecretAccessKey, Region string
	// TLS is used for https endpoints. Nil selects the system's authorities.
	TLS *tls.Config
	// Attempts is the most times that a request is sent while the response is 503 SlowDown.
	Attempts int
}

// s3Session is one HTTP/1.1 connection without pipelining. It reconnects at the request after a failure.
type s3Session struct {
	signer
	endpoint   *url.URL
	connection net.Conn
	// The end of watched closes the connection.
	watched    context.Context
	stopWatch  func() bool
	deadlineAt int64
	reader     *bufio.Reader

	head     []byte
	header   fasthttp.ResponseHeader
	modified timeParser
}

// s3Request is a request. A response body with status 2xx goes to the one of buffer, output and document that is set.
type s3Request struct {
	method, path, query string
	selected            object.Range
	content, buffer     []byte
	output              io.Writer
	document            *bytes.Buffer
}

// ParseEndpoint parses an http or https URL.
func ParseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return nil, fmt.Errorf("endpoint is %q, expected a URL like http://127.0.0.1:9000", text)
	}
	return endpoint, nil
}

// NewS3Session returns a session that connects at its first request. The connection closes when the latest
// request's context ends, unless that has a deadline and the request is over.
func NewS3Session(config *S3Config, endpoint *url.URL) Session {
	return &s3Session{signer: signer{config: config, host: endpoint.Host}, endpoint: endpoint}
}

func (s *s3Session) Close() {
	if s.connection != nil {
		s.stopWatch()
		s.connection.Close()
		s.connection = nil
	}
}

func (s *s3Session) connect(ctx context.Context) error {
	address := net.JoinHostPort(s.endpoint.Hostname(), cmp.Or(s.endpoint.Port(), s.endpoint.Scheme))
	dialer := net.Dialer{Timeout: requestTimeout}
	dial := dialer.DialContext
	if s.endpoint.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: &dialer, Config: s.config.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	s.connection, s.reader, s.deadlineAt = connection, bufio.NewReaderSize(connection, 16<<10), 0
	s.startWatch(ctx)
	return nil
}

func (s *s3Session) startWatch(ctx context.Context) {
	connection := s.connection
	s.watched, s.stopWatch = ctx, context.AfterFunc(ctx, func() { connection.Close() })
}

func (s *s3Session) switchContext(ctx context.Context) {
	switch {
	case s.connection == nil || ctx == s.watched:
	case s.stopWatch():
		s.startWatch(ctx)
	default:
		s.Close()
	}
}

// send returns the length of the response body.
func (s *s3Session) send(ctx context.Context, request *s3Request) (int, error) {
	s.switchContext(ctx)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		defer s.switchContext(context.Background())
	}
	for attempt := 1; ; attempt++ {
		isReused := s.connection != nil
		length, err := s.sendOnce(ctx, request)
		if err == nil {
			return length, nil
		}
		if _, isResponse := errors.AsType[*object.Error](err); !isResponse {
			s.Close()
		}
		switch {
		case errors.Is(err, errNoResponse) && isReused &&
			(request.method == http.MethodGet || request.method == http.MethodHead):
			// A server may close an idle connection, and every HTTP client then repeats a read.
		case errors.Is(err, object.ErrThrottled) && attempt < s.config.Attempts && ctx.Err() == nil:
			time.Sleep(rand.N(50 * time.Millisecond << min(attempt, 5)))
		default:
			return 0, err
		}
	}
}

var errNoResponse = errors.New("the connection ended before the response")

func (s *s3Session) sendOnce(ctx context.Context, request *s3Request) (int, error) {
	if s.connection == nil {
		if err := s.connect(ctx); err != nil {
			return 0, err
		}
	}
	now := time.Now()
	if s.deadlineAt != now.Unix() {
		s.deadlineAt = now.Unix()
		_ = s.connection.SetDeadline(now.Add(requestTimeout + time.Second)) // A closed connection fails the write.
	}
	s.head = appendRange(s.appendHead(s.head[:0], now, request.method, request.path, request.query), request.selected)
	if request.method == http.MethodPut {
		s.head = append(strconv.AppendInt(append(s.head, "Content-Length: "...), int64(len(request.content)), 10), "\r\n"...)
	}
	s.head = append(s.head, "\r\n"...)
	_, err := s.connection.Write(s.head)
	if err == nil && len(request.content) > 0 {
		_, err = s.connection.Write(request.content)
	}
	if err == nil {
		_, err = s.reader.Peek(1)
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return 0, err
	} else if err != nil {
		return 0, fmt.Errorf("%w: %w", errNoResponse, err)
	}
	if err := s.header.Read(s.reader); err != nil {
		return 0, err
	}
	if s.header.ConnectionClose() {
		defer s.Close()
	}
	return s.readBody(request)
}

func appendRange(head []byte, selected object.Range) []byte {
	switch {
	case !selected.IsSet:
		return head
	case selected.IsSuffix:
		head = strconv.AppendInt(append(head, "Range: bytes=-"...), selected.Length, 10)
	default:
		head = strconv.AppendInt(append(head, "Range: bytes="...), selected.Offset, 10)
		head = strconv.AppendInt(append(head, '-'), selected.Offset+selected.Length-1, 10)
	}
	// Each range is checked by itself. Without the condition, an endpoint would take the callers for one reader of the file.
	return append(head, "\r\nIf-Match: *\r\n"...)
}

func (s *s3Session) readBody(request *s3Request) (int, error) {
	status, length := s.header.StatusCode(), s.header.ContentLength()
	if request.method == http.MethodHead || status == http.StatusNoContent {
		length = 0
	}
	isSuccess := status/100 == 2
	if isSuccess && request.buffer != nil {
		if length < 0 || length > len(request.buffer) {
			return 0, fmt.Errorf("%w: Content-Length is %d, expected 0 to %d", ErrWrongAnswer, length, len(request.buffer))
		}
		return io.ReadFull(s.reader, request.buffer[:length])
	}
	if isSuccess && request.output != nil {
		_ = s.connection.SetDeadline(time.Now().Add(streamTimeout)) // A closed connection fails the read.
		count, err := io.CopyBuffer(request.output, io.LimitReader(s.reader, int64(length)), make([]byte, 256<<10))
		if err == nil && count != int64(length) {
			err = io.ErrUnexpectedEOF
		}
		return length, err
	}
	if isSuccess && length == 0 {
		return 0, nil
	}
	document := request.document
	if document == nil {
		document = new(bytes.Buffer)
	}
	document.Reset()
	if err := s.readDocument(document, length); err != nil || isSuccess {
		return document.Len(), err
	}
	code, _ := cutElement(document.String(), "<Code>")
	if len(code) == 0 { // The response to a HEAD has no body.
		switch status {
		case http.StatusNotFound:
			return 0, object.ErrNotFound
		case http.StatusServiceUnavailable:
			return 0, object.ErrThrottled
		}
	}
	message, _ := cutElement(document.String(), "<Message>")
	return 0, &object.Error{Code: cmp.Or(code, "HTTP"+strconv.Itoa(status)), Status: status, Message: message}
}

// readDocument reads a body of the given length, or a chunked body if length is negative.
func (s *s3Session) readDocument(document *bytes.Buffer, length int) error {
	if length >= 0 {
		document.Grow(min(length, 1<<20) + bytes.MinRead)
		_, err := io.CopyN(document, s.reader, int64(length))
		return err
	}
	if _, err := document.ReadFrom(httputil.NewChunkedReader(s.reader)); err != nil {
		return err
	}
	_, err := s.reader.Discard(len("\r\n")) // No request asks for trailers.
	return err
}

// parseFingerprint reads the response's headers.
func (s *s3Session) parseFingerprint() (fingerprint object.Fingerprint, err error) {
	fingerprint.ETag, fingerprint.Size = object.ParseETag(aliasString(s.header.Peek("Etag"))), int64(s.header.ContentLength())
	if s.header.StatusCode() == http.StatusPartialContent {
		_, size, _ := bytes.Cut(s.header.Peek("Content-Range"), []byte("/"))
		fingerprint.Size, _ = strconv.ParseInt(aliasString(size), 10, 64) // The caller checks every field.
	}
	fingerprint.LastModified = s.modified.parse(http.TimeFormat, aliasString(s.header.Peek("Last-Modified")))
	if !fingerprint.Exists() {
		err = fmt.Errorf("%w: the response has no ETag", ErrWrongAnswer)
	}
	return fingerprint, err
}

func (s *s3Session) Stat(ctx context.Context, path object.Path) (object.Fingerprint, error) {
	if _, err := s.send(ctx, &s3Request{method: http.MethodHead, path: string(path)}); err != nil {
		return object.Fingerprint{}, ignoreAbsence(err)
	}
	return s.parseFingerprint()
}

func (s *s3Session) Read(
	ctx context.Context, path object.Path, selected object.Range, buffer []byte,
) (int, object.Fingerprint, error) {
	length, err := s.send(ctx, &s3Request{method: http.MethodGet, path: string(path), selected: selected, buffer: buffer})
	if err != nil {
		return 0, object.Fingerprint{}, ignoreAbsence(err)
	}
	fingerprint, err := s.parseFingerprint()
	return length, fingerprint, err
}

func (s *s3Session) Stream(ctx context.Context, path object.Path, output io.Writer) (object.Fingerprint, error) {
	if _, err := s.send(ctx, &s3Request{method: http.MethodGet, path: string(path), output: output}); err != nil {
		return object.Fingerprint{}, ignoreAbsence(err)
	}
	return s.parseFingerprint()
}

func (s *s3Session) Put(ctx context.Context, path object.Path, content []byte) (object.ETag, error) {
	_, err := s.send(ctx, &s3Request{method: http.MethodPut, path: string(path), content: content})
	return object.ParseETag(aliasString(s.header.Peek("Etag"))), err
}

func (s *s3Session) Delete(ctx context.Context, path object.Path) error {
	_, err := s.send(ctx, &s3Request{method: http.MethodDelete, path: string(path)})
	return err
}

func (s *s3Session) SyncPrefix(ctx context.Context, prefix object.Path) error {
	_, err := s.send(ctx, &s3Request{
		method: http.MethodPost, path: prefix.Bucket(), query: "prefix=" + escapeParameter(prefix.Key()) + "&sync=",
	})
	return err
}
