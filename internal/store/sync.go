package store

import (
	"context"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
)

// CacheSyncer is the object.Syncer of a Client whose endpoint is the cache, which adds POST ?sync to S3.
type CacheSyncer struct{ Client *Client }

// withSyncRequest makes the SDK address and sign a HEAD as POST with the given query.
func withSyncRequest(query url.Values) func(*s3.Options) {
	return withRequestChange("SetSyncQuery", func(request *smithyhttp.Request) {
		request.Method, request.URL.RawQuery = http.MethodPost, query.Encode()
	})
}

// Sync implements object.Syncer.
func (s CacheSyncer) Sync(ctx context.Context, path object.Path) error {
	input := new(s3.HeadObjectInput)
	input.Bucket, input.Key = splitPath(path)
	return s.Client.sendMutation(ctx, operationHead, path, maxServerSideDuration, func(current *attempt) error {
		_, err := s.Client.sdk.HeadObject(current.ctx, input, withSyncRequest(url.Values{"sync": {""}}))
		return err
	})
}

// SyncPrefix implements object.Syncer.
func (s CacheSyncer) SyncPrefix(ctx context.Context, prefix object.Path) error {
	input := &s3.HeadBucketInput{Bucket: aws.String(prefix.Bucket())}
	return s.Client.sendMutation(ctx, operationHeadBucket, prefix, maxServerSideDuration, func(current *attempt) error {
		_, err := s.Client.sdk.HeadBucket(current.ctx, input,
			withSyncRequest(url.Values{"sync": {""}, "prefix": {prefix.Key()}}))
		return err
	})
}
