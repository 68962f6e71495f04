package s3server

import (
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// No request may succeed while part of its meaning is dropped. So an x-amz-* header that no table here has is refused, also
// one that S3 adds later. A header that the tables have for another operation is ignored, as S3 ignores it.
// TestNoInputOfTheSDKIsDropped checks every field of the AWS SDK against this rule.

// headerList has lowercase names. A name that ends in "-" is a prefix, and "name=value" accepts only that value.
type headerList []string

var (
	// commonHeaders authenticate a request, frame its body, describe its client or name its bucket's owner. A presigned query has them as parameters.
	commonHeaders = headerList{
		"x-amz-date", "x-amz-content-sha256", "x-amz-security-token", "x-amz-algorithm", "x-amz-credential", "x-amz-expires",
		"x-amz-signedheaders", "x-amz-signature", "x-amz-decoded-content-length", "x-amz-trailer", "x-amz-sdk-",
		"x-amz-user-agent", "x-amz-api-version", "x-amz-cf-id", expectedOwnerHeader,
	}
	// These two of a read permit a checksum in the response, and do not require one. See readChecksum.
	readHeaders = headerList{"x-amz-checksum-mode", "x-amz-te"}
	// The endpoint verifies and forwards a checksum, or refuses its algorithm.
	checksumHeaders = headerList{"x-amz-checksum-"}
	// objectHeaders reach the store, except for the ACL private, which is every object's default.
	objectHeaders = headerList{
		"x-amz-meta-", object.AttributeStorageClass, object.HeaderTags, object.HeaderEncryption, object.HeaderKMSKeyID,
		object.HeaderKMSContext, object.HeaderBucketKey, object.HeaderACL + "=private", object.HeaderACL + "=" + object.ACLBucketOwner,
	}
	sourceHeaders = headerList{
		"x-amz-copy-source", "x-amz-copy-source-range", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since", sourceOwnerHeader,
	}
	directiveHeaders = headerList{"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-object-annotation-directive"}
	writeConditions  = headerList{"if-match", "if-none-match"}
	// Object Lock needs versioning, and the endpoint deletes no version of such a bucket, so there is nothing to bypass.
	deleteHeaders = headerList{"x-amz-bypass-governance-retention"}
	// checkRestoreStatus refuses a page for which the attribute would make a difference.
	listHeaders = headerList{optionalAttributesHeader + "=RestoreStatus"}
	// These are the defaults of a new bucket.
	bucketHeaders = headerList{
		"x-amz-bucket-object-lock-enabled=false", "x-amz-bucket-object-lock-enabled=False",
		"x-amz-object-ownership=BucketOwnerEnforced", "x-amz-bucket-namespace=global",
	}
)

const optionalAttributesHeader = "x-amz-optional-object-attributes"

// operationHeaders has the x-amz-* headers of each operation, and the conditions of each mutation.
var operationHeaders = [OperationCount]headerList{
	HeadObject:              readHeaders,
	GetObject:               readHeaders,
	GetObjectAttributes:     {attributeNamesHeader, maxPartsHeader, partMarkerHeader},
	PutObject:               slices.Concat(objectHeaders, checksumHeaders, writeConditions),
	CopyObject:              slices.Concat(objectHeaders, sourceHeaders, directiveHeaders, checksumHeaders, writeConditions),
	DeleteObject:            slices.Concat(deleteHeaders, writeConditions), // The store client refuses If-None-Match.
	DeleteObjects:           slices.Concat(deleteHeaders, checksumHeaders),
	CreateMultipartUpload:   slices.Concat(objectHeaders, checksumHeaders),
	UploadPart:              checksumHeaders,
	UploadPartCopy:          sourceHeaders,
	CompleteMultipartUpload: slices.Concat(checksumHeaders, writeConditions, headerList{"x-amz-mp-object-size"}),
	ListObjects:             listHeaders,
	ListObjectsV2:           listHeaders,
	ListObjectVersions:      listHeaders,
	CreateBucket:            bucketHeaders,
}

var knownHeaders = slices.Concat(operationHeaders[:]...)

func (l headerList) accepts(name, value string) bool {
	return slices.ContainsFunc(l, func(entry string) bool {
		rest, hasName := strings.CutPrefix(entry, name)
		if hasName && (rest == "" || (rest[0] == '=' && rest[1:] == value)) {
			return true
		}
		return strings.HasSuffix(entry, "-") && strings.HasPrefix(name, entry)
	})
}

// checkHeaders returns ErrNotImplemented for a header whose meaning the operation would drop, and ErrInvalidArgument for a
// condition that no store could be sent.
func (c *call) checkHeaders(isMutation bool) error {
	for _, header := range c.request.Headers {
		name, value := header.Name, header.Value
		if strings.HasSuffix(name, "if-match") || strings.HasSuffix(name, "if-none-match") {
			if err := object.ValidateETagLists(value); err != nil {
				return err
			}
		}
		isAccepted := true
		switch {
		case value == "":
		case strings.HasPrefix(name, "x-amz-"):
			isAccepted = commonHeaders.accepts(name, value) || operationHeaders[c.operation].accepts(name, value) ||
				knownHeaders.accepts(name, value)
		case isMutation && (strings.HasPrefix(name, "if-") || name == "content-range"):
			isAccepted = operationHeaders[c.operation].accepts(name, value)
		}
		if !isAccepted { // The value can be a secret, such as a key of SSE-C.
			return object.ErrNotImplemented.Withf("%s does not implement the header %s with the request's value", c.operation, name)
		}
	}
	return nil
}

// checkRestoreStatus refuses a request for the restore status of a page that has an object which can have one.
func (c *call) checkRestoreStatus(page *object.ListPage) error {
	if c.request.Headers.Get(optionalAttributesHeader) == "" {
		return nil
	}
	for entry := range page.Entries.All() {
		if entry.StorageClass.IsArchived() {
			return object.ErrNotImplemented.Withf("the header %s is not implemented for archived objects, such as %q",
				optionalAttributesHeader, entry.Key)
		}
	}
	return nil
}
