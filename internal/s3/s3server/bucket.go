package s3server

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

const maxBucketsPerPage = 10000

func (c *call) listBuckets(object.Path) error {
	maxBuckets, err := c.request.ParseInteger("max-buckets", maxBucketsPerPage, 1, maxBucketsPerPage)
	if err != nil {
		return err
	}
	buckets, err := c.backend.ListBuckets(c.ctx)
	if err != nil {
		return err
	}
	prefix, token := c.request.Query.Get("prefix"), c.request.Query.Get("continuation-token")
	buckets = slices.DeleteFunc(buckets, func(bucket object.Bucket) bool {
		return !c.identity.Key.AllowsBucket(bucket.Name) || !strings.HasPrefix(bucket.Name, prefix) || bucket.Name <= token
	})
	if region := c.request.Query.Get("bucket-region"); region != "" && region != c.server.config.Region {
		buckets = nil // The endpoint presents every bucket in its own region.
	}
	slices.SortFunc(buckets, func(a, b object.Bucket) int { return cmp.Compare(a.Name, b.Name) })
	document := c.startDocument(http.StatusOK, "ListAllMyBucketsResult")
	document.Bytes = append(document.Bytes, ownerElement...)
	if len(buckets) > maxBuckets {
		buckets = buckets[:maxBuckets]
		document.AddText("ContinuationToken", buckets[maxBuckets-1].Name)
	}
	document.Open("Buckets")
	for _, bucket := range buckets {
		document.Open("Bucket")
		document.AddText("Name", bucket.Name)
		document.AddTime("CreationDate", bucket.CreatedAt.Unix())
		document.Close("Bucket")
		if !c.flushDocument() {
			return nil
		}
	}
	document.Close("Buckets")
	c.endDocument("ListAllMyBucketsResult")
	return nil
}

func (c *call) headBucket(root object.Path) error {
	if err := c.backend.HeadBucket(c.ctx, root.Bucket()); err != nil {
		return err
	}
	c.startResponse(http.StatusOK)
	c.exchange.AddHeader("x-amz-bucket-region", c.server.config.Region)
	c.exchange.EndHeader(0)
	return nil
}

// createBucket uses the backend's region. S3 requires a request to repeat the region of its endpoint as the location
// constraint, so a constraint is a choice only if it differs from the region of the signature.
func (c *call) createBucket(root object.Path) error {
	err := c.withDocument(func(body *s3api.Body) error {
		if body.Size == 0 {
			return nil
		}
		region, err := s3api.ParseLocationConstraint(body)
		if err == nil && region != "" && region != c.identity.GetRegion() {
			return object.ErrNotImplemented.Withf("LocationConstraint is %q, but a bucket can be created only in the store's region", region)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.sendOutcome(http.StatusOK, c.backend.CreateBucket(c.ctx, root.Bucket()))
}

func (c *call) deleteBucket(root object.Path) error {
	return c.sendOutcome(http.StatusNoContent, c.backend.DeleteBucket(c.ctx, root.Bucket()))
}

func (c *call) getBucketLocation(root object.Path) error {
	if err := c.backend.HeadBucket(c.ctx, root.Bucket()); err != nil {
		return err
	}
	document := c.startDocument(http.StatusOK, "LocationConstraint")
	if region := c.server.config.Region; region != defaultRegion {
		document.AppendText(region)
	}
	c.endDocument("LocationConstraint")
	return nil
}
