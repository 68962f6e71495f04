package fuse

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"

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

// uncertainUploads are the uploads since the last stored one that the store may have applied, or may still apply.
type uncertainUploads struct {
	// err is the failure of the last one.
	err     error
	digests []contentDigest
	// writtenThrough are those of digests whose worker may have seen the upload succeed.
	writtenThrough []contentDigest
}

// recordUncertainUpload returns the digest of the content, or the zero value if the spool cannot be read.
func (s *sharedFile) recordUncertainUpload(uploadErr error, mayBeWrittenThrough bool) contentDigest {
	s.uncertain.err = uploadErr
	digest, err := computeDigest(s.newSpoolReader())
	if err != nil {
		return contentDigest{}
	}
	if !slices.Contains(s.uncertain.digests, digest) {
		s.uncertain.digests = append(s.uncertain.digests, digest)
	}
	if mayBeWrittenThrough && !slices.Contains(s.uncertain.writtenThrough, digest) {
		s.uncertain.writtenThrough = append(s.uncertain.writtenThrough, digest)
	}
	return digest
}

// adoptUploadLocked makes version the base if it has the bytes of an uncertain upload, and returns their digest.
//
// Another client may have stored equal bytes. Building on them loses nothing of its write, with two exceptions: an
// exclusive creation would succeed twice, and two equal appends would count as one. So an append that was written
// through the cache is another client's, unless a worker may have seen this file's upload succeed.
func (f *fileSystem) adoptUploadLocked(s *sharedFile, version object.Fingerprint) (_ contentDigest, isAdopted bool) {
	hasSize := func(digest contentDigest) bool { return digest.size == version.Size }
	if !version.Exists() || s.isExclusive && !s.isOverwrite() || !slices.ContainsFunc(s.uncertain.digests, hasSize) {
		return contentDigest{}, false
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	candidates := s.uncertain.digests
	if s.hasAppend && !s.isOverwrite() && f.WasWrittenThrough(ctx, s.owner.path, object.Fingerprint{ETag: version.ETag}) {
		candidates = s.uncertain.writtenThrough
	}
	if !slices.ContainsFunc(candidates, hasSize) {
		return contentDigest{}, false
	}
	stored := f.Client.OpenVersion(context.Background(), s.owner.path, version)
	defer stored.Close()
	digest, err := computeDigest(stored)
	if err != nil || !slices.Contains(candidates, digest) {
		return contentDigest{}, false
	}
	// The other uploads require the previous base.
	s.uncertain = uncertainUploads{}
	f.setBaseLocked(s, version)
	return digest, true
}

// adoptCurrentUploadLocked is adoptUploadLocked for the version that the store holds.
func (f *fileSystem) adoptCurrentUploadLocked(s *sharedFile) (_ contentDigest, isAdopted bool) {
	if s.uncertain.err == nil {
		return contentDigest{}, false
	}
	version, err := f.statCurrentFile(s.owner.path)
	if err != nil || version.ETag == s.base.ETag {
		return contentDigest{}, false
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
