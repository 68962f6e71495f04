package object

import "slices"

// StorageClass is the tier in which the store keeps an object. The zero value is STANDARD. It is not part of a version:
// a lifecycle rule changes it and leaves the Fingerprint as it is.
type StorageClass uint8

// storageClassNames is indexed by StorageClass. The indexes are part of the native protocol, so a name is only appended.
var storageClassNames = [...]string{
	"STANDARD", "GLACIER", "DEEP_ARCHIVE", "GLACIER_IR", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING",
	"REDUCED_REDUNDANCY",
	"OUTPOSTS", "SNOW", "EXPRESS_ONEZONE", "FSX_OPENZFS", "FSX_ONTAP",
}

// The storage classes that the code refers to.
const (
	StorageClassStandard StorageClass = iota
	StorageClassGlacier
	StorageClassDeepArchive
	StorageClassIntelligentTiering StorageClass = 6
)

// The attributes that the store sets, and changes without a write.
const (
	AttributeStorageClass  = "x-amz-storage-class"
	AttributeRestore       = "x-amz-restore"
	AttributeArchiveStatus = "x-amz-archive-status"
)

// ParseStorageClass returns STANDARD for an empty name, and for one that Amazon S3 does not define.
func ParseStorageClass(name string) StorageClass {
	return StorageClass(max(slices.Index(storageClassNames[:], name), 0))
}

// String returns the name in the S3 API.
func (c StorageClass) String() string {
	if int(c) >= len(storageClassNames) {
		c = StorageClassStandard
	}
	return storageClassNames[c]
}

// IsArchived reports whether objects of the class must be restored before they can be read.
func (c StorageClass) IsArchived() bool {
	return c == StorageClassGlacier || c == StorageClassDeepArchive
}

// GetStorageClass returns the class that a HEAD or GET reported.
func (a Attributes) GetStorageClass() StorageClass {
	return ParseStorageClass(a.Get(AttributeStorageClass))
}

// AreVolatile reports whether a restore can change the attributes while the object's entry in a listing stays the same.
// Such attributes are never cached.
func (a Attributes) AreVolatile() bool {
	return a.GetStorageClass().IsArchived() || a.Get(AttributeArchiveStatus) != "" || a.Get(AttributeRestore) != ""
}

// WithStorageClass returns the attributes after a lifecycle transition to class. No transition leads to STANDARD.
func (a Attributes) WithStorageClass(class StorageClass) Attributes {
	if class == StorageClassStandard || class == a.GetStorageClass() {
		return a
	}
	return a.With(AttributeStorageClass, class.String())
}
