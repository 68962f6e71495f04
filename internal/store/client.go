// Package store is the client of the backing S3 store. It adds what the cache needs to the AWS SDK: a request
// scheduler, retries of reads, validated listings, and errors that say whether a mutation may have been applied.
package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/net/http/httpguts"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/usage"
)

const (
	defaultRegion         = "us-east-1"
	idleConnectionTimeout = timeouts.IdleStoreConnection
	defaultReadTimeout    = 2 * time.Second
)

// Config selects the store. Empty strings are filled from the standard AWS configuration chain.
type Config struct {
	// Endpoint is an http or https URL. A custom endpoint is addressed path-style. Region is that of new buckets, and
	// the first one tried for the others.
	Endpoint, Region             string
	AccessKeyID, SecretAccessKey string
	// Profile names a profile of the shared AWS files, whose credentials then precede the environment's.
	Profile string
	// TLS, if it is not nil, replaces the default TLS configuration.
	TLS *tls.Config
	// IsUnlimited disables the scheduler.
	IsUnlimited bool
	// MaxQueueLength bounds the requests that wait in the scheduler. The default is scheduler.DefaultMaxQueueLength.
	MaxQueueLength int
	// IsSingleAttempt disables the retries of reads. Mutations are never retried.
	IsSingleAttempt bool
	// IsStrict asks a ringcache endpoint for strict reads and listings.
	IsStrict bool
	// ReadTimeout is how long the first attempt of a read may make no progress. It doubles with each timeout.
	// The default is 2 s. With IsSingleAttempt, only the context limits a read.
	ReadTimeout time.Duration
	// ReconnectPeriod is how long a read is sent again, outside its other limits, while new connections are
	// refused, or all closed without a response.
	ReconnectPeriod time.Duration
	// Usage, if it is not nil, counts the requests by access key and prefix.
	Usage *usage.Meter

	// credentialsTimeout replaces defaultCredentialsTimeout in tests.
	credentialsTimeout time.Duration
	// silenceTimeout replaces mutationTimeout for server-side operations in tests.
	silenceTimeout time.Duration
}

// Client is an object.Backend over an S3 endpoint. A mutation is sent once: object.ErrInternal means that its outcome
// is unknown, and any other error proves that it was not applied.
type Client struct {
	*clientState
	// A request is under handle or, if that is nil, a foreground request of caller.
	handle *RequestHandle
	caller object.Caller
}

// clientState is what the Clients of all callers and handles share.
type clientState struct {
	config      Config
	sdk         *s3.Client
	direct      directSender
	regions     *regionResolver
	signer      *skewSigner
	credentials *credentialsProvider
	denials     *denialChecker // set by Probe
	transport   *http.Transport
	pool        connectionPool
	scheduler   *scheduler.Scheduler
	retryBudget *retryBudget
	counters    counters
	shortage    shortageCheck
	// unquotesETags is set by Probe, and shared with the control client.
	unquotesETags *atomic.Bool
	// confirmsListings is set by Probe.
	confirmsListings atomic.Bool
	// keyLimits is set by Probe.
	keyLimits atomic.Pointer[keyLimits]
}

// connectionPool is the transport of a Client, or the connectionReserve of a control client.
type connectionPool interface {
	http.RoundTripper
	CloseIdleConnections()
}

// headerValidator rejects what net/http would not send, with an error that no caller retries.
type headerValidator struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (v headerValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	for name, values := range request.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				if request.Body != nil {
					_ = request.Body.Close()
				}
				return nil, object.ErrInvalidArgument.Withf("header %q has a character that HTTP does not allow", name)
			}
		}
	}
	return v.next.RoundTrip(request)
}

var _ object.Backend = (*Client)(nil)

// New returns a client. It sends no request.
func New(ctx context.Context, settings Config) (*Client, error) {
	awsConfig, err := loadAWSConfig(ctx, settings)
	if err != nil {
		return nil, err
	}
	options := s3.NewFromConfig(awsConfig,
		func(o *s3.Options) { o.HTTPSignerV4 = &skewSigner{HTTPSignerV4: o.HTTPSignerV4} }).Options()
	if settings.Endpoint != "" {
		endpoint, err := url.Parse(settings.Endpoint)
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, fmt.Errorf("store endpoint %q is not a URL that starts with http:// or https://", settings.Endpoint)
		}
		options.BaseEndpoint = &settings.Endpoint
	}
	options.EndpointResolverV2 = &regionResolver{EndpointResolverV2: options.EndpointResolverV2}
	options.UsePathStyle = options.BaseEndpoint != nil
	options.Retryer, options.RetryMaxAttempts = aws.NopRetryer{}, 0
	options.DisableClockSkewCorrection = true // skewSigner adds the offset.
	options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	options.ContinueHeaderThresholdBytes = -1
	options.DisableS3ExpressSessionAuth = aws.Bool(true)
	transport := awsConfig.HTTPClient.(*awshttp.BuildableClient).GetTransport()
	if settings.TLS != nil {
		transport.TLSClientConfig = settings.TLS.Clone()
	}
	return newClient(settings, options, configureTransport(transport), transport), nil
}

// configureTransport selects HTTP/1.1, on which net/http resends a mutation only if it has written none of it.
func configureTransport(transport *http.Transport) *http.Transport {
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.ForceAttemptHTTP2, transport.TLSNextProto = false, nil
	if transport.TLSClientConfig != nil {
		transport.TLSClientConfig.NextProtos = nil
	}
	transport.DialContext = newSpreadingDialer().DialContext
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = scheduler.MaxConnections, scheduler.MaxConnections
	transport.MaxConnsPerHost = 0
	transport.IdleConnTimeout = idleConnectionTimeout
	transport.DisableCompression = true
	transport.ReadBufferSize, transport.WriteBufferSize = 8<<10, 8<<10
	return transport
}

func (c *Config) wrapPool(pool connectionPool) http.RoundTripper {
	if c.IsStrict {
		return headerValidator{strictTransport{pool}}
	}
	return headerValidator{pool}
}

func newClient(settings Config, options s3.Options, transport *http.Transport, pool connectionPool) *Client {
	settings.ReadTimeout = cmp.Or(settings.ReadTimeout, defaultReadTimeout)
	validated := settings.wrapPool(pool)
	options.HTTPClient = smithyhttp.ClientDoFunc(validated.RoundTrip) // follows no redirect
	return &Client{clientState: &clientState{
		config: settings, sdk: s3.New(options), direct: directSender{options, validated}, pool: pool,
		regions: options.EndpointResolverV2.(*regionResolver), signer: options.HTTPSignerV4.(*skewSigner), transport: transport,
		credentials: options.Credentials.(*credentialsProvider), retryBudget: newRetryBudget(), unquotesETags: new(atomic.Bool),
		scheduler: scheduler.New(systemHost{}, settings.MaxQueueLength),
	}}
}

// NewControlClient returns a client of the same store with its own connections, no scheduler and no retries.
func (c *Client) NewControlClient() *Client {
	control := newClient(c.getControlConfig(), c.sdk.Options(), c.transport, newConnectionReserve(c.transport))
	control.unquotesETags = c.unquotesETags
	return control
}

func (c *Client) getControlConfig() Config {
	settings := c.config
	settings.IsUnlimited, settings.IsSingleAttempt, settings.ReconnectPeriod = true, true, 0
	return settings
}

// SetMemberCount tells the scheduler how many workers share the store.
func (c *Client) SetMemberCount(count int) {
	c.scheduler.SetMemberCount(count)
	if c.denials != nil {
		c.denials.memberCount.Store(int64(count))
	}
}

// RecordExcess is scheduler.Scheduler.RecordExcess.
func (c *Client) RecordExcess(accessKeyID string, path object.Path) {
	c.scheduler.RecordExcess(accessKeyID, path)
}

// GetEstimate returns the state of the store's capacity for path.
func (c *Client) GetEstimate(path object.Path) scheduler.Estimate {
	return c.scheduler.GetEstimate(path)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.pool.CloseIdleConnections()
}

// bucketPattern excludes ARNs, which the SDK would send to another host, and "..", which a store might resolve.
var bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func validatePrefix(prefix object.Path) error {
	if err := prefix.ValidatePrefix(); err != nil {
		return err
	}
	if !bucketPattern.MatchString(prefix.Bucket()) {
		return object.ErrInvalidBucketName.Withf("bucket name %q is not valid", prefix.Bucket())
	}
	if isDirectoryBucket(prefix.Bucket()) {
		err := object.ErrNotImplemented.Withf("bucket %q is a directory bucket (S3 Express One Zone), which is not supported: "+
			"its listings are unordered, so they cannot prove that a key is absent", prefix.Bucket())
		logUnsupportedBucket(err)
		return err
	}
	return nil
}

// isDirectoryBucket recognizes the suffixes that S3 reserves for directory buckets and for their access points.
func isDirectoryBucket(bucket string) bool {
	return strings.HasSuffix(bucket, "--x-s3") || strings.HasSuffix(bucket, "--xa-s3")
}

func (c *Client) validatePath(path object.Path) error {
	return cmp.Or(validatePrefix(path), path.Validate(), c.rejectAlias(path))
}

// splitPath returns the Bucket and Key fields of an SDK input.
func splitPath(path object.Path) (bucket, key *string) {
	return aws.String(path.Bucket()), aws.String(path.Key())
}

func getOptionalString(value string) *string {
	if value == "" {
		return nil
	}
	return &value
}

func getOptionalTime(unixSeconds int64) *time.Time {
	if unixSeconds == 0 {
		return nil
	}
	return aws.Time(time.Unix(unixSeconds, 0))
}
