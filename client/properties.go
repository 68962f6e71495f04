package client

import "github.com/loxbridge/ringcache/internal/object"

type (
	// Properties, a field of PutOptions, has the fields StorageClass, Encryption and Tags (a URL-encoded query), which
	// are the text of S3's headers. An empty field leaves the choice to the store.
	Properties = object.Properties
	// Encryption has the fields Algorithm, KMSKeyID, KMSContext and BucketKeyEnabled.
	Encryption = object.Encryption
	// PropertySet selects the properties that a copy keeps.
	PropertySet = object.PropertySet
)

// The values of PropertySet, which can be combined with |.
const (
	PropertyStorageClass = object.PropertyStorageClass
	PropertyEncryption   = object.PropertyEncryption
	AllProperties        = object.AllProperties
)
