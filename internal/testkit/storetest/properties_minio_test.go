//go:build minio

package storetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// createLockedBucket creates a bucket with Object Lock, whose default retention is GOVERNANCE for two days.
func createLockedBucket(t *testing.T, sdk *s3.Client, bucket string) {
	_, err := sdk.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket, ObjectLockEnabledForBucket: new(true)})
	clustertest.RequireNoError(t, err)
	_, err = sdk.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: &bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{
			ObjectLockEnabled: types.ObjectLockEnabledEnabled,
			Rule: &types.ObjectLockRule{
				DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeGovernance, Days: new(int32(2))},
			},
		},
	})
	clustertest.RequireNoError(t, err)
}

func checkMoveKeepsLock(t *testing.T, cluster *localcluster.Cluster, storeEndpoint string) {
	const bucket = "locked"
	sdk := newSDKClient(cluster, storeEndpoint)
	createLockedBucket(t, sdk, bucket)
	mover := transfer.Mover{Client: clustertest.Dial(t, cluster), AllowUnconditionalDelete: true}
	newRetention := func(mode types.ObjectLockMode, days int) s3.PutObjectInput {
		return s3.PutObjectInput{ObjectLockMode: mode, ObjectLockRetainUntilDate: new(time.Now().AddDate(0, 0, days))}
	}
	for key, test := range map[string]struct {
		input             s3.PutObjectInput
		destinationBucket string
		expected          error
	}{
		"default":         {s3.PutObjectInput{}, bucket, nil},
		"shorter":         {newRetention(types.ObjectLockModeGovernance, 1), bucket, nil},
		"longer":          {newRetention(types.ObjectLockModeGovernance, 3), bucket, object.ErrAccessDenied},
		"stricter":        {newRetention(types.ObjectLockModeCompliance, 1), bucket, object.ErrAccessDenied},
		"legal-hold":      {s3.PutObjectInput{ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn}, bucket, object.ErrAccessDenied},
		"unlocked-bucket": {s3.PutObjectInput{}, cluster.Bucket, object.ErrAccessDenied},
	} {
		t.Run(key, func(t *testing.T) {
			test.input.Bucket, test.input.Key, test.input.Body = new(bucket), &key, strings.NewReader("content")
			_, err := sdk.PutObject(t.Context(), &test.input)
			clustertest.RequireNoError(t, err)
			_, source := dialSessions(t, cluster)
			destination := source
			source.Bucket, destination.Bucket = bucket, test.destinationBucket
			_, err = mover.Move(t.Context(), []transfer.Pair{{Source: source.Path(key), Destination: destination.Path(key + "-moved")}})
			source.ExpectError("Move", err, test.expected)
			if test.expected != nil {
				source.ExpectContent(key, "content")
				destination.ExpectAbsent(key + "-moved")
				return
			}
			moved, err := sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new(key + "-moved")})
			if err != nil || moved.ObjectLockMode != types.ObjectLockModeGovernance {
				t.Errorf("HEAD of the destination returned %+v, %v, expected the mode GOVERNANCE", moved, err)
			}
		})
	}
}

// checkAppendLeavesLockAsTheStore expects the previous version to keep its lock, and the new one to get the bucket's default.
func checkAppendLeavesLockAsTheStore(t *testing.T, cluster *localcluster.Cluster) {
	bucket, sdk := new("locked-appends"), newSDKClient(cluster, cluster.StoreEndpoint)
	createLockedBucket(t, sdk, *bucket)
	for key, appendByte := range getAppendFunctions(t, cluster, *bucket) {
		previous, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: bucket, Key: &key, Body: strings.NewReader("a"), ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn,
			ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().AddDate(0, 0, 3)),
		})
		clustertest.RequireNoError(t, err)
		clustertest.RequireNoError(t, appendByte(key))
		for versionID, expected := range map[*string]string{previous.VersionId: "1 COMPLIANCE ON", nil: "2 GOVERNANCE "} {
			head, err := sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: &key, VersionId: versionID})
			clustertest.RequireNoError(t, err)
			if actual := fmt.Sprintf("%d %s %s", *head.ContentLength, head.ObjectLockMode, head.ObjectLockLegalHoldStatus); actual != expected {
				t.Errorf("%s: a version has the size, mode and hold %q, expected %q", key, actual, expected)
			}
		}
	}
}
