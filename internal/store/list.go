package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/cpulimit"
	"github.com/loxbridge/ringcache/internal/object"
)

// maxListResponseSize is above a full page of the longest keys with every byte escaped.
const maxListResponseSize = 8 << 20

var listBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// List implements object.Reader.
func (c *Client) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, _, err := c.ObserveList(ctx, request)
	return page, err
}

// ObserveList is List with the timing of the response. The entries are in strictly increasing order, under the prefix,
// and after request.StartAfter. With a token, pass the last key returned so far as StartAfter to have the order
// checked across pages.
func (c *Client) ObserveList(ctx context.Context, request object.ListRequest) (page object.ListPage, timing Timing, err error) {
	if err := validatePrefix(request.Prefix); err != nil {
		return page, timing, err
	}
	input := &s3.ListObjectsV2Input{
		Bucket: aws.String(request.Prefix.Bucket()), Prefix: getOptionalString(request.Prefix.Key()),
		Delimiter: getOptionalString(request.Delimiter), ContinuationToken: getOptionalString(request.Token),
		MaxKeys: aws.Int32(int32(min(request.MaxKeys, object.StorePageSize))), EncodingType: types.EncodingTypeUrl,
	}
	if request.Token == "" {
		input.StartAfter = getOptionalString(request.StartAfter)
	}
	// The scanner takes the body, and leaves an empty result to the SDK's deserializer, which handles only errors.
	scanBody := middleware.DeserializeMiddlewareFunc("ScanListPage", func(ctx context.Context, in middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleDeserialize(ctx, in)
		if response, ok := out.RawResponse.(*smithyhttp.Response); ok && err == nil && response.StatusCode == http.StatusOK {
			page, err = readListPage(response.Body, request)
			response.Body = io.NopCloser(strings.NewReader("<ListBucketResult/>"))
		} else if ok && err == nil && response.StatusCode < http.StatusMultipleChoices {
			err = fmt.Errorf("LIST response has status %d, expected 200", response.StatusCode)
		}
		return out, metadata, err
	})
	useScanner := s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Deserialize.Add(scanBody, middleware.After) })
	timing.StartedAt, err = c.sendRead(ctx, operationList, request.Prefix, func(current *attempt) error {
		_, err := c.sdk.ListObjectsV2(current.ctx, input, useScanner)
		return err
	})
	return page, timing, err
}

func readListPage(body io.ReadCloser, request object.ListRequest) (page object.ListPage, err error) {
	defer body.Close()
	buffer := listBuffers.Get().(*bytes.Buffer)
	defer listBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(body, maxListResponseSize)); err != nil {
		return object.ListPage{}, err
	}
	cpulimit.Run(func() { page, err = parseListPage(buffer.Bytes(), request) })
	return page, markInvalid(err)
}

// ListAll iterates over every page of a listing. An error is the last element.
func ListAll(ctx context.Context, reader object.Reader, request object.ListRequest) iter.Seq2[object.Entry, error] {
	return func(yield func(object.Entry, error) bool) {
		for {
			page, err := reader.List(ctx, request)
			if err != nil {
				yield(object.Entry{}, err)
				return
			}
			for entry := range page.Entries.All() {
				if request.StartAfter = entry.Key; !yield(*entry, nil) {
					return
				}
			}
			if request.Token = page.NextToken; request.Token == "" {
				return
			}
		}
	}
}
