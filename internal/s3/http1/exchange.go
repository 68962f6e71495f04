package http1

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	initialInputSize = 4 << 10
	// maxCopiedSize is the most body bytes that are copied behind the header instead of being passed to writev.
	maxCopiedSize  = 16 << 10
	copyBufferSize = 256 << 10
)

var (
	errBodyTooLong = errors.New("response body exceeds its Content-Length")

	exchangePool   = sync.Pool{New: func() any { return &Exchange{input: make([]byte, 0, initialInputSize)} }}
	copyBufferPool = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}
)

// Exchange is one request and its response. It is valid until the handler returns.
//
// A response is StartResponse, any appends to Output, EndHeader, and then the body through Write or ReadFrom.
type Exchange struct {
	Request
	// ReceivedAt is when the head was complete. It is also the Date of the response to a read.
	ReceivedAt time.Time
	// Output holds the response bytes that are not yet sent. Handlers append "name: value\r\n" lines to it.
	Output []byte

	connection   *Connection
	input        []byte
	consumedSize int
	body         *body
	// dateLine is the Date header for dateSecond.
	dateLine   []byte
	dateSecond int64

	// remainingSize is the rest of the response's Content-Length. It is -1 while that is unknown.
	remainingSize                     int64
	hasSent, isStreaming, needsLinger bool
	writeError                        error
	// probedSize is the number of bytes of continueResponse that ProbeClient has sent.
	probedSize int
}

func (e *Exchange) begin(connection *Connection) {
	e.connection, e.ReceivedAt = connection, time.Now()
	e.Output, e.remainingSize, e.writeError = e.Output[:0], -1, nil
	e.hasSent, e.isStreaming, e.needsLinger, e.probedSize = false, false, false, 0
	if e.expectsContinue && !e.hasBody() {
		// botocore misreads the next response on a connection where an empty upload got no 100 Continue.
		_, e.writeError = io.WriteString(connection.stream, continueResponse)
	}
}

// finish sends the rest of the response, and reports whether the connection can carry another request.
func (e *Exchange) finish() bool {
	e.detachBody()
	isComplete := e.flush(nil) == nil && e.remainingSize == 0
	e.connection, e.body = nil, nil
	return isComplete && !e.isLast
}

// Abort closes the connection without sending anything more.
func (e *Exchange) Abort() { e.writeError = net.ErrClosed }

// CloseAfterResponse makes this request the connection's last. It must precede StartResponse.
func (e *Exchange) CloseAfterResponse() { e.isLast = true }

// HasSent reports whether a part of the response has been sent. Until then, StartResponse can replace the response.
func (e *Exchange) HasSent() bool { return e.hasSent }

// StartResponse writes the status line and Date. The request body can no longer be read.
func (e *Exchange) StartResponse(status int) {
	e.detachBody()
	e.remainingSize, e.isStreaming = -1, false
	if status == http.StatusOK {
		e.Output = append(e.Output[:0], "HTTP/1.1 200 OK"...)
	} else {
		e.Output = strconv.AppendInt(append(e.Output[:0], "HTTP/1.1 "...), int64(status), 10)
		e.Output = append(append(e.Output, ' '), http.StatusText(status)...)
	}
	second := e.ReceivedAt.Unix()
	if e.Method == http.MethodPut || e.Method == http.MethodPost { // As on S3, a write's Last-Modified is not after its response's Date.
		second = time.Now().Unix()
	}
	if second != e.dateSecond {
		e.dateLine, e.dateSecond = append(AppendDate(append(e.dateLine[:0], "\r\nDate: "...), second), "\r\n"...), second
	}
	e.Output = append(e.Output, e.dateLine...)
	e.isLast = e.isLast || e.connection.server.isDraining.Load()
	if e.isLast {
		e.Output = append(e.Output, "Connection: close\r\n"...)
	}
}

// AddHeader appends a header line. The caller has checked that value has no line break.
func (e *Exchange) AddHeader(name, value string) {
	e.Output = append(append(append(append(e.Output, name...), ": "...), value...), "\r\n"...)
}

// EndHeader writes Content-Length and ends the header. The response to a HEAD request then takes no body.
func (e *Exchange) EndHeader(contentLength int64) {
	e.Output = append(strconv.AppendInt(append(e.Output, "Content-Length: "...), contentLength, 10), "\r\n\r\n"...)
	e.remainingSize = contentLength
	if e.Method == http.MethodHead {
		e.remainingSize = 0
	}
}

// EndHeaderWithoutBody ends the header of a 204 or 304 response.
func (e *Exchange) EndHeaderWithoutBody() {
	e.Output, e.remainingSize = append(e.Output, "\r\n"...), 0
}

// SendBody ends the header and sends content as the whole body, or as the last part after SendPart. It may write to the
// spare capacity of content.
func (e *Exchange) SendBody(content []byte) {
	switch {
	case !e.isStreaming:
		e.EndHeader(int64(len(content)))
		if e.remainingSize > 0 {
			_, _ = e.Write(content) // finish sees the error.
		}
	case e.isHTTP10:
		e.remainingSize = 0
		_ = e.flush(content)
	default:
		e.remainingSize = 0
		_ = e.flush(append(e.frameChunk(content), "0\r\n\r\n"...))
	}
}

// SendPart sends a part of a body whose length is unknown. The first call ends the header, and SendBody ends the body.
// It may write to the spare capacity of content.
func (e *Exchange) SendPart(content []byte) error {
	if !e.isStreaming && !e.isHTTP10 {
		e.AddHeader("Transfer-Encoding", "chunked")
	}
	if !e.isStreaming {
		e.Output, e.isStreaming = append(e.Output, "\r\n"...), true
	}
	if e.isHTTP10 {
		return e.flush(content)
	}
	return e.flush(e.frameChunk(content))
}

// frameChunk appends the size line of a chunk to Output, and returns the rest of the chunk.
func (e *Exchange) frameChunk(content []byte) []byte {
	if len(content) == 0 {
		return content
	}
	e.Output = append(strconv.AppendInt(e.Output, int64(len(content)), 16), "\r\n"...)
	return append(content, "\r\n"...)
}

// Write writes body bytes after EndHeader. It does not keep content.
func (e *Exchange) Write(content []byte) (int, error) {
	if int64(len(content)) > e.remainingSize {
		return 0, errBodyTooLong
	}
	e.remainingSize -= int64(len(content))
	if len(e.Output)+len(content) <= maxCopiedSize {
		e.Output = append(e.Output, content...)
	} else if err := e.flush(content); err != nil {
		return 0, err
	}
	return len(content), nil
}

// ReadFrom writes body bytes after EndHeader, through a pooled buffer.
func (e *Exchange) ReadFrom(source io.Reader) (int64, error) {
	buffer := copyBufferPool.Get().(*[copyBufferSize]byte)
	defer copyBufferPool.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{e}, struct{ io.Reader }{source}, buffer[:])
}

// flush sends Output and then content.
func (e *Exchange) flush(content []byte) error {
	output := e.Output
	e.Output = e.Output[:0]
	if e.writeError != nil || len(output)+len(content) == 0 {
		return e.writeError
	}
	e.hasSent = true
	e.write(e.continueAfterProbes(output), content)
	return e.writeError
}

// write sends output and then content, and sets writeError if that fails.
func (e *Exchange) write(output, content []byte) {
	for e.writeError == nil && len(output)+len(content) > 0 {
		e.connection.setTimeout(e.connection.server.Timeouts.Transfer)
		unitSize := min(len(content), transferUnit)
		e.writeError = e.connection.writePair(output, content[:unitSize])
		output, content = nil, content[unitSize:]
	}
	e.connection.clearTimeout()
}

// AppendDate appends a Unix time in the format of HTTP headers. It is several times faster than time.AppendFormat.
func AppendDate(buffer []byte, unixSeconds int64) []byte {
	instant := time.Unix(unixSeconds, 0).UTC()
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	weekdayName, monthName := instant.Weekday().String(), month.String()
	return append(buffer, weekdayName[0], weekdayName[1], weekdayName[2], ',', ' ', getDigit(day/10), getDigit(day), ' ',
		monthName[0], monthName[1], monthName[2], ' ', getDigit(year/1000), getDigit(year/100), getDigit(year/10),
		getDigit(year), ' ',
		getDigit(hour/10), getDigit(hour), ':', getDigit(minute/10), getDigit(minute), ':', getDigit(second/10),
		getDigit(second),
		' ', 'G', 'M', 'T')
}

func getDigit(value int) byte { return '0' + byte(uint(value)%10) }
