package s3server

import "context"

// Operation is an S3 operation.
type Operation uint8

// The operations. Unknown covers requests that are malformed or not implemented.
const (
	Unknown Operation = iota
	HeadObject
	GetObject
	GetObjectTagging
	PutObject
	CopyObject
	DeleteObject
	DeleteObjects
	CreateMultipartUpload
	UploadPart
	UploadPartCopy
	CompleteMultipartUpload
	AbortMultipartUpload
	ListParts
	ListMultipartUploads
	ListObjects
	ListObjectsV2
	ListObjectVersions
	ListBuckets
	HeadBucket
	CreateBucket
	DeleteBucket
	GetBucketLocation
	GetBucketVersioning
	Sync
	SyncPrefix
	// OperationCount is the length of an array indexed by Operation.
	OperationCount
)

var operationNames = [OperationCount]string{
	"Unknown", "HeadObject", "GetObject", "GetObjectTagging", "PutObject", "CopyObject", "DeleteObject", "DeleteObjects",
	"CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "AbortMultipartUpload", "ListParts",
	"ListMultipartUploads", "ListObjects", "ListObjectsV2", "ListObjectVersions", "ListBuckets", "HeadBucket",
	"CreateBucket", "DeleteBucket", "GetBucketLocation", "GetBucketVersioning", "Sync", "SyncPrefix",
}

// String returns the name in the S3 API reference.
func (o Operation) String() string { return operationNames[o] }

type operationKey struct{}

// GetOperation returns the operation of the request that ctx belongs to, or Unknown. It is valid until the response.
func GetOperation(ctx context.Context) Operation {
	operation, _ := ctx.Value(operationKey{}).(Operation)
	return operation
}
