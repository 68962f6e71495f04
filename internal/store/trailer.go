package store

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	trailerPayload = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	// encodedChunkSize is the size that S3 recommends. MinIO refuses a chunk of over 16 MiB.
	encodedChunkSize = 64 << 10
)

// chunkEncoder writes a body of a known size in the aws-chunked encoding, with its checksum as a trailer. The SDK's encoder
// is not exported.
type chunkEncoder struct {
	source io.Reader
	body   object.Body
	// framing precedes the chunkSize unread bytes of the current chunk. remaining bytes belong to later chunks.
	framing              strings.Reader
	chunkSize, remaining int64
	isLast               bool
}

func formatChunkHeader(size int64) string { return strconv.FormatInt(size, 16) + "\r\n" }

func formatTrailer(algorithm object.ChecksumAlgorithm, checksum []byte) string {
	return fmt.Sprintf("0\r\n%s:%s\r\n\r\n", algorithm.GetHeader(), base64.StdEncoding.EncodeToString(checksum))
}

// setChunkedBody makes request send source, which has the bytes of body. body.Size must be positive.
func setChunkedBody(request *http.Request, source io.Reader, body object.Body) {
	request.Header.Set("Content-Encoding", "aws-chunked")
	request.Header.Set("X-Amz-Content-Sha256", trailerPayload)
	request.Header.Set("X-Amz-Decoded-Content-Length", strconv.FormatInt(body.Size, 10))
	request.Header.Set("X-Amz-Trailer", body.ChecksumAlgorithm.GetHeader())
	trailerSize := len(formatTrailer(body.ChecksumAlgorithm, body.ChecksumAlgorithm.NewHash().Sum(nil)))
	getFramingSize := func(chunkSize int64) int64 { return int64(len(formatChunkHeader(chunkSize) + "\r\n")) }
	request.ContentLength = body.Size + body.Size/encodedChunkSize*getFramingSize(encodedChunkSize) + int64(trailerSize)
	if lastSize := body.Size % encodedChunkSize; lastSize > 0 {
		request.ContentLength += getFramingSize(lastSize)
	}
	encoder := &chunkEncoder{source: source, body: body, remaining: body.Size}
	encoder.startChunk("")
	request.Body = io.NopCloser(encoder)
}

func (e *chunkEncoder) startChunk(separator string) {
	e.chunkSize = min(e.remaining, encodedChunkSize)
	e.remaining -= e.chunkSize
	if e.isLast = e.chunkSize == 0; e.isLast {
		e.framing.Reset(separator + formatTrailer(e.body.ChecksumAlgorithm, e.body.GetTrailer()))
	} else {
		e.framing.Reset(separator + formatChunkHeader(e.chunkSize))
	}
}

func (e *chunkEncoder) Read(buffer []byte) (int, error) {
	if e.framing.Len() > 0 || e.isLast {
		return e.framing.Read(buffer)
	}
	count, err := e.source.Read(buffer[:min(int64(len(buffer)), e.chunkSize)])
	if e.chunkSize -= int64(count); e.chunkSize == 0 && err == nil {
		e.startChunk("\r\n")
		framingLength, _ := e.framing.Read(buffer[count:]) // A write of its own would take a packet.
		count += framingLength
	}
	return count, err
}

// GetMaxStreamCount returns how many uploads may wait for their clients' bytes: a quarter of the long transfers.
func (c *Client) GetMaxStreamCount() int { return c.scheduler.GetStats().ConnectionLimit / 8 }

// IsFramingRejection reports whether err is a store's rejection of an upload's length or aws-chunked encoding. MinIO and
// versitygw name some of those only in the message of a general code.
func IsFramingRejection(err error) bool {
	rejection, ok := errors.AsType[*object.Error](err)
	if !ok || rejection.Status != http.StatusBadRequest {
		return false
	}
	return slices.Contains([]string{ErrIncompleteBody.Code, "MalformedTrailerError", "InvalidChunkSizeError"}, rejection.Code) ||
		(rejection.Code == "BadRequest" && strings.Contains(rejection.Message, "chunked encoding")) ||
		(rejection.Code == "InvalidRequest" && strings.Contains(rejection.Message, object.ChecksumHeaderPrefix))
}
