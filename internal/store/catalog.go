package store

import (
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
)

// paginator is one of the SDK's paginators. A failed NextPage can be repeated.
type paginator[Page any] interface {
	HasMorePages() bool
	NextPage(context.Context, ...func(*s3.Options)) (Page, error)
}

func readAllPages[Page any](
	ctx context.Context, c *Client, op operation, path object.Path, pages paginator[Page], collect func(Page),
	options ...func(*s3.Options),
) error {
	for pages.HasMorePages() {
		_, err := c.sendRead(ctx, op, path, func(current *attempt) error {
			page, err := pages.NextPage(current.ctx, options...)
			if err == nil {
				collect(page)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ListBuckets implements object.Catalog.
func (c *Client) ListBuckets(ctx context.Context) (buckets []object.Bucket, err error) {
	// S3 rejects a request without a page size from an account whose quota exceeds 10,000 buckets.
	pages := s3.NewListBucketsPaginator(c.sdk, nil, func(options *s3.ListBucketsPaginatorOptions) {
		options.Limit, options.StopOnDuplicateToken = object.StorePageSize, true
	})
	err = readAllPages(ctx, c, operationListBuckets, "/", pages, func(page *s3.ListBucketsOutput) {
		for _, bucket := range page.Buckets {
			buckets = append(buckets, object.Bucket{
				Name: aws.ToString(bucket.Name), CreatedAt: aws.ToTime(bucket.CreationDate),
			})
		}
	})
	return buckets, err
}

// HeadBucket implements object.Catalog.
func (c *Client) HeadBucket(ctx context.Context, bucket string) error {
	root := object.NewPath(bucket, "")
	if err := validatePrefix(root); err != nil {
		return err
	}
	_, err := c.sendRead(ctx, operationHeadBucket, root, func(current *attempt) error {
		_, err := c.sdk.HeadBucket(current.ctx, &s3.HeadBucketInput{Bucket: &bucket})
		return err
	})
	if errors.Is(err, object.ErrNotFound) {
		return object.ErrNoSuchBucket
	}
	return err
}

// errVersioningNotConfigured is the answer of a versitygw without versioning.
var errVersioningNotConfigured = &object.Error{Code: "VersioningNotConfigured"}

// GetVersioning implements object.Catalog.
func (c *Client) GetVersioning(ctx context.Context, bucket string) (versioning object.Versioning, err error) {
	root := object.NewPath(bucket, "")
	if err := validatePrefix(root); err != nil {
		return versioning, err
	}
	_, err = c.sendRead(ctx, operationGetVersioning, root, func(current *attempt) error {
		output, err := c.sdk.GetBucketVersioning(current.ctx, &s3.GetBucketVersioningInput{Bucket: &bucket})
		if err == nil {
			versioning = object.Versioning{Status: string(output.Status), MFADelete: string(output.MFADelete)}
		}
		return err
	})
	if errors.Is(err, object.ErrNotImplemented) || errors.Is(err, errVersioningNotConfigured) {
		err = c.HeadBucket(ctx, bucket)
	}
	return versioning, explainDenial(err, "s3:GetBucketVersioning", root)
}

// CreateBucket implements object.Catalog.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	c.regions.byBucket.Delete(bucket) // an earlier bucket of this name may have been elsewhere
	input := &s3.CreateBucketInput{Bucket: &bucket}
	if region := c.sdk.Options().Region; region != defaultRegion {
		input.CreateBucketConfiguration = &types.CreateBucketConfiguration{
			LocationConstraint: types.BucketLocationConstraint(region),
		}
	}
	return c.sendMutation(ctx, operationCreateBucket, object.NewPath(bucket,
		""), mutationTimeout, func(current *attempt) error {
		_, err := c.sdk.CreateBucket(current.ctx, input)
		return err
	})
}

// DeleteBucket implements object.Catalog.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	return c.sendMutation(ctx, operationDeleteBucket, object.NewPath(bucket,
		""), mutationTimeout, func(current *attempt) error {
		_, err := c.sdk.DeleteBucket(current.ctx, &s3.DeleteBucketInput{Bucket: &bucket})
		return err
	})
}

// ListUploads implements object.Catalog.
func (c *Client) ListUploads(ctx context.Context, prefix object.Path) (uploads []object.PendingUpload, err error) {
	if err := validatePrefix(prefix); err != nil {
		return nil, err
	}
	input := &s3.ListMultipartUploadsInput{
		Bucket: aws.String(prefix.Bucket()), Prefix: getOptionalString(prefix.Key()), EncodingType: types.EncodingTypeUrl,
	}
	pages := s3.NewListMultipartUploadsPaginator(decodingUploadLister{c.sdk}, input)
	err = readAllPages(ctx, c, operationListUploads, prefix, pages, func(page *s3.ListMultipartUploadsOutput) {
		for _, row := range page.Uploads {
			upload := object.Upload{
				Path: object.NewPath(prefix.Bucket(), aws.ToString(row.Key)), ID: aws.ToString(row.UploadId),
			}
			uploads = append(uploads, object.PendingUpload{Upload: upload, InitiatedAt: aws.ToTime(row.Initiated)})
		}
	})
	return uploads, err
}

// decodingUploadLister decodes URL-encoded keys before the paginator sends NextKeyMarker back.
type decodingUploadLister struct{ sdk *s3.Client }

func (l decodingUploadLister) ListMultipartUploads(
	ctx context.Context, input *s3.ListMultipartUploadsInput, options ...func(*s3.Options),
) (*s3.ListMultipartUploadsOutput, error) {
	page, err := l.sdk.ListMultipartUploads(ctx, input, options...)
	if err != nil || page.EncodingType != types.EncodingTypeUrl {
		return page, err
	}
	keys := []*string{page.NextKeyMarker}
	for _, row := range page.Uploads {
		keys = append(keys, row.Key)
	}
	return page, unescapeKeys(keys)
}

// ListParts implements object.Catalog. Like CreateUpload, it reports the upload's checksum algorithm to a WriteReport of ctx.
func (c *Client) ListParts(ctx context.Context, upload object.Upload) (parts []object.Part, err error) {
	if err := c.validateUpload(upload); err != nil {
		return nil, err
	}
	input := &s3.ListPartsInput{UploadId: &upload.ID}
	input.Bucket, input.Key = splitPath(upload.Path)
	err = readAllPages(ctx, c, operationListParts, upload.Path, s3.NewListPartsPaginator(c.sdk,
		input), func(page *s3.ListPartsOutput) {
		algorithm := object.ParseChecksumAlgorithm(string(page.ChecksumAlgorithm))
		object.ReportChecksum(ctx, object.ETag{}, object.Checksum{Algorithm: algorithm})
		for _, row := range page.Parts {
			version := object.Fingerprint{
				ETag: object.ParseETag(aws.ToString(row.ETag)), Size: aws.ToInt64(row.Size),
				LastModified: aws.ToTime(row.LastModified).Unix(),
			}
			part := object.Part{Number: int(aws.ToInt32(row.PartNumber)), Fingerprint: version}
			// In an upload without an algorithm, a part's checksum can be the worker's own.
			if algorithm.IsValid() {
				part.Checksum = findChecksum(&row, "")
			}
			parts = append(parts, part)
		}
	}, withoutEchoedKey)
	return parts, err
}
