package storage

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// An object's storage class, encryption and tags are stored among its attributes, under the names of their request headers.

const (
	maxUserMetadataSize = 2048
	maxTagCount         = 10
	defaultKMSKeyID     = "arn:aws:kms:us-east-1:000000000000:key/emulator"
)

// EncryptionHeaders are the attributes of an object under the default encryption SSE-KMS.
const EncryptionHeaders object.Attributes = object.HeaderEncryption + ": " + object.EncryptionKMS + "\r\n" +
	object.HeaderKMSKeyID + ": " + defaultKMSKeyID + "\r\n"

// completeAttributes validates options, and returns what is stored with the object: its attributes with S3's default
// Content-Type, and its properties with the default encryption.
func (s *Storage) completeAttributes(options *object.PutOptions) (object.Attributes, error) {
	headers, userMetadataSize := map[string]string{"content-type": "binary/octet-stream"}, 0
	for name, value := range options.Attributes.All() {
		if !object.IsSetByStore(name) && name != object.HeaderTags { // A copy does not inherit those with its attributes.
			headers[name] = value
		}
		if userName, isUserMetadata := strings.CutPrefix(name, "x-amz-meta-"); isUserMetadata {
			userMetadataSize += len(userName) + len(value)
		}
	}
	if userMetadataSize > maxUserMetadataSize {
		return "", errMetadataTooLarge.Withf("user metadata has %d bytes, the limit is %d", userMetadataSize, maxUserMetadataSize)
	}
	properties := options.Properties
	if err := validateProperties(&properties); err != nil {
		return "", err
	}
	if s.IsEncrypting.Load() {
		properties.Encryption.Algorithm = cmp.Or(properties.Encryption.Algorithm, object.EncryptionKMS)
	}
	if properties.Encryption.UsesKMS() {
		properties.Encryption.KMSKeyID = cmp.Or(properties.Encryption.KMSKeyID, defaultKMSKeyID)
	}
	if properties.StorageClass == object.StorageClassStandard.String() {
		properties.StorageClass = ""
	}
	properties.ACL, properties.Encryption.KMSContext = "", "" // No read returns them.
	maps.Insert(headers, properties.Headers())
	return object.NewAttributes(headers)
}

func validateProperties(properties *object.Properties) error {
	class, encryption := properties.StorageClass, properties.Encryption
	switch {
	case class != "" && object.ParseStorageClass(class).String() != class:
		return errInvalidStorageClass.Withf("storage class %q is not one that S3 defines", class)
	case !slices.Contains([]string{"", object.EncryptionS3, object.EncryptionKMS, "aws:kms:dsse"}, encryption.Algorithm):
		return object.ErrInvalidArgument.Withf("%s is %q, expected AES256, aws:kms or aws:kms:dsse", object.HeaderEncryption, encryption.Algorithm)
	case encryption.KMSKeyID != "" && !encryption.UsesKMS():
		return object.ErrInvalidArgument.Withf("%s needs %s: aws:kms", object.HeaderKMSKeyID, object.HeaderEncryption)
	}
	_, err := decodeTags(properties.Tags)
	return err
}

// decodeTags returns the tags of an x-amz-tagging header in the order of their keys.
func decodeTags(header string) (tags []object.Tag, _ error) {
	values, err := url.ParseQuery(header)
	if err != nil || len(values) > maxTagCount {
		return nil, errInvalidTag.Withf("%s is %q, expected at most %d URL-encoded pairs", object.HeaderTags, header, maxTagCount)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if len(values[key]) > 1 {
			return nil, errInvalidTag.Withf("the tag key %q is repeated", key)
		}
		tags = append(tags, object.Tag{Key: key, Value: values.Get(key)})
	}
	return tags, nil
}

// ListTags implements object.Catalog.
func (s *Storage) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	info, err := s.Head(ctx, path)
	if err != nil {
		return nil, err
	}
	return decodeTags(info.Attributes.Get(object.HeaderTags))
}

// ReplaceTagsWithCount returns the headers of a read of an object with the stored attributes.
func ReplaceTagsWithCount(attributes object.Attributes) object.Attributes {
	header := attributes.Get(object.HeaderTags)
	if header == "" {
		return attributes
	}
	tags, _ := decodeTags(header) // The write has validated them.
	return attributes.Without(func(name, _ string) bool { return name == object.HeaderTags }).
		With("x-amz-tagging-count", strconv.Itoa(len(tags)))
}

// applyEncryption reports the encryption in attributes, and gives body the random ETag of SSE-KMS if that applies.
func applyEncryption(ctx context.Context, attributes object.Attributes, body *record) {
	if body != nil && attributes.GetProperties().Encryption.UsesKMS() {
		rand.Read(body.ETag.Digest[:])
	}
	object.ReportEncryption(ctx, attributes.Without(func(name, _ string) bool { return !object.IsEncryptionHeader(name) }))
}
