package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"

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
	awsConfig, err := config.LoadDefaultConfig(ctx, loadOptions...)
	if err != nil {
		return awsConfig, fmt.Errorf("load the AWS configuration: %w", err)
	}
	awsConfig.Credentials = credentialsProvider{awsConfig.Credentials}
	return awsConfig, nil
}

// credentialsProvider reports a failure as object.ErrUnavailable. The SDK's error holds the response of STS or of the
// container's endpoint, which convertError would take for the store's.
type credentialsProvider struct{ source aws.CredentialsProvider }

// Retrieve implements aws.CredentialsProvider.
func (p credentialsProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	retrieved, err := p.source.Retrieve(ctx)
	if err != nil && ctx.Err() == nil { // a read retries its own timeout
		err = object.ErrUnavailable.Withf("get the credentials for the store: %v", err)
	}
	return retrieved, err
}
