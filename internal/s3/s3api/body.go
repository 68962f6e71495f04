package s3api

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
)

const emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// isChecksumHeader reports whether the lowercase name is that of a header whose value is a checksum.
func isChecksumHeader(name string) bool {
	suffix, ok := strings.CutPrefix(name, object.ChecksumHeaderPrefix)
	return ok && suffix != "algorithm" && suffix != "mode" && suffix != "type"
}

// parseChecksumHeader returns the algorithm whose header has the lowercase name, or 0.
func parseChecksumHeader(name string) object.ChecksumAlgorithm {
	if suffix, ok := strings.CutPrefix(name, object.ChecksumHeaderPrefix); ok {
		return object.ParseChecksumAlgorithm(suffix)
	}
	return 0
}

type digestCheck struct {
	hash     hash.Hash
	expected []byte
	mismatch *object.Error
}

// Body decodes and verifies a request body. It withholds the last bytes until every signature and checksum is
// verified, so a consumer that has received Size bytes has received the right ones. It does not alias the request.
type Body struct {
	Size int64

	source        io.Reader
	chunks        *chunkReader // source, if the body is aws-chunked
	remainingSize int64
	checks        []digestCheck
	// checksum is the x-amz-checksum-* header or trailer. If there is one, it belongs to the last element of checks.
	checksum  http1.Header
	isTrailer bool
	failure   atomic.Pointer[object.Error]
}

// NewBody wraps the body of request. contentLength is -1 if unknown. An empty body is verified before NewBody returns.
func NewBody(request *Request, identity *Identity, source io.Reader, contentLength int64) (*Body, error) {
	b := &Body{Size: contentLength, source: source}
	if err := b.addPayloadCheck(request, identity); err != nil {
		return nil, err
	}
	if text, ok := request.Headers.Lookup("content-md5"); ok {
		expected, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(expected) != md5.Size {
			return nil, ErrInvalidDigest
		}
		b.checks = append(b.checks, digestCheck{md5.New(), expected, ErrBadDigest.Withf("Content-MD5 does not match the body")})
	}
	// The checksum of CompleteMultipartUpload describes the assembled object, not the body.
	if _, hasUploadID := request.Query.Lookup("uploadId"); !hasUploadID || request.Method != "POST" {
		if err := b.addChecksumCheck(request.Headers); err != nil {
			return nil, err
		}
	}
	if b.Size < 0 {
		return nil, ErrMissingContentLength
	}
	b.remainingSize = b.Size
	if b.Size == 0 {
		return b, b.verify()
	}
	return b, nil
}

func (b *Body) addPayloadCheck(request *Request, identity *Identity) error {
	switch payloadHash := identity.payloadHash; payloadHash {
	case unsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		size, err := strconv.ParseUint(request.Headers.Get("x-amz-decoded-content-length"), 10, 63)
		if err != nil {
			return ErrMissingContentLength
		}
		b.chunks = newChunkReader(b.source, identity, strings.Contains(payloadHash, algorithmV4))
		b.source, b.Size = b.chunks, int64(size)
	default:
		expected, err := hex.DecodeString(payloadHash)
		if err != nil || len(expected) != sha256.Size {
			return object.ErrInvalidArgument.Withf("x-amz-content-sha256 is %q, expected a SHA-256 digest, %s or a STREAMING value", payloadHash, unsignedPayload)
		}
		b.checks = append(b.checks, digestCheck{sha256.New(), expected, ErrContentSHA256})
	}
	return nil
}

func (b *Body) addChecksumCheck(headers http1.Headers) error {
	for _, header := range headers {
		isTrailer := header.Name == "x-amz-trailer"
		if isTrailer {
			header.Name = strings.ToLower(header.Value)
		} else if !isChecksumHeader(header.Name) {
			continue
		}
		algorithm := parseChecksumHeader(header.Name)
		switch {
		case !algorithm.IsValid():
			return object.ErrNotImplemented.Withf("checksum %q is not implemented", header.Name)
		case b.checksum.Name != "":
			return ErrInvalidRequest.Withf("the request has both %s and %s, expected one checksum",
				b.checksum.Name, header.Name)
		case isTrailer && b.chunks == nil:
			return ErrInvalidRequest.Withf("x-amz-trailer needs a STREAMING value in x-amz-content-sha256")
		}
		b.checksum.Name, b.isTrailer = strings.Clone(header.Name), isTrailer
		b.checks = append(b.checks, digestCheck{
			hash: algorithm.NewHash(), mismatch: ErrBadDigest.Withf("%s does not match the body", header.Name),
		})
		if !isTrailer {
			if err := b.setChecksum(strings.Clone(header.Value)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Body) setChecksum(value string) (err error) {
	check := &b.checks[len(b.checks)-1]
	if check.expected, err = base64.StdEncoding.DecodeString(value); err != nil || len(check.expected) != check.hash.Size() {
		return ErrInvalidRequest.Withf("%s is %q, expected %d bytes in base64", b.checksum.Name, value, check.hash.Size())
	}
	b.checksum.Value = base64.StdEncoding.EncodeToString(check.expected) // The decoder skips line breaks.
	return nil
}

// Read implements io.Reader.
func (b *Body) Read(buffer []byte) (int, error) {
	if err := b.Err(); err != nil {
		return 0, err
	}
	if b.remainingSize == 0 {
		return 0, io.EOF
	}
	size, err := b.source.Read(buffer[:min(int64(len(buffer)), b.remainingSize)])
	for _, check := range b.checks {
		check.hash.Write(buffer[:size])
	}
	b.remainingSize -= int64(size)
	if b.remainingSize == 0 && (err == nil || errors.Is(err, io.EOF)) {
		err = b.verify()
	}
	if err != nil {
		b.failure.Store(convertBodyError(err))
		return 0, b.Err()
	}
	return size, nil
}

func (b *Body) verify() error {
	if _, err := io.ReadFull(b.source, make([]byte, 1)); err == nil {
		return ErrIncompleteBody.Withf("the body is longer than the declared %d bytes", b.Size)
	} else if !errors.Is(err, io.EOF) {
		return convertBodyError(err)
	}
	if b.chunks != nil && (b.isTrailer || b.chunks.trailer.Name != "") {
		if !b.isTrailer || b.chunks.trailer.Name != b.checksum.Name {
			return ErrMalformedTrailer.Withf("the trailer %q does not match x-amz-trailer", b.chunks.trailer.Name)
		}
		if err := b.setChecksum(b.chunks.trailer.Value); err != nil {
			return err
		}
	}
	for _, check := range b.checks {
		if !bytes.Equal(check.hash.Sum(nil), check.expected) {
			return check.mismatch
		}
	}
	return nil
}

func convertBodyError(err error) *object.Error {
	if typed, ok := errors.AsType[*object.Error](err); ok {
		return typed
	}
	if errors.Is(err, http1.ErrBodyTimeout) {
		return ErrRequestTimeout
	}
	return ErrIncompleteBody.Withf("the body ended before its declared length: %v", err)
}

// Err returns the error that Read has returned, other than io.EOF. It is safe to call during a Read.
func (b *Body) Err() error {
	if failure := b.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// GetChecksum returns the x-amz-checksum-* header or trailer, or the zero value. A trailer has its Value at the end of the body.
func (b *Body) GetChecksum() object.Checksum {
	return object.Checksum{Algorithm: parseChecksumHeader(b.checksum.Name), Value: b.checksum.Value}
}
