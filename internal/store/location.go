package store

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// GetEndpoint returns the URL from Config or the AWS configuration, or "" for Amazon S3.
func (c *Client) GetEndpoint() string { return aws.ToString(c.sdk.Options().BaseEndpoint) }

// GetCredentials returns the credentials with which the next request is signed.
func (c *Client) GetCredentials(ctx context.Context) (aws.Credentials, error) {
	return c.credentials.Retrieve(ctx)
}
