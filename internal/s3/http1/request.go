package http1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unsafe"
)

// The limits on a request head.
const (
	MaxHeadSize    = 16 << 10
	MaxHeaderCount = 256
)

// The errors of a request that never reaches Handler.Serve.
var (
	ErrMalformed          = errors.New("malformed HTTP request")
	ErrUnknownCoding      = errors.New("the only supported Transfer-Encoding is chunked")
	ErrHeadTooLarge       = fmt.Errorf("request head exceeds %d bytes or %d headers", MaxHeadSize, MaxHeaderCount)
	ErrTooManyConnections = errors.New("the connection limit is reached")
)

// Header is one header line. Name is in lowercase, and Value has no surrounding whitespace.
type Header struct{ Name, Value string }

// Headers holds header lines in the order received.
type Headers []Header

// Lookup returns the first value of the lowercase name.
func (h Headers) Lookup(name string) (value string, ok bool) {
	for i := range h {
		if h[i].Name == name {
			return h[i].Value, true
		}
	}
	return "", false
}

// Get returns the first value of the lowercase name, or "".
func (h Headers) Get(name string) string {
	value, _ := h.Lookup(name)
	return value
}

// Request is a parsed request head. Its strings alias the connection's buffer until the handler returns.
type Request struct {
	Method string
	// Target is the path and query as sent. It starts with a slash.
	Target  string
	Headers Headers
	// ContentLength is -1 if the header is absent. The body is then empty, unless IsChunked.
	ContentLength int64
	IsChunked     bool

	isHTTP10, hasHost, hasOtherCoding, expectsContinue, isLast bool
}

func (r *Request) hasBody() bool { return r.ContentLength > 0 || r.IsChunked }

// lowercaseTokens maps each byte that is valid in a header name to its lowercase form, and the others to 0.
var lowercaseTokens = func() (table [256]byte) {
	for _, c := range []byte("!#$%&'*+-.^_`|~0123456789abcdefghijklmnopqrstuvwxyz") {
		table[c] = c
	}
	for c := 'A'; c <= 'Z'; c++ {
		table[c] = byte(c - 'A' + 'a')
	}
	return table
}()

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// parse parses the head at the start of data and returns its size, or 0 if it is incomplete.
// It converts header names to lowercase in place.
func (r *Request) parse(data []byte) (headSize int, err error) {
	*r = Request{Headers: r.Headers[:0], ContentLength: -1}
	for {
		lineSize := bytes.IndexByte(data[headSize:], '\n')
		if lineSize < 0 {
			return 0, nil
		}
		line := data[headSize : headSize+lineSize]
		headSize += lineSize + 1
		if lineSize == 0 || line[lineSize-1] != '\r' {
			return 0, fmt.Errorf("%w: a line does not end in CRLF", ErrMalformed)
		}
		line = line[:lineSize-1]
		switch {
		case hasControlByte(line):
			err = fmt.Errorf("%w: control character in the request head", ErrMalformed)
		case len(line) == 0 && r.Method == "": // RFC 9112 allows empty lines before the request line.
		case r.Method == "":
			err = r.parseRequestLine(aliasString(line))
		case len(line) > 0:
			err = r.parseHeader(line)
		case r.IsChunked && (r.ContentLength >= 0 || r.isHTTP10):
			err = fmt.Errorf("%w: Transfer-Encoding with Content-Length or HTTP/1.0", ErrMalformed)
		case r.hasOtherCoding && !r.IsChunked:
			err = fmt.Errorf("%w: Transfer-Encoding does not end in chunked", ErrMalformed)
		case r.hasOtherCoding:
			err = ErrUnknownCoding
		case !r.hasHost && !r.isHTTP10:
			err = fmt.Errorf("%w: no Host header", ErrMalformed)
		default:
			return headSize, nil
		}
		if err != nil {
			return 0, err
		}
	}
}

// hasControlByte reports whether line has a byte below 0x20 other than a tab.
func hasControlByte(line []byte) bool {
	const ones = 0x0101010101010101
	for len(line) >= 8 {
		word := binary.LittleEndian.Uint64(line)
		if (word-0x20*ones)&^word&(0x80*ones) != 0 {
			break
		}
		line = line[8:]
	}
	for _, c := range line {
		if c < ' ' && c != '\t' {
			return true
		}
	}
	return false
}

func (r *Request) parseRequestLine(line string) error {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !strings.HasPrefix(target, "/") {
		_, afterScheme, _ := strings.Cut(target, "://") // absolute form, as sent to a proxy
		target = afterScheme[max(strings.IndexByte(afterScheme, '/'), 0):]
	}
	r.isHTTP10 = version == "HTTP/1.0"
	if method == "" || !strings.HasPrefix(target, "/") || (version != "HTTP/1.1" && !r.isHTTP10) {
		return fmt.Errorf(`%w: expected the request line "METHOD /path HTTP/1.1"`, ErrMalformed)
	}
	r.Method, r.Target, r.isLast = method, target, r.isHTTP10
	return nil
}

func (r *Request) parseHeader(line []byte) error {
	nameSize := 0
	for nameSize < len(line) && lowercaseTokens[line[nameSize]] != 0 {
		line[nameSize] = lowercaseTokens[line[nameSize]]
		nameSize++
	}
	if nameSize == 0 || nameSize == len(line) || line[nameSize] != ':' {
		return fmt.Errorf("%w: invalid header name", ErrMalformed)
	}
	if len(r.Headers) == MaxHeaderCount {
		return ErrHeadTooLarge
	}
	name, value := aliasString(line[:nameSize]), trimWhitespace(aliasString(line[nameSize+1:]))
	r.Headers = append(r.Headers, Header{name, value})
	switch name {
	case "content-length":
		length, err := strconv.ParseUint(value, 10, 63)
		if err != nil || (r.ContentLength >= 0 && r.ContentLength != int64(length)) {
			return fmt.Errorf("%w: invalid Content-Length %q", ErrMalformed, value)
		}
		r.ContentLength = int64(length)
	case "transfer-encoding":
		for coding := range strings.SplitSeq(value, ",") {
			if r.IsChunked {
				return fmt.Errorf("%w: Transfer-Encoding %q continues after chunked", ErrMalformed, value)
			}
			r.IsChunked = strings.EqualFold(trimWhitespace(coding), "chunked")
			r.hasOtherCoding = r.hasOtherCoding || !r.IsChunked
		}
	case "host":
		if r.hasHost { // A proxy might have routed by the other.
			return fmt.Errorf("%w: more than one Host header", ErrMalformed)
		}
		r.hasHost = true
	case "connection":
		for option := range strings.SplitSeq(value, ",") {
			r.isLast = r.isLast || strings.EqualFold(trimWhitespace(option), "close")
		}
	case "expect":
		r.expectsContinue = !r.isHTTP10 && strings.EqualFold(value, "100-continue")
	}
	return nil
}

func trimWhitespace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}
