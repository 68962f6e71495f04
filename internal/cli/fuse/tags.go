package fuse

import (
	"errors"
	"syscall"

	"github.com/loxbridge/ringcache/internal/object"
)

// checkHandleChangeLocked is checkUntaggedLocked for a change through h, whose failure persists for h alone.
//
// It exempts O_RDWR, except for an append. SQLite changes its files through such descriptors in order to read them, as when it
// rolls back a journal or resets its WAL index, so a refusal would make the database unreadable.
func (f *fileSystem) checkHandleChangeLocked(h *handle, isAppend bool) error {
	if h.tagError == nil && (isAppend || h.description.accessMode != syscall.O_RDWR) {
		h.tagError = f.checkUntaggedLocked(h.file)
	}
	return h.tagError
}

// checkUntaggedLocked returns EPERM if the first change of s would replace a tagged object, since no upload carries tags.
// A permanent failure to read them allows the change: otherwise workers without s3:GetObjectTagging would fail every append.
func (f *fileSystem) checkUntaggedLocked(s *sharedFile) error {
	if s.wasChanged || !s.base.Exists() || s.owner.path == "" {
		return nil
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	tags, err := f.ListTags(ctx, s.owner.path)
	switch {
	case len(tags) > 0:
		f.Logger.Error("refused a change in place, which would drop the object's tags", "path", s.owner.path, "tag_count", len(tags))
		return syscall.EPERM
	case err == nil, errors.Is(err, object.ErrNotFound): // The download reports a deleted base.
		return nil
	case ctx.Err() != nil, isTransient(object.ToError(err)):
		return err
	}
	f.Logger.Warn("cannot read the object's tags, so a change in place drops any that it has", "path", s.owner.path, "error", err)
	return nil
}
