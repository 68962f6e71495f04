package store

import "github.com/aws/aws-sdk-go-v2/aws"

// GetEndpoint returns the URL from Config or the AWS configuration, or "" for Amazon S3.
func (c *Client) GetEndpoint() string { return aws.ToString(c.sdk.Options().BaseEndpoint) }
