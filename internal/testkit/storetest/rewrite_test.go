//go:build minio || moto

package storetest_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// getAppendFunctions returns the ways to extend the object "a" at a key to "ab": the store's own, which is a PUT, and the
// write that the mount and Python send for an append.
func getAppendFunctions(t *testing.T, cluster *localcluster.Cluster, bucket string) map[string]func(key string) error {
	sdk, cache := newSDKClient(cluster, cluster.StoreEndpoint), clustertest.Dial(t, cluster)
	return map[string]func(key string) error{
		"store": func(key string) error {
			_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("ab")})
			return err
		},
		"cache": func(key string) error {
			path := object.NewPath(bucket, key)
			info, err := cache.Strict().Head(t.Context(), path)
			if err == nil {
				options := client.PutOptions{KeepsMetadata: true, Conditions: client.WriteConditions{IfMatch: info.ETag.Quoted()}}
				_, err = cache.Put(t.Context(), path, []byte("ab"), options)
			}
			return err
		},
	}
}
