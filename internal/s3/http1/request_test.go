package http1

import (
	"bufio"
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

var malformedHeads = []string{
	"GET /\r\nHost: a\r\n\r\n",
	"GET / HTTP/2.0\r\nHost: a\r\n\r\n",
	"GET key HTTP/1.1\r\nHost: a\r\n\r\n",
	" / HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.1\nHost: a\n\n",
	"GET / HTTP/1.1\r\nHost: a\r\nName : a\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nName\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nName: a\r\n folded\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nName: a long value with\ra carriage return\r\n\r\n",
	"GET /\x00 HTTP/1.1\r\nHost: a\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: +1\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999999999999\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked, gzip\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n",
	"GET / HTTP/1.1\r\n\r\n",
	"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
}

const validHead = "\r\nPUT http://host/a//../b%20c?x=1 HTTP/1.1\r\nHOST:host\r\nX-Amz-Meta-A: \t é\tb \r\nContent-Length: 3\r\n\r\n"

func TestParseRejectsMalformedHeads(t *testing.T) {
	for _, head := range malformedHeads {
		if _, err := new(Request).parse([]byte(head)); !errors.Is(err, ErrMalformed) {
			t.Errorf("parse(%q) returned %v, expected ErrMalformed", head, err)
		}
	}
}

func TestParseWaitsForTheWholeHead(t *testing.T) {
	var request Request
	data := []byte(validHead + "abc")
	for size := range len(validHead) {
		if headSize, err := request.parse(data[:size]); headSize != 0 || err != nil {
			t.Fatalf("parse of %d bytes returned %d, %v", size, headSize, err)
		}
	}
	headSize, err := request.parse(data)
	expected := Headers{{"host", "host"}, {"x-amz-meta-a", "é\tb"}, {"content-length", "3"}}
	if headSize != len(validHead) || err != nil || request.Target != "/a//../b%20c?x=1" || request.ContentLength != 3 || !slices.Equal(request.Headers, expected) {
		t.Fatalf("parse returned %d, %v, %+v", headSize, err, request)
	}
}

// FuzzParse requires that net/http, as a proxy in front might be, finds the same body boundary in any head both accept.
func FuzzParse(f *testing.F) {
	for _, head := range append(malformedHeads, validHead, "PUT /a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: Chunked\r\n\r\n") {
		f.Add([]byte(head))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request Request
		headSize, err := request.parse(bytes.Clone(data))
		if err != nil || headSize == 0 {
			return
		}
		for _, header := range request.Headers {
			if strings.ContainsAny(header.Name+header.Value, "\r\n\x00") {
				t.Fatalf("header %q has a control character", header)
			}
		}
		input := bufio.NewReaderSize(bytes.NewReader(data), len(data))
		reference, err := http.ReadRequest(input)
		if err != nil {
			return
		}
		if len(data)-input.Buffered() != headSize || request.IsChunked != (reference.ContentLength < 0) || max(request.ContentLength, 0) != max(reference.ContentLength, 0) {
			t.Fatalf("parsed %d bytes as %+v, net/http parsed %+v", headSize, request, reference)
		}
	})
}

func TestAppendDateMatchesPackageTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		seconds := random.Int64N(1 << 33)
		if actual, expected := string(AppendDate(nil, seconds)), time.Unix(seconds, 0).UTC().Format(http.TimeFormat); actual != expected {
			t.Fatalf("AppendDate(%d) = %q, expected %q", seconds, actual, expected)
		}
	}
}
