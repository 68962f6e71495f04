package store

import (
	"context"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
)

// VisitDeletedVersions calls visit with the path of each noncurrent version and each delete marker under prefix. It can repeat one.
func (c *Client) VisitDeletedVersions(ctx context.Context, prefix object.Path, visit func(object.Path)) error {
	if err := validatePrefix(prefix); err != nil {
		return err
	}
	input := &s3.ListObjectVersionsInput{Bucket: aws.String(prefix.Bucket()), Prefix: aws.String(prefix.Key()), EncodingType: types.EncodingTypeUrl}
	err := readAllPages(ctx, c, operationListVersions, prefix, s3.NewListObjectVersionsPaginator(decodingVersionLister{c.sdk}, input), func(page *s3.ListObjectVersionsOutput) {
		for _, row := range page.Versions {
			if !aws.ToBool(row.IsLatest) {
				visit(object.NewPath(prefix.Bucket(), aws.ToString(row.Key)))
			}
		}
		for _, row := range page.DeleteMarkers {
			visit(object.NewPath(prefix.Bucket(), aws.ToString(row.Key)))
		}
	})
	return explainDenial(err, "s3:ListBucketVersions", prefix)
}

// decodingVersionLister decodes URL-encoded keys before the paginator sends NextKeyMarker back.
type decodingVersionLister struct{ sdk *s3.Client }

func (l decodingVersionLister) ListObjectVersions(
	ctx context.Context, input *s3.ListObjectVersionsInput, options ...func(*s3.Options),
) (*s3.ListObjectVersionsOutput, error) {
	page, err := l.sdk.ListObjectVersions(ctx, input, options...)
	if err != nil || page.EncodingType != types.EncodingTypeUrl {
		return page, err
	}
	keys := []*string{page.NextKeyMarker}
	for _, row := range page.Versions {
		keys = append(keys, row.Key)
	}
	for _, row := range page.DeleteMarkers {
		keys = append(keys, row.Key)
	}
	return page, unescapeKeys(keys)
}

// unescapeKeys decodes in place the keys that are not nil.
func unescapeKeys(keys []*string) (err error) {
	for _, key := range keys {
		if key != nil && err == nil {
			*key, err = url.QueryUnescape(*key)
		}
	}
	return err
}
