package s3server

import (
	"context"
	"net/http"
	"strings"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

// Operation is an S3 operation.
type Operation uint8

// The operations. Unknown covers requests that are malformed or not implemented.
const (
	Unknown Operation = iota
	HeadObject
	GetObject
	GetObjectTagging
	GetObjectAttributes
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
	AssumeRoleWithWebIdentity
	// OperationCount is the length of an array indexed by Operation.
	OperationCount
)

// scope says which path an operation is authorized on.
type scope uint8

const (
	scopePath    scope = iota // the path of the URL
	scopePrefix               // the bucket and the prefix parameter
	scopeBucket               // any path in the bucket; DeleteObjects then checks each key
	scopeService              // none; ListBuckets filters its result
)

type operationDefinition struct {
	name   string
	access auth.Access
	scope  scope
	serve  func(c *call, path object.Path) error
}

var operations [OperationCount]operationDefinition

// init fills the table because its handlers refer back to it.
func init() {
	operations = [OperationCount]operationDefinition{
		Unknown:                 {name: "Unknown"},
		HeadObject:              {"HeadObject", auth.Read, scopePath, (*call).headObject},
		GetObject:               {"GetObject", auth.Read, scopePath, (*call).getObject},
		GetObjectTagging:        {"GetObjectTagging", auth.Read, scopePath, (*call).getObjectTagging},
		GetObjectAttributes:     {"GetObjectAttributes", auth.Read, scopePath, (*call).getObjectAttributes},
		PutObject:               {"PutObject", auth.Write, scopePath, (*call).putObject},
		CopyObject:              {"CopyObject", auth.Write, scopePath, (*call).copyObject},
		DeleteObject:            {"DeleteObject", auth.Write, scopePath, (*call).deleteObject},
		DeleteObjects:           {"DeleteObjects", auth.Write, scopeBucket, (*call).deleteObjects},
		CreateMultipartUpload:   {"CreateMultipartUpload", auth.Write, scopePath, (*call).createUpload},
		UploadPart:              {"UploadPart", auth.Write, scopePath, (*call).uploadPart},
		UploadPartCopy:          {"UploadPartCopy", auth.Write, scopePath, (*call).uploadPartCopy},
		CompleteMultipartUpload: {"CompleteMultipartUpload", auth.Write, scopePath, (*call).completeUpload},
		AbortMultipartUpload:    {"AbortMultipartUpload", auth.Write, scopePath, (*call).abortUpload},
		ListParts:               {"ListParts", auth.Read, scopePath, (*call).listParts},
		ListMultipartUploads:    {"ListMultipartUploads", auth.Read, scopePrefix, (*call).listUploads},
		ListObjects:             {"ListObjects", auth.Read, scopePrefix, (*call).listObjectsV1},
		ListObjectsV2:           {"ListObjectsV2", auth.Read, scopePrefix, (*call).listObjectsV2},
		ListObjectVersions:      {"ListObjectVersions", auth.Read, scopePrefix, (*call).listObjectVersions},
		ListBuckets:             {"ListBuckets", auth.Read, scopeService, (*call).listBuckets},
		HeadBucket:              {"HeadBucket", auth.Read, scopeBucket, (*call).headBucket},
		CreateBucket:            {"CreateBucket", auth.Write, scopePath, (*call).createBucket},
		DeleteBucket:            {"DeleteBucket", auth.Write, scopePath, (*call).deleteBucket},
		GetBucketLocation:       {"GetBucketLocation", auth.Read, scopeBucket, (*call).getBucketLocation},
		GetBucketVersioning:     {"GetBucketVersioning", auth.Read, scopeBucket, (*call).getBucketVersioning},
		Sync:                    {"Sync", auth.Read, scopePath, (*call).syncPath},
		SyncPrefix:              {"SyncPrefix", auth.Read, scopePrefix, (*call).syncPrefix},

		AssumeRoleWithWebIdentity: {name: "AssumeRoleWithWebIdentity"},
	}
}

// String returns the name in the S3 API reference.
func (o Operation) String() string { return operations[o].name }

type operationKey struct{}

// GetOperation returns the operation of the request that ctx belongs to, or Unknown. It is valid until the response.
func GetOperation(ctx context.Context) Operation {
	operation, _ := ctx.Value(operationKey{}).(Operation)
	return operation
}

type route struct {
	method, subresource string
}

var objectRoutes = map[route]Operation{
	{"GET", "tagging"}:     GetObjectTagging,
	{"GET", "attributes"}:  GetObjectAttributes,
	{"GET", "uploadId"}:    ListParts,
	{"PUT", ""}:            PutObject,
	{"PUT", "uploadId"}:    UploadPart,
	{"DELETE", ""}:         DeleteObject,
	{"DELETE", "uploadId"}: AbortMultipartUpload,
	{"POST", "uploads"}:    CreateMultipartUpload,
	{"POST", "uploadId"}:   CompleteMultipartUpload,
	{"POST", "sync"}:       Sync,
}

var bucketRoutes = map[route]Operation{
	{"HEAD", ""}:          HeadBucket,
	{"GET", ""}:           ListObjects,
	{"GET", "list-type"}:  ListObjectsV2,
	{"GET", "versions"}:   ListObjectVersions,
	{"GET", "uploads"}:    ListMultipartUploads,
	{"GET", "location"}:   GetBucketLocation,
	{"GET", "versioning"}: GetBucketVersioning,
	{"PUT", ""}:           CreateBucket,
	{"DELETE", ""}:        DeleteBucket,
	{"POST", "delete"}:    DeleteObjects,
	{"POST", "sync"}:      SyncPrefix,
}

func findOperation(request *s3api.Request) (operation Operation, err error) {
	subresource, err := findSubresource(request)
	if err != nil {
		return Unknown, err
	}
	switch method := request.Method; {
	case request.Path == "":
		if method == http.MethodGet && subresource == "" {
			operation = ListBuckets
		}
	case request.Path.Key() == "":
		operation = bucketRoutes[route{method, subresource}]
	case subresource == "" && method == http.MethodHead:
		operation = HeadObject
	case subresource == "" && method == http.MethodGet:
		operation = GetObject
	default:
		operation = objectRoutes[route{method, subresource}]
	}
	_, hasPartNumber := request.Query.Lookup("partNumber")
	_, isCopy := request.Headers.Lookup("x-amz-copy-source")
	switch {
	case operation == Unknown && subresource == "":
		return Unknown, s3api.ErrMethodNotAllowed
	case operation == Unknown:
		return Unknown, object.ErrNotImplemented.Withf("%s with the parameter %q is not implemented",
			request.Method, subresource)
	case hasPartNumber && operation != UploadPart && operation != HeadObject && operation != GetObject:
		return Unknown, object.ErrNotImplemented.Withf("%s with the parameter partNumber is not implemented", operation)
	case isCopy && operation == PutObject:
		return CopyObject, nil
	case isCopy && operation == UploadPart:
		return UploadPartCopy, nil
	}
	return operation, nil
}

// getAllowedMethods returns the value of the Allow header for path without a subresource.
func getAllowedMethods(path object.Path) string {
	if path == "" {
		return http.MethodGet
	}
	return "GET, HEAD, PUT, DELETE"
}

// findSubresource returns the query parameter that selects the operation. An unknown parameter without a value counts
// as one, so that PUT ?acl, or any that S3 adds later, is refused and does not overwrite the object.
func findSubresource(request *s3api.Request) (subresource string, err error) {
	for _, parameter := range request.Query {
		name := parameter.Name
		switch name {
		case "uploadId", "list-type", "uploads", "delete", "sync", "tagging", "versions", "versioning", "location",
			"acl", "attributes", "legal-hold", "restore", "retention", "select", "torrent":
		case "prefix", "delimiter", "marker", "start-after", "continuation-token", "encoding-type", "fetch-owner", "max-keys",
			"key-marker", "version-id-marker", "upload-id-marker", "part-number-marker", "partNumber", "versionId":
			continue
		default:
			if parameter.Value != "" || strings.HasPrefix(name, "response-") ||
				strings.HasPrefix(strings.ToLower(name), "x-amz-") {
				continue
			}
		}
		if subresource != "" {
			return "", object.ErrNotImplemented.Withf("the parameters %q and %q together are not implemented",
				subresource, name)
		}
		subresource = name
	}
	return subresource, nil
}
