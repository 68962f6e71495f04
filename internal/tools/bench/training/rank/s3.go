package rank

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	rangeSize = 4 << 20
	partSize  = 8 << 20
	// parallelRequestCount applies to the ranges or parts of one file.
	parallelRequestCount = 32
)

// s3Backend is a tuned S3 client: parallel ranges of one version, read-ahead, and parallel parts with unsigned payloads.
type s3Backend struct {
	client *s3.Client
	bucket *string
}

func newS3Backend(endpoint, bucket string) s3Backend {
	return s3Backend{bucket: &bucket, client: s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: os.Getenv("AWS_REGION"),
		Credentials: credentials.NewStaticCredentialsProvider(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
		HTTPClient:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}},
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.RateLimiter = 50, ratelimit.None
			options.Backoff = retry.NewExponentialJitterBackoff(100 * time.Millisecond)
		}),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))}
}

func (b s3Backend) readFile(ctx context.Context, key string, buffer []byte) (int, error) {
	size := len(buffer) - 1
	if size <= rangeSize {
		output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: &key})
		if err != nil {
			return 0, err
		}
		defer output.Body.Close()
		return io.ReadFull(output.Body, buffer[:min(aws.ToInt64(output.ContentLength), int64(len(buffer)))])
	}
	opened := b.newFile(ctx, key, int64(size))
	defer opened.Close()
	return opened.ReadAt(buffer[:size], 0)
}

func (b s3Backend) openFile(ctx context.Context, key string, size int64) (file, error) {
	return b.newFile(ctx, key, size), nil
}

func (b s3Backend) writeFile(ctx context.Context, key string, content []byte, _ int) error {
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.bucket, Key: &key})
	if err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(content, partSize))
	parts := make([]types.CompletedPart, len(chunks))
	var group errgroup.Group
	group.SetLimit(parallelRequestCount)
	for index, chunk := range chunks {
		group.Go(func() error {
			number := aws.Int32(int32(index + 1))
			output, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: b.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(chunk),
			})
			if err == nil {
				parts[index] = types.CompletedPart{ETag: output.ETag, PartNumber: number}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: b.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// s3File reads one version: the first response's headers give the ETag that later requests require.
type s3File struct {
	s3Backend
	ctx    context.Context
	cancel context.CancelFunc
	key    string
	size   int64
	etag   *string

	// The state of Read. The first of pending is being consumed, and unread is the rest of it.
	pending    []pendingRange
	unread     []byte
	nextOffset int64
}

type pendingRange struct {
	buffer []byte
	wait   func() error
}

func (b s3Backend) newFile(ctx context.Context, key string, size int64) *s3File {
	ctx, cancel := context.WithCancel(ctx)
	return &s3File{s3Backend: b, ctx: ctx, cancel: cancel, key: key, size: size}
}

func (f *s3File) Close() error {
	f.cancel()
	return nil
}

// startRange fills buffer in group. For the file's first range, it returns only after the response's headers.
func (f *s3File) startRange(group *errgroup.Group, buffer []byte, offset int64) error {
	input := &s3.GetObjectInput{
		Bucket: f.bucket, Key: &f.key, IfMatch: f.etag,
		Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)),
	}
	var output *s3.GetObjectOutput
	var err error
	if f.etag == nil {
		if output, err = f.client.GetObject(f.ctx, input); err != nil {
			return err
		}
		f.etag = output.ETag
	}
	group.Go(func() (err error) {
		if output == nil {
			if output, err = f.client.GetObject(f.ctx, input); err != nil {
				return err
			}
		}
		defer output.Body.Close()
		_, err = io.ReadFull(output.Body, buffer)
		return err
	})
	return nil
}

func (f *s3File) ReadAt(buffer []byte, offset int64) (int, error) {
	var group errgroup.Group
	group.SetLimit(parallelRequestCount)
	for chunk := range slices.Chunk(buffer, rangeSize) {
		if err := f.startRange(&group, chunk, offset); err != nil {
			return 0, err
		}
		offset += int64(len(chunk))
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (f *s3File) Read(buffer []byte) (int, error) {
	if len(f.unread) == 0 {
		if err := f.advanceRange(); err != nil {
			return 0, err
		}
	}
	length := copy(buffer, f.unread)
	f.unread = f.unread[length:]
	return length, nil
}

// advanceRange drops the consumed range, fills the read-ahead window, and waits for the next range.
func (f *s3File) advanceRange() error {
	var spare []byte
	if len(f.pending) > 0 {
		spare, f.pending = f.pending[0].buffer, f.pending[1:]
	}
	for len(f.pending) < parallelRequestCount && f.nextOffset < f.size {
		length, group := int(min(rangeSize, f.size-f.nextOffset)), new(errgroup.Group)
		buffer := slices.Grow(spare[:0], length)[:length]
		if err := f.startRange(group, buffer, f.nextOffset); err != nil {
			return err
		}
		f.pending, f.nextOffset, spare = append(f.pending, pendingRange{buffer, group.Wait}), f.nextOffset+int64(length), nil
	}
	if len(f.pending) == 0 {
		return io.EOF
	}
	f.unread = f.pending[0].buffer
	return f.pending[0].wait()
}
