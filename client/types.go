package client

import "github.com/loxbridge/ringcache/internal/object"

type (
	// Path is "bucket/key". The key is opaque bytes and is never cleaned. Its methods include Bucket and Key.
	Path = object.Path
	// Version identifies one version of an object by its fields ETag, Size and LastModified (Unix seconds).
	// It is comparable, and its method Exists is false for the zero value.
	Version = object.Fingerprint
	// ETag is a comparable entity tag. Its method String returns the text without quotes.
	ETag = object.ETag
	// Info embeds a Version as the field Fingerprint, and adds the field Attributes.
	Info = object.Info
	// Attributes holds the headers stored with an object, such as content-type and x-amz-meta-*.
	// Its methods Get and All use lowercase names.
	Attributes = object.Attributes
	// Entry is one row of a listing: the field Key, and an embedded Version named Fingerprint.
	// Its method IsPrefix reports whether it is a common prefix.
	Entry = object.Entry
	// Bucket has the fields Name and CreatedAt.
	Bucket = object.Bucket
	// PutOptions has the fields Attributes, Conditions, Retention and KeepsMetadata, which keeps the tags and the storage
	// class of the version that Conditions.IfMatch names. The client sets Confirmer and RepeatsUnknownOutcome.
	PutOptions = object.PutOptions
	// WriteConditions has the fields IfMatch (an ETag's text) and IfNoneMatch (only "*"). The store evaluates them.
	WriteConditions = object.WriteConditions
	// Retention says whether the version that a mutation replaces or deletes is first copied to the trash.
	Retention = object.Retention
	// Error is an error of a worker or the store, with the fields Code (S3's), Status (HTTP's) and Message.
	Error = object.Error
)

// The values of Retention.
const (
	// RetainDefault keeps a recent version that was written directly to the store, because a read can have missed it.
	RetainDefault = object.RetainDefault
	// RetainAlways keeps any version.
	RetainAlways = object.RetainReplaced
	// RetainNothing makes the mutation permanent.
	RetainNothing = object.RetainNothing
)

// NewPath joins a bucket and a key.
func NewPath(bucket, key string) Path { return object.NewPath(bucket, key) }

// NewAttributes encodes headers. It rejects a name or value that is not valid in an HTTP header.
func NewAttributes(headers map[string]string) (Attributes, error) {
	return object.NewAttributes(headers)
}

// Errors to match with errors.Is.
var (
	ErrNotFound           error = object.ErrNotFound
	ErrNoSuchBucket       error = object.ErrNoSuchBucket
	ErrAccessDenied       error = object.ErrAccessDenied
	ErrInvalidArgument    error = object.ErrInvalidArgument
	ErrPreconditionFailed error = object.ErrPreconditionFailed
	// ErrVersionChanged means that the version of a File is neither cached nor in the store any more.
	ErrVersionChanged error = object.ErrVersionChanged
	// ErrThrottled and ErrUnavailable may be retried, and prove that a write was not applied.
	ErrThrottled   error = object.ErrThrottled
	ErrUnavailable error = object.ErrUnavailable
	// ErrInternal, from a write, means that its outcome is unknown: it may have been applied, or may be later.
	ErrInternal error = object.ErrInternal
)
