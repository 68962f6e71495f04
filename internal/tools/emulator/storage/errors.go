package storage

import "github.com/loxbridge/ringcache/internal/object"

// The S3 errors that only a store produces. Each use supplies the message.
var (
	ErrBucketExists        = &object.Error{Code: "BucketAlreadyOwnedByYou", Status: 409}
	ErrBucketNotEmpty      = &object.Error{Code: "BucketNotEmpty", Status: 409}
	errEntityTooLarge      = &object.Error{Code: "EntityTooLarge", Status: 400}
	errEntityTooSmall      = &object.Error{Code: "EntityTooSmall", Status: 400}
	errIncompleteBody      = &object.Error{Code: "IncompleteBody", Status: 400}
	errInvalidPart         = &object.Error{Code: "InvalidPart", Status: 400}
	errInvalidPartOrder    = &object.Error{Code: "InvalidPartOrder", Status: 400}
	errInvalidRequest      = &object.Error{Code: "InvalidRequest", Status: 400}
	errInvalidStorageClass = &object.Error{Code: "InvalidStorageClass", Status: 400}
	errInvalidTag          = &object.Error{Code: "InvalidTag", Status: 400}
	errMetadataTooLarge    = &object.Error{Code: "MetadataTooLarge", Status: 400}
)
