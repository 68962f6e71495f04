package object

import (
	"iter"
	"net/url"
	"strings"
)

// The request headers that hold Properties, beside AttributeStorageClass. A HEAD reports those of the encryption too.
const (
	HeaderEncryption = "x-amz-server-side-encryption"
	HeaderKMSKeyID   = "x-amz-server-side-encryption-aws-kms-key-id"
	HeaderKMSContext = "x-amz-server-side-encryption-context"
	HeaderBucketKey  = "x-amz-server-side-encryption-bucket-key-enabled"
	HeaderTags       = "x-amz-tagging"
	HeaderACL        = "x-amz-acl"
)

// ACLBucketOwner is the only canned ACL that a write can choose. Any other would give third parties access to the
// object under the workers' credentials.
const ACLBucketOwner = "bucket-owner-full-control"

// Properties are the settings of an object that a write chooses beside its Attributes, as header text. An empty field
// leaves the choice to the store, whose default can differ from the setting of a copied or replaced object.
type Properties struct {
	StorageClass string     `cbor:",omitzero"`
	Encryption   Encryption `cbor:",omitzero"`
	// Tags is a result of EncodeTags.
	Tags string `cbor:",omitzero"`
	// ACL is empty or ACLBucketOwner.
	ACL string `cbor:",omitzero"`
}

func (p *Properties) getFields() [7]propertyField {
	return [...]propertyField{
		{AttributeStorageClass, &p.StorageClass}, {HeaderTags, &p.Tags}, {HeaderACL, &p.ACL},
		{HeaderEncryption, &p.Encryption.Algorithm}, {HeaderKMSKeyID, &p.Encryption.KMSKeyID},
		{HeaderKMSContext, &p.Encryption.KMSContext}, {HeaderBucketKey, &p.Encryption.BucketKeyEnabled},
	}
}

type propertyField struct {
	header string
	value  *string
}

// ParseProperties calls getHeader with the lowercase name of each property's header. The result does not alias its values.
func ParseProperties(getHeader func(name string) string) (properties Properties) {
	for _, field := range properties.getFields() {
		*field.value = strings.Clone(getHeader(field.header))
	}
	return properties
}

// Headers iterates over the lowercase names and the values of the properties that are set.
func (p Properties) Headers() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for _, field := range p.getFields() {
			if *field.value != "" && !yield(field.header, *field.value) {
				return
			}
		}
	}
}

// Validate rejects what no write may send. The store judges the other values.
func (p Properties) Validate() error {
	if p.ACL != "" && p.ACL != ACLBucketOwner {
		return ErrNotImplemented.Withf("%s is %q, but only %s is implemented", HeaderACL, p.ACL, ACLBucketOwner)
	}
	for name, value := range p.Headers() {
		if strings.ContainsFunc(value, isInvalidInValue) {
			return ErrInvalidArgument.Withf("%s is %q, which has a control character", name, value)
		}
	}
	return nil
}

// EncodeTags returns the value of an x-amz-tagging header. A space is "%20", because not every store decodes "+".
func EncodeTags(tags []Tag) string {
	pairs := make([]string, len(tags))
	for index, tag := range tags {
		pairs[index] = url.QueryEscape(tag.Key) + "=" + url.QueryEscape(tag.Value)
	}
	return strings.ReplaceAll(strings.Join(pairs, "&"), "+", "%20")
}

// Details is all that a HEAD at the store reports about the current version of a path.
type Details struct {
	Info
	// VersionID is empty or "null" unless the store keeps this version after an overwrite or a delete.
	VersionID string
	// Date is the store's time of the response in Unix seconds, or 0 if it sent none.
	Date int64
}

// IsVersioned reports whether the store keeps the version after an overwrite or a delete.
func (d Details) IsVersioned() bool { return d.VersionID != "" && d.VersionID != NullVersionID }

// NullVersionID is the ID of a version that was written while its bucket had no versioning.
const NullVersionID = "null"

// GetProperties returns the storage class and the encryption that a HEAD at the store reported.
func (a Attributes) GetProperties() Properties { return ParseProperties(a.Get) }

// PropertySet selects some of an object's properties.
type PropertySet uint8

// The members of a PropertySet.
const (
	// PropertyTags includes S3's annotations. No upload can carry those, so it is refused for an object that has any.
	PropertyTags PropertySet = 1 << iota
	PropertyStorageClass
	PropertyEncryption
	// PropertyLock refuses the write if the default retention of its bucket is less strict than the source's Object Lock.
	PropertyLock

	AllProperties = PropertyTags | PropertyStorageClass | PropertyEncryption | PropertyLock
)

// Inheritance makes a worker read properties from an object in the store, and send them with a write. The zero value
// inherits nothing.
type Inheritance struct {
	Path Path
	// IfMatch is required. The write fails with ErrSourceChanged unless the object at Path matches it.
	IfMatch    string
	Properties PropertySet
}

// ErrSourceChanged is the failure of an Inheritance's condition, as opposed to one on the path that is written.
var ErrSourceChanged = &Error{"SourceChanged", 412, "the object whose properties the write inherits has changed"}
