package fuse

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// contentDigest identifies the bytes of a version.
type contentDigest struct {
	size int64
	hash [sha256.Size]byte
}

func computeDigest(content io.Reader) (contentDigest, error) {
	hash := sha256.New()
	size, err := io.Copy(hash, content)
	return contentDigest{size, [sha256.Size]byte(hash.Sum(nil))}, err
}

const (
	userMetadataPrefix = "x-amz-meta-"
	// appendIDAttribute tells the upload of an append from another client's append of the same bytes.
	appendIDAttribute = userMetadataPrefix + "ringcache-append-id"
	// maxUserMetadataSize is S3's limit on the names and values of an object's user metadata.
	maxUserMetadataSize = 2 << 10
)

// addAppendID returns attributes with appendID, or unchanged if that would exceed maxUserMetadataSize.
func addAppendID(attributes object.Attributes, appendID string) object.Attributes {
	headers, size := maps.Collect(attributes.All()), 0
	headers[appendIDAttribute] = appendID
	for name, value := range headers {
		if strings.HasPrefix(name, userMetadataPrefix) {
			size += len(name) + len(value)
		}
	}
	if extended, err := object.NewAttributes(headers); err == nil && size <= maxUserMetadataSize {
		return extended
	}
	return attributes
}

// uploadIdentity identifies the version that an upload creates.
type uploadIdentity struct {
	contentDigest
	// appendID is empty unless the upload has an append.
	appendID string
}

// uncertainUploads are the uploads since the last stored one that the store may have applied, or may still apply.
type uncertainUploads struct {
	// err is the failure of the last one.
	err     error
	uploads []uploadIdentity
}

// recordUncertainUpload returns the zero value if the spool cannot be read.
func (s *sharedFile) recordUncertainUpload(uploadErr error, appendID string) uploadIdentity {
	s.uncertain.err = uploadErr
	digest, err := computeDigest(s.newSpoolReader())
	if err != nil {
		return uploadIdentity{}
	}
	upload := uploadIdentity{digest, appendID}
	if !slices.Contains(s.uncertain.uploads, upload) {
		s.uncertain.uploads = append(s.uncertain.uploads, upload)
	}
	return upload
}

// adoptUploadLocked makes version the base if it is that of an uncertain upload, which it returns.
//
// Another client may have stored equal bytes. Building on them loses nothing of its write, with two exceptions: an
// exclusive creation would succeed twice, and two equal appends would count as one. So an append needs its ID too.
func (f *fileSystem) adoptUploadLocked(s *sharedFile, version object.Fingerprint) (_ uploadIdentity, isAdopted bool) {
	hasSize := func(upload uploadIdentity) bool { return upload.size == version.Size }
	if !version.Exists() || (s.isExclusive && !s.mayReplaceAnyVersion()) || !slices.ContainsFunc(s.uncertain.uploads, hasSize) {
		return uploadIdentity{}, false
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	info, err := f.Client.Head(ctx, s.owner.path)
	if err != nil || info.ETag != version.ETag {
		return uploadIdentity{}, false
	}
	stored := f.Client.OpenVersion(context.Background(), s.owner.path, version)
	defer stored.Close()
	digest, err := computeDigest(stored)
	index := slices.IndexFunc(s.uncertain.uploads, func(upload uploadIdentity) bool {
		return upload.contentDigest == digest && (upload.appendID == "" || upload.appendID == info.Attributes.Get(appendIDAttribute))
	})
	if err != nil || index < 0 {
		return uploadIdentity{}, false
	}
	upload := s.uncertain.uploads[index]
	// The other uploads require the previous base.
	s.uncertain = uncertainUploads{}
	f.directoryTimes.beginOverwrite(s.owner.path, s.base, s.createdAt)(version.ETag)
	f.setBaseLocked(s, version)
	return upload, true
}

// adoptCurrentUploadLocked is adoptUploadLocked for the version that the store holds.
func (f *fileSystem) adoptCurrentUploadLocked(s *sharedFile) (_ uploadIdentity, isAdopted bool) {
	if s.uncertain.err == nil {
		return uploadIdentity{}, false
	}
	version, err := f.statCurrentFile(s.owner.path)
	if err != nil || version.ETag == s.base.ETag {
		return uploadIdentity{}, false
	}
	return f.adoptUploadLocked(s, version)
}

// statOpenPathLocked is statFile, but keeps an uncertain upload of p's file from counting as another client's write.
func (f *fileSystem) statOpenPathLocked(p *openPath) (object.Fingerprint, error) {
	version, err := f.statFile(p.path)
	if p.file != nil && !p.file.isCurrent(version) {
		f.adoptUploadLocked(p.file, version)
	}
	return version, err
}
