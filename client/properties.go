package client

import (
	"cmp"

	"github.com/loxbridge/ringcache/internal/object"
)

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

// mergeProperties fills the empty fields of properties with the storage class and the encryption that attributes name.
func mergeProperties(properties Properties, attributes Attributes) (Properties, error) {
	named := attributes.GetProperties()
	if properties.Encryption == (Encryption{}) && named.Encryption.UsesKMS() && named.Encryption.KMSKeyID == "" {
		// A cached read omits the key. With its attributes, S3 would choose neither the object's key nor the bucket's.
		return properties, object.ErrInvalidArgument.Withf("the attribute %s is %s, but no attribute names the key: "+
			"add %s, omit the attribute, or use KeepsMetadata", object.HeaderEncryption, named.Encryption.Algorithm, object.HeaderKMSKeyID)
	}
	properties.StorageClass = cmp.Or(properties.StorageClass, named.StorageClass)
	properties.Encryption = cmp.Or(properties.Encryption, named.Encryption)
	return properties, nil
}
