package store

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// No write sends Object Lock headers: a retention cannot always be withdrawn, and would replace a longer default of the
// bucket. So a copy that must keep a lock is refused, unless the destination's default retention is at least as strict.

// maxRetentionYear is an upper bound, because stores differ in how they count leap days.
const maxRetentionYear = 366 * 24 * time.Hour

var errNoLockConfiguration = &object.Error{Code: "ObjectLockConfigurationNotFoundError"}

// lockSettings have the header that shows each setting, and the request that reads it, which is named like its permission.
var lockSettings = [...]struct {
	header, query string
	operation     operation
}{
	{"X-Amz-Object-Lock-Mode", "retention=", operationGetRetention},
	{"X-Amz-Object-Lock-Legal-Hold", "legal-hold=", operationGetLegalHold},
}

// checkLockIsKept fails if a copy in bucket would lack the Object Lock settings that header, a HEAD response for source, has.
func (c *Client) checkLockIsKept(ctx context.Context, source object.Path, header http.Header, bucket string) error {
	refusal := object.ErrAccessDenied.Withf("s3://%s has an Object Lock hold or retention, which its copy in bucket %q would lose; "+
		"copy it and delete it instead of moving it, and lock the copy at the store", source, bucket)
	if header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON" || header.Get("X-Amz-Object-Lock-Event-Hold") == "ON" {
		return refusal
	}
	if err := c.checkLockIsReadable(ctx, source, header); err != nil {
		return err
	}
	mode := types.ObjectLockRetentionMode(header.Get("X-Amz-Object-Lock-Mode"))
	if mode == "" {
		return nil
	}
	retainUntil, err := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	if err != nil {
		return refusal
	}
	remaining := retainUntil.Sub(time.Unix(parseDate(header)+1, 0)) // Date is rounded down.
	if remaining <= 0 {
		return nil
	}
	retention, err := c.getDefaultRetention(ctx, bucket)
	if err != nil {
		return err
	}
	period := time.Duration(aws.ToInt32(retention.Days))*24*time.Hour + time.Duration(aws.ToInt32(retention.Years))*maxRetentionYear
	isModeKept := retention.Mode == mode || retention.Mode == types.ObjectLockRetentionModeCompliance
	if !isModeKept || period < remaining {
		return refusal
	}
	return nil
}

// checkLockIsReadable fails if header, a HEAD response for source, can have omitted a lock: a store returns each setting only
// to credentials that may read it. Object Lock requires versioning, so an object without a version ID has none.
func (c *Client) checkLockIsReadable(ctx context.Context, source object.Path, header http.Header) error {
	if header.Get("X-Amz-Version-Id") == "" {
		return nil
	}
	var group errgroup.Group
	for _, setting := range lockSettings {
		if header.Get(setting.header) != "" {
			continue
		}
		group.Go(func() error {
			_, err := c.sendRead(ctx, setting.operation, source, func(current *attempt) error {
				return c.readSubresource(current, source, setting.query, new(struct{}))
			})
			if isTransient(err) || errors.Is(err, object.ErrAccessDenied) {
				return explainDenial(err, "s3:"+operationNames[setting.operation], source)
			}
			return nil // Other errors mean that the store, the bucket or the object has no such setting.
		})
	}
	return group.Wait()
}

// getDefaultRetention returns the zero value for a bucket that has none.
func (c *Client) getDefaultRetention(ctx context.Context, bucket string) (retention types.DefaultRetention, err error) {
	root := object.NewPath(bucket, "")
	_, err = c.sendRead(ctx, operationGetLockConfiguration, root, func(current *attempt) error {
		output, err := c.sdk.GetObjectLockConfiguration(current.ctx, &s3.GetObjectLockConfigurationInput{Bucket: &bucket})
		if err != nil {
			return err
		}
		if lock := output.ObjectLockConfiguration; lock != nil && lock.Rule != nil && lock.Rule.DefaultRetention != nil {
			retention = *lock.Rule.DefaultRetention
		}
		return nil
	})
	if errors.Is(err, errNoLockConfiguration) {
		return retention, nil
	}
	return retention, explainDenial(err, "s3:GetBucketObjectLockConfiguration", root)
}
