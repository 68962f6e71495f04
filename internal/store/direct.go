package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyauth "github.com/aws/smithy-go/auth"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
)

// GETs, LISTs and the requests whose result is only headers use the SDK's endpoint rules, credentials and signer, but not its
// middleware stack, which is rebuilt for every request and costs more than the rest of a write-through.

const (
	emptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	unsignedPayload  = "UNSIGNED-PAYLOAD"
	maxErrorBodySize = 64 << 10
)

// directSender signs and sends requests.
type directSender struct {
	options   s3.Options
	transport http.RoundTripper
}

// newRequest returns a request without a URL, which send resolves.
func newRequest(method string, conditions object.WriteConditions) *http.Request {
	request := &http.Request{Method: method, URL: new(url.URL), Header: http.Header{}}
	if conditions.IfMatch != "" {
		request.Header.Set("If-Match", conditions.IfMatch)
	}
	if conditions.IfNoneMatch != "" {
		request.Header.Set("If-None-Match", conditions.IfNoneMatch)
	}
	return request
}

// bucketEndpoint is the URL of a bucket, and the service name and region to sign for.
type bucketEndpoint struct {
	bucket string
	// learnedRegion is the bucket's value in regionResolver.byBucket when the endpoint was resolved.
	learnedRegion   any
	location        url.URL
	service, region string
}

// getEndpoint caches resolveEndpoint, whose rules cost about as much as signing the request.
func (d *directSender) getEndpoint(ctx context.Context, bucket string) (*bucketEndpoint, error) {
	resolver := d.options.EndpointResolverV2.(*regionResolver)
	learnedRegion, _ := resolver.byBucket.Load(bucket)
	slot := &resolver.endpoints[object.Path(bucket).Hash()%uint64(len(resolver.endpoints))]
	if cached := slot.Load(); cached != nil && cached.bucket == bucket && cached.learnedRegion == learnedRegion {
		return cached, nil
	}
	location, service, region, err := d.resolveEndpoint(ctx, bucket)
	if err != nil {
		return nil, err
	}
	resolved := &bucketEndpoint{strings.Clone(bucket), learnedRegion, location, service, region}
	slot.Store(resolved)
	return resolved, nil
}

func (e *bucketEndpoint) getURL(key string) url.URL {
	location := e.location
	if key != "" || location.Path == "" {
		location.Path = strings.TrimSuffix(location.Path, "/") + "/" + key
	}
	location.RawPath = httpbinding.EscapePath(location.Path, false)
	return location
}

func (d *directSender) resolveEndpoint(ctx context.Context, bucket string) (location url.URL, service, region string, err error) {
	options := &d.options
	endpoint, err := options.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: new(strings.Clone(bucket)), Region: &options.Region, Endpoint: options.BaseEndpoint,
		ForcePathStyle: &options.UsePathStyle,
		UseFIPS:        new(options.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack:   new(options.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),

		DisableS3ExpressSessionAuth: options.DisableS3ExpressSessionAuth,
	})
	if err != nil {
		return location, "", "", err
	}
	schemes, _ := smithyauth.GetAuthOptions(&endpoint.Properties)
	for _, scheme := range schemes {
		if scheme.SchemeID == "sigv4" {
			service, _ = smithyhttp.GetSigV4SigningName(&scheme.SignerProperties)
			region, _ = smithyhttp.GetSigV4SigningRegion(&scheme.SignerProperties)
			return endpoint.URI, service, region, nil
		}
	}
	return location, "", "", fmt.Errorf("the endpoint of bucket %q does not accept SigV4", bucket)
}

// roundTrip sends request for path once, and returns a response of any status.
func (d *directSender) roundTrip(ctx context.Context, path object.Path, request *http.Request) (*http.Response, error) {
	endpoint, err := d.getEndpoint(ctx, path.Bucket())
	if err != nil {
		return nil, err
	}
	credentials, err := d.options.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	payloadHash := emptyPayloadHash
	if request.Body != nil {
		payloadHash = cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), unsignedPayload)
	}
	request = request.WithContext(ctx)
	location := endpoint.getURL(path.Key())
	location.RawQuery, request.URL = request.URL.RawQuery, &location
	request.Header.Set("Accept-Encoding", "identity")
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	if err := d.options.HTTPSignerV4.SignHTTP(ctx, credentials, request, payloadHash, endpoint.service,
		endpoint.region, time.Now()); err != nil {
		return nil, err
	}
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s request: %w", request.Method, err)
	}
	return response, nil
}

// send sends request for path once. Its errors have the SDK's types. The response is released when ctx ends, or before.
func (d *directSender) send(ctx context.Context, path object.Path, request *http.Request) (*http.Response, error) {
	response, err := d.roundTrip(ctx, path, request)
	if err != nil {
		return nil, err
	}
	if request.Body != nil && response.StatusCode >= http.StatusMultipleChoices {
		response.Body = io.NopCloser(&rejectionReader{source: response.Body})
	}
	if err := readResponseError(response); err != nil {
		return nil, err
	}
	return response, nil
}

// open is send for a request whose successful response has a body, which the caller closes.
func (d *directSender) open(ctx context.Context, path object.Path, request *http.Request) (*http.Response, error) {
	response, err := d.roundTrip(ctx, path, request)
	if err != nil {
		return nil, err
	}
	if status := response.StatusCode; status != http.StatusOK && status != http.StatusPartialContent {
		return nil, cmp.Or(readResponseError(response), fmt.Errorf("response has status %d, expected 200 or 206", status))
	}
	return response, nil
}

// rejectionReader reads the error document of a rejected upload, but leaves its last byte unread. net/http then
// closes the connection when the attempt's context ends, instead of reusing it. A store that has not read the upload can
// close the connection without notice, which would leave the next mutation on it with an unknown outcome.
type rejectionReader struct {
	source   io.Reader
	document []byte
}

func (r *rejectionReader) Read(buffer []byte) (int, error) {
	if bytes.HasSuffix(r.document, []byte("</Error")) {
		return copy(buffer, ">"), io.EOF
	}
	count, err := r.source.Read(buffer[:min(len(buffer), 1)])
	r.document = append(r.document, buffer[:count]...)
	return count, err
}

// readResponseError reads and closes the response's body, and returns the error that the response reports, if any.
func readResponseError(response *http.Response) error {
	defer response.Body.Close()
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	if isSuccess && response.Body == http.NoBody {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
	if isSuccess {
		// A store can send status 200 and then an error document. A cut body can be the start of one.
		if err == nil && len(body) < maxErrorBodySize && !bytes.Contains(body, []byte("<Err")) {
			return nil
		}
		response.StatusCode = http.StatusInternalServerError
	}
	return &smithyhttp.ResponseError{
		Response: &smithyhttp.Response{Response: response}, Err: parseErrorBody(response, body, err),
	}
}

// parseErrorBody returns a smithy.APIError, unless the body is cut, as err then says, or malformed, and so proves nothing.
func parseErrorBody(response *http.Response, body []byte, err error) error {
	var document struct{ Code, Message string }
	if err == nil && len(body) > 0 {
		err = xml.Unmarshal(body, &document)
	}
	if err != nil && err != io.EOF { //nolint:errorlint // only a bare io.EOF is a body without an element
		return fmt.Errorf("read the error body: %w", err)
	}
	statusText := http.StatusText(response.StatusCode)
	return &smithy.GenericAPIError{
		Code: cmp.Or(document.Code, strings.ReplaceAll(statusText, " ", "")), Message: cmp.Or(document.Message, statusText),
	}
}
