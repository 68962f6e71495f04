package fuse

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// S3 dates a multipart upload from its start. So a stream counts only while it is younger than maxStreamAge plus the time of
// its bytes at minStreamRate (bytes per second). A log that grows for days is uploaded again, and gets the time of its close.
const (
	maxStreamAge  = 5 * time.Minute
	minStreamRate = 10 << 20
)

// streamWriteLocked follows a write to the spool, and its markChanged.
func (f *fileSystem) streamWriteLocked(s *sharedFile, offset int64, length int) {
	if s.stream == nil && s.needsParts() && s.canStream() {
		options, _ := s.newPutOptions(planUpload(s.describe(nil), causeInDoubt))
		s.stream = f.newUploadStream(s, client.PutOptions{Attributes: transfer.InferAttributes(s.owner.path), Retention: options.Retention})
		s.stream.recordWrite(0, min(s.unstreamedCount, offset), s.size.Load())
	}
	switch {
	case s.stream == nil:
		s.unstreamedCount += int64(length)
	case s.stream.path != s.owner.path:
		s.dropStream()
	default:
		s.stream.recordWrite(offset, offset+int64(length), s.size.Load())
	}
}

// needsParts reports whether the content is too large for one request, and small enough for a stream.
func (s *sharedFile) needsParts() bool {
	lastIndex, _, _, ok := client.FindPart(max(s.size.Load()-1, 0))
	return ok && lastIndex > 0
}

// canStream reports whether the attributes of the next upload are known in advance. Those of a change in place or an append
// are read or chosen at its end.
func (s *sharedFile) canStream() bool {
	needsAppendID := s.hasAppend && !s.mayReplaceAnyVersion()
	return s.owner.path != "" && !s.keepsAttributes && !needsAppendID && !s.isChangedInPlace()
}

func (s *sharedFile) dropStream() {
	if s.stream != nil {
		s.stream.cancel()
	}
	s.stream, s.unstreamedCount = nil, 0
}

// sendContentLocked makes one attempt to store the content with options. It ends the stream, whatever the outcome.
func (f *fileSystem) sendContentLocked(s *sharedFile, options client.PutOptions) (etag object.ETag, err error) {
	finishOverwrite := f.directoryTimes.beginOverwrite(s.owner.path, s.base, s.createdAt)
	defer func() { finishOverwrite(etag) }()
	etag, err = f.commitStreamLocked(s, options)
	s.dropStream()
	if errors.Is(err, errStreamLost) {
		return transfer.Upload(context.Background(), f.Client, s.owner.path, s.newSpoolReader(), options)
	}
	return etag, err
}

func (f *fileSystem) commitStreamLocked(s *sharedFile, options client.PutOptions) (etag object.ETag, err error) {
	u, size := s.stream, s.size.Load()
	if u == nil || u.path != s.owner.path || !s.needsParts() || !s.canStream() ||
		time.Since(u.startedAt) > maxStreamAge+time.Duration(size/minStreamRate)*time.Second {
		return etag, errStreamLost
	}
	etags, err := u.sendRemainingParts(size)
	if err == nil {
		err = f.checkStreamIsLatest(u)
	}
	if err == nil {
		etag, err = u.commit(etags, options)
	}
	// A lifecycle rule can have aborted the upload, or a late attempt can have replaced a part.
	isRejected := err != nil && object.ToError(err).Status == http.StatusBadRequest
	if isRejected || errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrConflict) {
		err = errStreamLost
	}
	return etag, err
}

// checkStreamIsLatest returns errStreamLost if the path may have been written since the start of u. S3 can let the write that
// started last win, so the content then needs a new upload.
func (f *fileSystem) checkStreamIsLatest(u *uploadStream) error {
	version, err := f.statCurrentFile(u.path)
	if isOutage(err) {
		return object.ErrUnavailable.Withf("cannot check the version that the upload would replace: %v", err)
	}
	if isSame := version == u.base || (!u.hasExactBase && version.ETag == u.base.ETag); err != nil || !isSame {
		return errStreamLost
	}
	return nil
}
