package store

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/object"
)

// bucketRegionHeader names the region of a bucket in S3's answer to a request that was sent or signed for another.
const bucketRegionHeader = "X-Amz-Bucket-Region"

const regionLookupTimeout = time.Second

// wrongRegionCodes are the errors of such a request, which can arrive without that header.
var wrongRegionCodes = []string{"AuthorizationHeaderMalformed", "IllegalLocationConstraintException", "PermanentRedirect"}

// regionResolver sends and signs each request for the region of its bucket. The SDK alone uses one region.
type regionResolver struct {
	s3.EndpointResolverV2
	// byBucket maps a bucket name to the region that the store has named for it.
	byBucket sync.Map
	lookups  singleflight.Group
	// endpoints has the latest endpoint of each bucket, by the hash of its name. A collision overwrites one.
	endpoints [64]atomic.Pointer[bucketEndpoint]
}

// ResolveEndpoint implements s3.EndpointResolverV2.
func (r *regionResolver) ResolveEndpoint(
	ctx context.Context, parameters s3.EndpointParameters,
) (smithyendpoints.Endpoint, error) {
	if region, ok := r.byBucket.Load(aws.ToString(parameters.Bucket)); ok {
		parameters.Region = region.(*string)
	}
	return r.EndpointResolverV2.ResolveEndpoint(ctx, parameters)
}

// GetBucketRegion returns the region in which the next request for bucket is signed. It sends no request.
func (c *Client) GetBucketRegion(bucket string) string {
	if region, ok := c.regions.byBucket.Load(bucket); ok {
		return *region.(*string)
	}
	return c.direct.options.Region
}

// learnRegion reports whether err rejects a request because bucket is in another region. Later requests for bucket then
// use that region.
func (c *Client) learnRegion(ctx context.Context, bucket string, err error) bool {
	response := getResponse(err)
	if !hasWrongRegionStatus(response) {
		return false
	}
	region := response.Header.Get(bucketRegionHeader)
	if apiError, ok := errors.AsType[smithy.APIError](err); region == "" && ok && bucket != "" &&
		(response.Request.Method == http.MethodHead || slices.Contains(wrongRegionCodes, apiError.ErrorCode())) {
		region = c.waitForRegion(ctx, strings.Clone(bucket))
	}
	if region == "" || region == getSigningRegion(response.Request) {
		return false
	}
	c.regions.byBucket.Store(strings.Clone(bucket), &region)
	return true
}

func hasWrongRegionStatus(response *http.Response) bool {
	return response != nil && (response.StatusCode == http.StatusMovedPermanently || response.StatusCode == http.StatusBadRequest)
}

// waitForRegion shares one lookUpRegion between concurrent requests. It returns "" if ctx ends first.
func (c *Client) waitForRegion(ctx context.Context, bucket string) string {
	select {
	case result := <-c.regions.lookups.DoChan(bucket, func() (any, error) { return c.lookUpRegion(bucket), nil }):
		return result.Val.(string)
	case <-ctx.Done():
		return ""
	}
}

// lookUpRegion returns the region of bucket, or "" if the store names none. S3 names it in the answer to any HeadBucket.
// Other stores do so only in an error document, which the answer to a HEAD lacks.
func (c *Client) lookUpRegion(bucket string) string {
	ctx, cancel := context.WithTimeout(context.Background(), regionLookupTimeout)
	defer cancel()
	for _, probe := range []struct{ method, query string }{{http.MethodHead, ""}, {http.MethodGet, "list-type=2&max-keys=0"}} {
		request := newRequest(probe.method, object.WriteConditions{})
		request.URL.RawQuery = probe.query
		response, err := c.direct.roundTrip(ctx, object.NewPath(bucket, ""), request)
		if err != nil {
			break
		}
		var document struct{ Region string }
		_ = xml.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&document) // It can be absent.
		_ = response.Body.Close()
		if region := cmp.Or(response.Header.Get(bucketRegionHeader), document.Region); region != "" {
			return region
		}
		if !hasWrongRegionStatus(response) {
			return getSigningRegion(response.Request)
		}
	}
	return ""
}

// getSigningRegion returns the region of the credential scope, which is ID/DATE/REGION/s3/aws4_request.
func getSigningRegion(request *http.Request) string {
	scope, _, _ := strings.Cut(request.Header.Get("Authorization"), "/s3/aws4_request")
	return scope[strings.LastIndexByte(scope, '/')+1:]
}
