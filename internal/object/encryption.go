package object

import "strings"

// The values of Encryption.Algorithm that the code refers to.
const (
	EncryptionS3  = "AES256"
	EncryptionKMS = "aws:kms"
)

// Encryption is the server-side encryption of an object, as the text of its headers.
type Encryption struct {
	Algorithm        string `cbor:",omitzero"`
	KMSKeyID         string `cbor:",omitzero"`
	KMSContext       string `cbor:",omitzero"`
	BucketKeyEnabled string `cbor:",omitzero"`
}

// UsesKMS is true for SSE-KMS and its dual-layer form.
func (e Encryption) UsesKMS() bool { return strings.HasPrefix(e.Algorithm, EncryptionKMS) }

// WithoutMutableEncryption omits the headers that S3's UpdateObjectEncryption changes under one fingerprint. That call can
// only lead to SSE-KMS, so this algorithm stays, and still tells clients that the ETag need not be an MD5.
func (a Attributes) WithoutMutableEncryption() Attributes {
	return a.Without(func(name, value string) bool {
		if name == HeaderEncryption {
			return value == EncryptionS3
		}
		return strings.HasPrefix(name, HeaderEncryption)
	})
}
