package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/smithy-go"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// credentialsExpiryWindow renews temporary credentials early. For a web identity or an assumed role, the SDK would
	// sign with them up to the instant at which the store starts to reject them.
	credentialsExpiryWindow = time.Minute
	// defaultCredentialsTimeout bounds one request for credentials. The SDK sends it without the caller's deadline and
	// makes all later callers wait for it, so one that got no response would block every store request for good.
	defaultCredentialsTimeout = 10 * time.Second
)

// loadAWSConfig resolves the standard configuration chain. The HTTPClient of the result is an *awshttp.BuildableClient
// with the certificates of AWS_CA_BUNDLE.
func loadAWSConfig(ctx context.Context, settings Config) (aws.Config, error) {
	httpClient := awshttp.NewBuildableClient().WithTimeout(cmp.Or(settings.credentialsTimeout, defaultCredentialsTimeout))
	loadOptions := []func(*config.LoadOptions) error{
		config.WithHTTPClient(httpClient), config.WithSharedConfigProfile(settings.Profile),
		config.WithRegion(settings.Region), config.WithDefaultRegion(defaultRegion), // STS needs a region too
		config.WithEndpointCredentialOptions(func(options *endpointcreds.Options) { options.HTTPClient = httpClient }),
		config.WithCredentialsCacheOptions(func(options *aws.CredentialsCacheOptions) {
			options.ExpiryWindow = max(options.ExpiryWindow, credentialsExpiryWindow)
		}),
	}
	if settings.AccessKeyID != "" {
		provider := credentials.NewStaticCredentialsProvider(settings.AccessKeyID, settings.SecretAccessKey, "")
		loadOptions = append(loadOptions, config.WithCredentialsProvider(provider))
	}
	source, err := newReloadingConfig(ctx, func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, loadOptions...)
	})
	awsConfig := *source.current.Load()
	if err != nil {
		return awsConfig, fmt.Errorf("load the AWS configuration: %w", err)
	}
	awsConfig.Credentials = &credentialsProvider{source: source}
	return awsConfig, nil
}

// credentialsProvider reports a failure as object.ErrUnavailable. The SDK's error holds the response of STS or of the
// container's endpoint, which convertError would take for the store's.
type credentialsProvider struct {
	source aws.CredentialsProvider
	// nextDiscardAt is a clock.Time.
	nextDiscardAt atomic.Int64
	latest        atomic.Pointer[datedCredentials]
}

// datedCredentials has the time at which it has replaced other credentials, or 0.
type datedCredentials struct {
	secret, token string
	changedAt     clock.Time
}

func (p *credentialsProvider) recordCredentials(retrieved *aws.Credentials) {
	latest := p.latest.Load()
	if latest != nil && latest.secret == retrieved.SecretAccessKey && latest.token == retrieved.SessionToken {
		return
	}
	dated := &datedCredentials{secret: retrieved.SecretAccessKey, token: retrieved.SessionToken}
	if latest != nil {
		dated.changedAt = clock.Now()
	}
	p.latest.Store(dated)
}

func (p *credentialsProvider) hasChangedSince(start clock.Time) bool {
	latest := p.latest.Load()
	return latest != nil && latest.changedAt >= start
}

func isExpiredTokenCode(code string) bool {
	return code == "ExpiredToken" || code == "TokenRefreshRequired"
}

// discardIfExpired drops the cached credentials if err says that they have expired, once a second at most. The cache
// expires them by the local clock, which can be behind the store's. The response to a HEAD has no error code, and its
// status 400 has many causes, so it suffices only if isControlRequest is true. checkDenial sends one after such a response.
func (p *credentialsProvider) discardIfExpired(err error, isControlRequest bool) {
	apiError, ok := errors.AsType[smithy.APIError](err)
	cache, isCached := p.source.(interface{ Invalidate() })
	if !ok || !isCached || (!isExpiredTokenCode(apiError.ErrorCode()) && (!isControlRequest || apiError.ErrorCode() != "BadRequest")) {
		return
	}
	if dueAt, now := p.nextDiscardAt.Load(), clock.Now(); int64(now) >= dueAt &&
		p.nextDiscardAt.CompareAndSwap(dueAt, int64(now.Add(time.Second))) {
		cache.Invalidate()
	}
}

// Retrieve implements aws.CredentialsProvider.
func (p *credentialsProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	retrieved, err := p.source.Retrieve(ctx)
	if err == nil {
		p.recordCredentials(&retrieved)
	} else if ctx.Err() == nil { // a read retries its own timeout
		err = object.ErrUnavailable.Withf("get the credentials for the store: %v", err)
	}
	return retrieved, err
}
