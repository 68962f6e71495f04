package clients

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// testMinioClient covers signed chunks, signed trailers and virtual-hosted URLs.
func testMinioClient(t *testing.T, cluster *localcluster.Cluster, endpoint, authorityPath string) {
	ctx, bucket, location := t.Context(), cluster.Bucket, must.Get(url.Parse(endpoint))
	transport := &http.Transport{
		TLSClientConfig: must.Get(config.LoadClientTLS(authorityPath)),
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, location.Host)
		},
	}
	defer transport.CloseIdleConnections()
	content := make([]byte, 11<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	for _, lookup := range []minio.BucketLookupType{minio.BucketLookupPath, minio.BucketLookupDNS} {
		client := must.Get(minio.New(virtualHostDomain, &minio.Options{
			Creds: credentials.NewStaticV4(cluster.AccessKeyID, cluster.Secret, ""), Secure: location.Scheme == "https",
			Transport: transport, BucketLookup: lookup, TrailingHeaders: lookup == minio.BucketLookupDNS,
		}))
		keys, sizes := []string{"minio/a b+c%2F=é", "minio/empty", "minio/multipart"}, []int{100_000, 0, len(content)}
		for i, key := range keys {
			expected := content[:sizes[i]]
			options := minio.PutObjectOptions{PartSize: 5 << 20, UserMetadata: map[string]string{"Origin": "test"}}
			if _, err := client.PutObject(ctx, bucket, key, bytes.NewReader(expected), int64(len(expected)), options); err != nil {
				t.Fatalf("PutObject(%q): %v", key, err)
			}
			response := must.Get((&http.Client{Transport: transport}).Get(must.Get(client.PresignedGetObject(ctx, bucket, key, time.Minute, nil)).String()))
			actual := must.Get(io.ReadAll(response.Body))
			response.Body.Close()
			if !bytes.Equal(actual, expected) || response.Header.Get("X-Amz-Meta-Origin") != "test" {
				t.Fatalf("presigned GET of %q returned %s, %d bytes and %v", key, response.Status, len(actual), response.Header)
			}
		}
		file, section := must.Get(client.GetObject(ctx, bucket, "minio/multipart", minio.GetObjectOptions{})), make([]byte, 1000)
		if _, err := file.ReadAt(section, 5<<20-500); err != nil || !bytes.Equal(section, content[5<<20-500:][:1000]) {
			t.Fatalf("ReadAt returned other bytes or %v", err)
		}
		file.Close()
		if _, err := client.CopyObject(ctx, minio.CopyDestOptions{Bucket: bucket, Object: "minio/second"}, minio.CopySrcOptions{Bucket: bucket, Object: keys[0]}); err != nil {
			t.Fatalf("CopyObject: %v", err)
		}
		listKeys := func() (keys []string) {
			for entry := range client.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{Prefix: "minio/", MaxKeys: 3}) {
				keys = append(keys, must.Get(entry.Key, entry.Err))
			}
			return keys
		}
		if actual, expected := listKeys(), append(keys, "minio/second"); !slices.Equal(actual, expected) {
			t.Fatalf("listed %q, expected %q", actual, expected)
		}
		for failure := range client.RemoveObjects(ctx, bucket, client.ListObjects(ctx, bucket, minio.ListObjectsOptions{Prefix: "minio/"}), minio.RemoveObjectsOptions{}) {
			t.Errorf("RemoveObjects: %+v", failure)
		}
		if remaining := listKeys(); len(remaining) > 0 {
			t.Fatalf("%q remain after RemoveObjects", remaining)
		}
	}
}
