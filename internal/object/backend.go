package object

import (
	"context"
	"io"
	"time"
)

// Backend is an S3-style object store. The store client, the emulator and the router of a cluster implement it, and
// the S3 endpoint serves any implementation.
//
// Strings in arguments may alias the caller's request buffer: an implementation clones what it keeps after returning.
type Backend interface {
	Reader
	Writer
	Catalog
}

// Reader reads objects and listings.
type Reader interface {
	// Head returns ErrNotFound for an absent key.
	Head(ctx context.Context, path Path) (Info, error)
	// Get returns bytes of exactly the version in the result, or the body fails.
	// With ErrNotModified and ErrInvalidRange, the result has whatever part of Info is known, and no body.
	Get(ctx context.Context, path Path, options GetOptions) (GetResult, error)
	List(ctx context.Context, request ListRequest) (ListPage, error)
}

// Range selects bytes as an HTTP Range header does. The zero value selects the whole object.
type Range struct {
	IsSet bool
	// Offset is the first byte. If IsSuffix is true it is ignored, and the range is the last Length bytes.
	Offset   int64
	Length   int64 // -1 means to the end
	IsSuffix bool
}

// Resolve clamps r to an object of the given size, or returns ErrInvalidRange.
func (r Range) Resolve(size int64) (offset, length int64, err error) {
	switch {
	case !r.IsSet:
		return 0, size, nil
	case r.IsSuffix && r.Length > 0:
		length = min(r.Length, size)
		return size - length, length, nil
	case r.IsSuffix, r.Offset < 0, r.Offset >= size:
		return 0, 0, ErrInvalidRange
	case r.Length < 0:
		return r.Offset, size - r.Offset, nil
	}
	return r.Offset, min(r.Length, size-r.Offset), nil
}

// ReadConditions are the conditional headers of a read, or of the source of a copy. ETag lists are header text, and
// times are Unix seconds. Zero values are unset.
type ReadConditions struct {
	IfMatch, IfNoneMatch               string
	IfModifiedSince, IfUnmodifiedSince int64
}

// GetOptions are the options of Reader.Get.
type GetOptions struct {
	Range      Range
	Conditions ReadConditions
}

// GetResult is the result of Reader.Get. Body has the Length bytes at Offset, and may implement io.WriterTo.
type GetResult struct {
	Info
	Offset, Length int64
	Body           io.ReadCloser
}

// WriteConditions are the conditional headers of a mutation, as header text. Empty values are unset.
type WriteConditions struct {
	IfMatch     string
	IfNoneMatch string // S3 accepts only "*"
}

// Body is the payload of an upload. A Read error, such as a checksum mismatch reported in place of io.EOF, must abort
// the upload: an implementation reads until io.EOF before it lets the store commit.
type Body struct {
	io.Reader
	Size int64
	// MD5, if it is not nil, is the digest of the bytes, which the store client has the store verify.
	MD5 []byte
	// ChecksumAlgorithm is that of the client's checksum, which a worker computes again. The store client sends Checksum as
	// a header, or the result of GetTrailer after io.EOF. A trailer needs a positive Size and no content-encoding attribute.
	ChecksumAlgorithm ChecksumAlgorithm
	Checksum          []byte
	GetTrailer        func() []byte
}

// CopySource is the source of a copy.
type CopySource struct {
	Path       Path
	Conditions ReadConditions
	Range      Range // for UploadPartCopy only
}

// MutationOptions are the options of Writer.Delete and Writer.CompleteUpload.
type MutationOptions struct {
	Conditions WriteConditions
	Retention  Retention
	// RepeatsUnknownOutcome makes a worker repeat a store request of unknown outcome once, under the same condition.
	RepeatsUnknownOutcome bool
	// WriteHash, unless it is 0, makes a delete through the cache fail with ErrPreconditionFailed unless the stored version
	// has this Info.HashWrite.
	WriteHash uint64
	// Checksum is that of the object which CompleteUpload assembles.
	Checksum  Checksum
	Confirmer Confirmer `cbor:"-"`
}

// PutOptions are the options of Writer.Put and Writer.CreateUpload.
type PutOptions struct {
	Attributes Attributes
	Properties Properties `cbor:",omitzero"`
	Conditions WriteConditions
	Retention  Retention
	// KeepsMetadata makes the cache give the new version the tags, the storage class and the encryption of the one that
	// it replaces. It needs Conditions.IfMatch.
	KeepsMetadata bool
	// Inheritance does the same for another object, such as the source of a move. Both fill only the empty Properties.
	Inheritance Inheritance `cbor:",omitzero"`
	// Checksum has the algorithm and the type that an S3 client has chosen for CreateUpload. Each part then needs a checksum.
	Checksum Checksum `cbor:",omitzero"`
	// RepeatsUnknownOutcome is that of MutationOptions.
	RepeatsUnknownOutcome bool `cbor:",omitzero"`
	// ExpectedSize, if it is not 0, lets the Go client choose parts that hold an object of over 7.8 TiB. It is not checked.
	ExpectedSize int64     `cbor:"-"`
	Confirmer    Confirmer `cbor:"-"`
}

// GetMutationOptions returns the options that every mutation of a path has.
func (o *PutOptions) GetMutationOptions() MutationOptions {
	return MutationOptions{Conditions: o.Conditions, Retention: o.Retention, RepeatsUnknownOutcome: o.RepeatsUnknownOutcome, Confirmer: o.Confirmer}
}

// CopyOptions are the options of Writer.Copy.
type CopyOptions struct {
	// Without ReplaceAttributes and ReplaceTags, the copy has the attributes and the tags of its source.
	ReplaceAttributes, ReplaceTags bool
	// AnnotationDirective and ChecksumAlgorithm are the text of S3's headers of those names.
	AnnotationDirective, ChecksumAlgorithm string `cbor:",omitzero"`
	PutOptions
}

// Upload names a multipart upload.
type Upload struct {
	Path Path
	ID   string
}

// Part is one part of a multipart upload. Complete needs Number, ETag and, if the upload has an algorithm, Checksum.
type Part struct {
	Number int
	Fingerprint
	Checksum Checksum `cbor:",omitzero"`
}

// Writer mutates objects. A nil error means that the store holds the change.
type Writer interface {
	Put(ctx context.Context, path Path, body Body, options PutOptions) (ETag, error)
	// Copy returns a fingerprint whose Size may be unset.
	Copy(ctx context.Context, path Path, source CopySource, options CopyOptions) (Fingerprint, error)
	Delete(ctx context.Context, path Path, options MutationOptions) error
	// CreateUpload checks no condition. Of the conditions, only KeepsMetadata reads IfMatch.
	CreateUpload(ctx context.Context, path Path, options PutOptions) (uploadID string, err error)
	UploadPart(ctx context.Context, upload Upload, partNumber int, body Body) (ETag, error)
	// UploadPartCopy returns a fingerprint whose Size may be unset.
	UploadPartCopy(ctx context.Context, upload Upload, partNumber int, source CopySource) (Fingerprint, error)
	CompleteUpload(ctx context.Context, upload Upload, parts []Part, options MutationOptions) (ETag, error)
	AbortUpload(ctx context.Context, upload Upload) error
}

// Bucket is one row of Catalog.ListBuckets.
type Bucket struct {
	Name      string
	CreatedAt time.Time
}

// PendingUpload is one row of Catalog.ListUploads.
type PendingUpload struct {
	Upload
	InitiatedAt time.Time
}

// Tag is one row of Catalog.ListTags.
type Tag struct {
	Key, Value string
}

// Versioning is the result of Catalog.GetVersioning. The zero value is a bucket that has never had versioning.
type Versioning struct {
	// Status is "Enabled" or "Suspended", and MFADelete is "Enabled" or "Disabled".
	Status, MFADelete string
}

// Catalog holds the calls that the cache passes to the store without caching. Each list call returns every row.
type Catalog interface {
	ListBuckets(ctx context.Context) ([]Bucket, error)
	HeadBucket(ctx context.Context, bucket string) error
	GetVersioning(ctx context.Context, bucket string) (Versioning, error)
	CreateBucket(ctx context.Context, bucket string) error
	DeleteBucket(ctx context.Context, bucket string) error
	ListUploads(ctx context.Context, prefix Path) ([]PendingUpload, error)
	ListParts(ctx context.Context, upload Upload) ([]Part, error)
	// ListTags returns ErrNotFound for an absent key.
	ListTags(ctx context.Context, path Path) ([]Tag, error)
}

// Syncer makes direct writes to the store visible at once. A cache implements it beside Backend.
type Syncer interface {
	Sync(ctx context.Context, path Path) error
	SyncPrefix(ctx context.Context, prefix Path) error
}
