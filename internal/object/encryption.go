package object

import (
	"context"
	"strings"
	"sync/atomic"
)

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

// EncryptionReport receives the x-amz-server-side-encryption headers with which the store answered a mutation. S3
// clients need them to tell whether the ETag is an MD5. It travels in the context, as an httptrace.ClientTrace does,
// because only the two ends of a mutation's path use it.
type EncryptionReport struct{ headers atomic.Value }

type encryptionReportKey struct{}

// WithEncryptionReport returns the context for one mutation, and its report.
func WithEncryptionReport(ctx context.Context) (context.Context, *EncryptionReport) {
	report := new(EncryptionReport)
	return context.WithValue(ctx, encryptionReportKey{}, report), report
}

// ReportEncryption sets the headers of ctx's report, if it has one.
func ReportEncryption(ctx context.Context, headers Attributes) {
	if report, ok := ctx.Value(encryptionReportKey{}).(*EncryptionReport); ok {
		report.headers.Store(headers)
	}
}

// GetHeaders returns the last reported headers. r may be nil.
func (r *EncryptionReport) GetHeaders() (headers Attributes) {
	if r != nil {
		headers, _ = r.headers.Load().(Attributes)
	}
	return headers
}
