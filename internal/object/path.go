// Package object defines the vocabulary that every layer shares: paths, fingerprints, listings, errors, and the
// interfaces of an S3-style backend.
package object

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// MaxKeyLength is S3's limit on the length of a key, in bytes.
const MaxKeyLength = 1024

// MaxBucketLength is the limit on the length of a bucket name, in bytes.
const MaxBucketLength = 255

// ErasureLogName is the name of the log of erasures, under a control prefix.
const ErasureLogName = "erasures.json"

// CopyRecordPrefix starts the names of the records of multipart copies, under a control prefix.
const CopyRecordPrefix = "multipart-copy-"

// ClaimPrefix starts the names of the claims of renames, under a control prefix.
const ClaimPrefix = "rename-claim-"

// Path is "bucket/key". The key is opaque bytes and is never cleaned. A Path can also be a prefix, whose key may be empty.
type Path string

// NewPath joins a bucket, which must not contain a slash, and a key.
func NewPath(bucket, key string) Path { return Path(bucket + "/" + key) }

// Bucket returns the text before the first slash.
func (p Path) Bucket() string {
	bucket, _, _ := strings.Cut(string(p), "/")
	return bucket
}

// Key returns the text after the first slash.
func (p Path) Key() string {
	_, key, _ := strings.Cut(string(p), "/")
	return key
}

// Hash returns the placement hash, which is equal in every process.
func (p Path) Hash() uint64 { return xxhash.Sum64String(string(p)) }

// Clone returns a copy that does not alias a request buffer.
func (p Path) Clone() Path { return Path(strings.Clone(string(p))) }

// HasPrefix reports whether p starts with prefix.
func (p Path) HasPrefix(prefix Path) bool { return strings.HasPrefix(string(p), string(prefix)) }

// TopPrefix returns "bucket/segment/" for the key's first segment, or "bucket/" if the key has no slash.
// It is the unit of the store's rate limit and of range sync.
func (p Path) TopPrefix() Path {
	key := p.Key()
	return p[:len(p)-len(key)+strings.IndexByte(key, '/')+1]
}

// ValidatePrefix checks the bucket and the key length. The key may be empty.
func (p Path) ValidatePrefix() error {
	bucket, key, hasSlash := strings.Cut(string(p), "/")
	switch {
	case !hasSlash || bucket == "" || len(bucket) > MaxBucketLength:
		return ErrInvalidBucketName.Withf("bucket name has %d bytes, expected 1 to %d followed by a slash",
			len(bucket), MaxBucketLength)
	case len(key) > MaxKeyLength:
		return ErrKeyTooLong.Withf("key has %d bytes, the limit is %d", len(key), MaxKeyLength)
	}
	return nil
}

// Validate checks that p can name an object.
func (p Path) Validate() error {
	if err := p.ValidatePrefix(); err != nil {
		return err
	}
	if p.Key() == "" {
		return ErrInvalidArgument.Withf("key is empty")
	}
	return nil
}
