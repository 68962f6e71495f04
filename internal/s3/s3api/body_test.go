package s3api

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
)

const (
	unsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	checkText       = "123456789"
	checkTextCRC32  = "y/Q5Jg=="
)

func decodeBody(head *http1.Request, encoded []byte) ([]byte, error) {
	request, identity, err := authenticateHead(head)
	if err != nil {
		return nil, err
	}
	body, err := NewBody(request, identity, iotest.HalfReader(bytes.NewReader(encoded)), int64(len(encoded)))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(body)
}

type closingHash struct{ hash.Hash }

func (closingHash) Close() {}

func signChunks(content []byte, trailer http.Header) *http.Request {
	request := newRequest("PUT", "/bucket/key", content)
	request.Trailer = trailer
	return signer.StreamingSignV4(request, testKey.ID, testKey.Secret, "", "us-east-1", int64(len(content)), time.Now().UTC(), closingHash{sha256.New()})
}

func newTrailerRequest(encoded string, size int) *http.Request {
	request := newRequest("PUT", "/bucket/key", []byte(encoded), "X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", strconv.Itoa(size))
	return signRequest(request, unsignedTrailer, time.Now())
}

func TestBodyWithholdsItsEndUnlessEveryCheckPasses(t *testing.T) {
	requests := map[string]*http.Request{
		"payload hash":     signRequest(newRequest("PUT", "/bucket/key", []byte(checkText)), fmt.Sprintf("%x", sha256.Sum256([]byte(checkText))), time.Now()),
		"signed chunks":    signChunks([]byte(checkText), nil),
		"signed trailer":   signChunks([]byte(checkText), http.Header{"x-amz-checksum-crc32": {checkTextCRC32}}),
		"unsigned trailer": newTrailerRequest("4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:"+checkTextCRC32+"\r\n\r\n", 9),
	}
	// These are the published check values of each algorithm.
	for name, value := range map[string]string{
		"Content-MD5":              "JfnnlDI7RTiF9RgfG2JNCw==",
		"x-amz-checksum-crc32":     checkTextCRC32,
		"x-amz-checksum-crc32c":    "4waSgw==",
		"x-amz-checksum-crc64nvme": "rosUhgp5mIg=",
		"x-amz-checksum-sha1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"x-amz-checksum-sha256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
	} {
		requests[name] = signRequest(newRequest("PUT", "/bucket/key", []byte(checkText), name, value), unsignedPayload, time.Now())
	}
	for name, request := range requests {
		head, encoded := transmitRequest(request)
		if content, err := decodeBody(head, encoded); err != nil || string(content) != checkText {
			t.Errorf("%s: decoded %q, %v", name, content, err)
		}
		for index := range encoded {
			corrupted := bytes.Clone(encoded)
			corrupted[index] ^= 1
			for _, damaged := range [][]byte{corrupted, encoded[:index]} {
				content, err := decodeBody(head, damaged)
				if (err == nil && string(content) != checkText) || (err != nil && (len(content) >= len(checkText) || object.ToError(err).Status >= 500)) {
					t.Errorf("%s: %q decoded to %q, %v", name, damaged, content, err)
				}
			}
		}
	}
}

func TestSignedChunksOfSeveralSizes(t *testing.T) {
	for _, size := range []int{0, 1, 64 << 10, 200_000} {
		expected := bytes.Repeat([]byte{7}, size)
		if content, err := decodeBody(transmitRequest(signChunks(expected, nil))); err != nil || !bytes.Equal(content, expected) {
			t.Errorf("size %d: decoded %d bytes, %v", size, len(content), err)
		}
	}
}

func TestBodyErrors(t *testing.T) {
	withHeaders := func(headers ...string) *http.Request {
		return signRequest(newRequest("PUT", "/bucket/key", nil, headers...), unsignedPayload, time.Now())
	}
	const trailer = "0\r\nx-amz-checksum-crc32:" + checkTextCRC32 + "\r\n\r\n"
	for i, test := range []struct {
		request  *http.Request
		expected error
	}{
		{withHeaders("Content-MD5", "abcd"), ErrInvalidDigest},
		{withHeaders("x-amz-checksum-crc32", checkTextCRC32), ErrBadDigest},
		{withHeaders("x-amz-checksum-crc32", "AAAAAA==", "x-amz-checksum-crc32c", "AAAAAA=="), ErrInvalidRequest},
		{withHeaders("x-amz-checksum-future", "AAAAAA=="), object.ErrNotImplemented},
		{withHeaders("x-amz-trailer", "x-amz-checksum-crc32"), ErrInvalidRequest},
		{signRequest(newRequest("PUT", "/bucket/key", nil), unsignedTrailer, time.Now()), ErrMissingContentLength},
		{signRequest(newRequest("PUT", "/bucket/key", nil), "other", time.Now()), object.ErrInvalidArgument},
		{newTrailerRequest("9\r\n"+checkText+"\r\n0\r\n\r\n", 9), ErrMalformedTrailer},
		{newTrailerRequest("9\r\n"+checkText+"\r\n"+trailer, 8), ErrIncompleteBody},
		{newTrailerRequest("9\r\n"+checkText+"\r\n"+trailer, 10), ErrIncompleteBody},
	} {
		if _, err := decodeBody(transmitRequest(test.request)); !errors.Is(err, test.expected) {
			t.Errorf("case %d returned %v, expected %v", i, err, test.expected)
		}
	}
}

func FuzzChunkedBody(f *testing.F) {
	signedHead, signedBody := transmitRequest(signChunks([]byte(checkText), nil))
	f.Add(signedBody)
	f.Add([]byte("9\r\n" + checkText + "\r\n0\r\nx-amz-checksum-crc32:" + checkTextCRC32 + "\n\r\n\r\n"))
	f.Add([]byte("7fffffffffffffff\r\n1"))
	unsignedHead, _ := transmitRequest(newTrailerRequest("", len(checkText)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content, err := decodeBody(signedHead, encoded); err == nil && string(content) != checkText {
			t.Fatalf("signed chunks decoded to %q", content)
		}
		if content, err := decodeBody(unsignedHead, encoded); (err == nil) != (len(content) == len(checkText)) {
			t.Fatalf("unsigned chunks decoded to %q, %v", content, err)
		}
	})
}
