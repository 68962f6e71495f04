package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"regexp"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

func checkBucket(tx *bolt.Tx, bucket string) error {
	if tx.Bucket(bucketTable).Get([]byte(bucket)) == nil {
		return object.ErrNoSuchBucket.Withf("bucket %q does not exist", bucket)
	}
	return nil
}

// ListBuckets implements object.Catalog.
func (s *Storage) ListBuckets(context.Context) (buckets []object.Bucket, err error) {
	err = s.database.View(func(tx *bolt.Tx) error {
		for name, createdAt := range scanPrefix(tx, bucketTable, "") {
			buckets = append(buckets, object.Bucket{
				Name: string(name), CreatedAt: time.Unix(int64(binary.BigEndian.Uint64(createdAt)), 0),
			})
		}
		return nil
	})
	return buckets, err
}

// HeadBucket implements object.Catalog.
func (s *Storage) HeadBucket(_ context.Context, bucket string) error {
	return s.database.View(func(tx *bolt.Tx) error { return checkBucket(tx, bucket) })
}

// GetVersioning implements object.Catalog. The storage keeps one version of each object.
func (s *Storage) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	return object.Versioning{}, s.HeadBucket(ctx, bucket)
}

// CreateBucket implements object.Catalog. As in every S3 region but us-east-1, an existing bucket is an error.
func (s *Storage) CreateBucket(_ context.Context, bucket string) error {
	if !bucketNamePattern.MatchString(bucket) {
		return object.ErrInvalidBucketName.Withf("bucket name is %q, expected 3 to 63 lowercase letters, digits, dots and hyphens", bucket)
	}
	return s.mutate(func(tx *transaction) error {
		if checkBucket(tx.Tx, bucket) == nil {
			return ErrBucketExists.Withf("bucket %q already exists", bucket)
		}
		tx.put(bucketTable, []byte(bucket), binary.BigEndian.AppendUint64(nil, uint64(time.Now().Unix())))
		return nil
	})
}

// EnsureBucket creates bucket unless it exists.
func (s *Storage) EnsureBucket(bucket string) error {
	if err := s.CreateBucket(context.Background(), bucket); !errors.Is(err, ErrBucketExists) {
		return err
	}
	return nil
}

// DeleteBucket implements object.Catalog. It aborts the bucket's multipart uploads.
func (s *Storage) DeleteBucket(_ context.Context, bucket string) error {
	root := object.NewPath(bucket, "")
	return s.mutate(func(tx *transaction) error {
		page, err := s.listPage(tx.Tx, object.ListRequest{Prefix: root, MaxKeys: 1})
		if err != nil {
			return err
		}
		if page.Count > 0 {
			return ErrBucketNotEmpty.Withf("bucket %q is not empty", bucket)
		}
		for _, upload := range findUploads(tx.Tx, string(root)) {
			tx.deleteUpload(upload.Upload, nil)
		}
		tx.delete(bucketTable, []byte(bucket))
		return nil
	})
}
