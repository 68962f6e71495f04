package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/loxbridge/ringcache/client"
)

const (
	bucket      = "sample"
	seedHeader  = "x-amz-meta-seed"
	partSize    = 5 << 20
	wholeObject = 1 << 40
)

// endpoint is one interface to the objects. An absent key is an empty answer, not an error.
type endpoint interface {
	readKey(ctx context.Context, name string, offset, length int64) (operation string, a answer, err error)
	listPages(ctx context.Context, prefix, delimiter string, pageSize int, visit func(*page)) error
	putObject(ctx context.Context, name string, data []byte, seed uint64) error
	copyObject(ctx context.Context, name, sourceName string) error
	deleteObject(ctx context.Context, name string) error
}

// classifyOutcome applies the table of write errors in docs/consistency.md.
func classifyOutcome(err error) outcome {
	var dialError *net.OpError
	status := minio.ToErrorResponse(err).StatusCode
	switch {
	case err == nil:
		return applied
	case errors.As(err, &dialError) && dialError.Op == "dial", status/100 == 4, status == 501, status == 503,
		errors.Is(err, client.ErrThrottled), errors.Is(err, client.ErrUnavailable), errors.Is(err, errNotApplied),
		errors.Is(err, errPythonDeleteRefused), isImmutableRefusal(err):
		return rejected
	}
	return unknown
}

type s3Endpoint struct{ *minio.Core }

// splitTransport gives the requests with a short timeout their own connections. If a request's context ends just as its
// response arrives, net/http can close the connection under the next request, and return that context's error to it.
type splitTransport struct{ short, long http.RoundTripper }

func (t splitTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if hasShortTimeout(request.Context()) {
		return t.short.RoundTrip(request)
	}
	return t.long.RoundTrip(request)
}

func hasShortTimeout(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ok && time.Until(deadline) <= shortTimeout
}

func newTransport() http.RoundTripper {
	transport := &http.Transport{MaxIdleConnsPerHost: 128, ResponseHeaderTimeout: requestTimeout}
	return splitTransport{transport.Clone(), transport}
}

func newS3Endpoint(url, accessKeyID, secret string, transport http.RoundTripper) (s3Endpoint, error) {
	core, err := minio.NewCore(strings.TrimPrefix(url, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secret, ""), Region: "us-east-1", MaxRetries: 1, Transport: transport,
	})
	return s3Endpoint{core}, err
}

func (e s3Endpoint) headObject(ctx context.Context, name string) (answer, error) {
	info, err := e.StatObject(ctx, bucket, name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return answer{}, nil
	}
	return answer{etag: info.ETag, size: info.Size, seedText: info.Metadata.Get(seedHeader), hasAttributes: true}, err
}

func (e s3Endpoint) readKey(ctx context.Context, name string, offset, length int64) (string, answer, error) {
	operation, options := "get", minio.GetObjectOptions{}
	switch rand.N(3) {
	case 0:
		a, err := e.headObject(ctx, name)
		return "head", a, err
	case 1:
		operation = "get range"
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		options.Set("If-Match", "*") // The range is no part of a longer read, so any version will do.
	default:
		offset, length = 0, wholeObject
	}
	body, info, header, err := e.GetObject(ctx, bucket, name, options)
	if minio.ToErrorResponse(err).Code == "NoSuchKey" {
		return operation, answer{}, nil
	} else if err != nil {
		return operation, answer{}, err
	}
	defer body.Close()
	a := answer{etag: info.ETag, size: info.Size, seedText: header.Get(seedHeader), hasAttributes: true, offset: offset, requestedLength: length}
	if _, total, ok := strings.Cut(header.Get("Content-Range"), "/"); ok {
		a.size, _ = strconv.ParseInt(total, 10, 64) // a malformed total fails the size check
	}
	if rand.N(8) == 0 && info.Size > 1<<20 {
		time.Sleep(300 * time.Millisecond) // the body stays in socket buffers across overwrites and evictions
	}
	a.data, a.readError = io.ReadAll(body)
	return operation, a, nil
}

func (e s3Endpoint) listPages(ctx context.Context, prefix, delimiter string, pageSize int, visit func(*page)) error {
	previousStart, startAfter, token := getTime(), "", ""
	for ctx.Err() == nil {
		start := getTime()
		result, err := e.ListObjectsV2(bucket, prefix, "", token, delimiter, pageSize)
		if err != nil {
			return err
		}
		p := &page{interval: interval{start, getTime()}, previousStart: previousStart, delimiter: delimiter, startAfter: startAfter, isLast: !result.IsTruncated}
		for objects, prefixes := result.Contents, result.CommonPrefixes; len(objects)+len(prefixes) > 0; {
			if len(objects) == 0 || (len(prefixes) > 0 && prefixes[0].Prefix < objects[0].Key) {
				startAfter, p.answers, prefixes = prefixes[0].Prefix, append(p.answers, answer{}), prefixes[1:]
			} else {
				startAfter, p.answers, objects = objects[0].Key, append(p.answers, answer{etag: objects[0].ETag, size: objects[0].Size}), objects[1:]
			}
			p.names = append(p.names, startAfter)
		}
		if visit(p); p.isLast {
			return nil
		}
		previousStart, token = start, result.NextContinuationToken
	}
	return ctx.Err()
}

func getPutOptions(seed uint64) minio.PutObjectOptions {
	return minio.PutObjectOptions{UserMetadata: map[string]string{seedHeader: strconv.FormatUint(seed, 10)}, DisableContentSha256: true}
}

func (e s3Endpoint) putObject(ctx context.Context, name string, data []byte, seed uint64) error {
	_, err := e.PutObject(ctx, bucket, name, bytes.NewReader(data), int64(len(data)), "", "", getPutOptions(seed))
	return err
}

// uploadParts uploads data, and returns the function that completes the upload.
func (e s3Endpoint) uploadParts(ctx context.Context, name string, data []byte, seed uint64) (func(context.Context) error, error) {
	uploadID, err := e.NewMultipartUpload(ctx, bucket, name, getPutOptions(seed))
	var parts []minio.CompletePart
	for partData := range slices.Chunk(data, partSize) {
		if err != nil {
			break
		}
		var part minio.ObjectPart
		part, err = e.PutObjectPart(ctx, bucket, name, uploadID, len(parts)+1, bytes.NewReader(partData), int64(len(partData)), minio.PutObjectPartOptions{DisableContentSha256: true})
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: part.ETag})
	}
	return func(ctx context.Context) error {
		_, err := e.CompleteMultipartUpload(ctx, bucket, name, uploadID, parts, minio.PutObjectOptions{})
		return err
	}, err
}

func (e s3Endpoint) copyObject(ctx context.Context, name, sourceName string) error {
	_, err := e.Client.CopyObject(ctx, minio.CopyDestOptions{Bucket: bucket, Object: name}, minio.CopySrcOptions{Bucket: bucket, Object: sourceName})
	return err
}

func (e s3Endpoint) deleteObject(ctx context.Context, name string) error {
	return e.RemoveObject(ctx, bucket, name, minio.RemoveObjectOptions{})
}

type nativeEndpoint struct{ *client.Client }

func newAnswer(version client.Version) answer {
	if !version.Exists() {
		return answer{}
	}
	return answer{etag: version.ETag.String(), size: version.Size}
}

func (e nativeEndpoint) readKey(ctx context.Context, name string, offset, length int64) (operation string, a answer, err error) {
	path := client.NewPath(bucket, name)
	var version client.Version
	switch rand.N(8) {
	case 0:
		var info client.Info
		info, err = e.Head(ctx, path)
		operation, a = "head", newAnswer(info.Fingerprint)
		a.seedText, a.hasAttributes = info.Attributes.Get(seedHeader), true
	case 1:
		var file *client.File
		if file, err = e.Open(ctx, path); err != nil {
			operation = "open"
			break
		}
		defer file.Close()
		operation, a = "open", newAnswer(file.Version())
		a.requestedLength = wholeObject
		a.data, a.readError = io.ReadAll(file)
	case 2, 3, 4:
		buffer, byteCount := make([]byte, length), 0
		byteCount, version, err = e.ReadInto(ctx, path, buffer, offset)
		operation, a = "read range", newAnswer(version)
		a.data, a.offset, a.requestedLength = buffer[:byteCount], offset, length
	default:
		version, err = e.Stat(ctx, path)
		operation, a = "stat", newAnswer(version)
	}
	if errors.Is(err, client.ErrNotFound) {
		return operation, answer{}, nil
	}
	return operation, a, err
}

// listPages reports the listing as one page, because the iterator hides its requests.
func (e nativeEndpoint) listPages(ctx context.Context, prefix, delimiter string, pageSize int, visit func(*page)) error {
	p := &page{previousStart: getTime(), delimiter: delimiter, isLast: true}
	for entry, err := range e.List(ctx, client.NewPath(bucket, prefix), client.ListOptions{Delimiter: delimiter, PageSize: pageSize}) {
		if err != nil {
			return err
		}
		p.names, p.answers = append(p.names, entry.Key), append(p.answers, newAnswer(entry.Fingerprint))
	}
	p.interval = interval{p.previousStart, getTime()}
	visit(p)
	return nil
}

func (e nativeEndpoint) putObject(ctx context.Context, name string, data []byte, seed uint64) error {
	attributes, err := client.NewAttributes(getPutOptions(seed).UserMetadata)
	if err == nil && len(data) > maxSinglePutSize {
		err = e.streamObject(ctx, name, data, client.PutOptions{Attributes: attributes}, false)
	} else if err == nil {
		_, err = e.Put(ctx, client.NewPath(bucket, name), data, client.PutOptions{Attributes: attributes})
	}
	return err
}

func (e nativeEndpoint) copyObject(ctx context.Context, name, sourceName string) error {
	_, err := e.Copy(ctx, client.NewPath(bucket, name), client.NewPath(bucket, sourceName))
	return err
}

func (e nativeEndpoint) deleteObject(ctx context.Context, name string) error {
	return e.Delete(ctx, client.NewPath(bucket, name))
}
