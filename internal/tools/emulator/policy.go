package emulator

import (
	"fmt"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

var (
	errArchived = &object.Error{
		Code: "InvalidObjectState", Status: 403, Message: "the object is archived and must be restored first",
	}
	errExpiredToken = &object.Error{Code: "ExpiredToken", Status: 400, Message: "the session token has expired"}
)

func (e *Emulator) checkSessionToken(token string) error {
	if token != "" && token == e.limits.Load().ExpiredToken {
		return errExpiredToken
	}
	return nil
}

func (r request) checkListPermission() error {
	listable := r.limits.Load().ListablePrefixes
	if listable == "" || r.isControl || listable.findPrefix(r.path) != "" {
		return nil
	}
	return object.ErrAccessDenied.Withf("s3:ListBucket is not allowed for %q", r.path)
}

func (e *Emulator) isArchived(path object.Path) bool {
	return e.limits.Load().ArchivedPrefixes.findPrefix(path) != ""
}

// isUnreadable reports whether info, the stored version of path, is archived.
func (r request) isUnreadable(path object.Path, info object.Info) bool {
	return info.Exists() && (r.isArchived(path) || info.Attributes.GetStorageClass().IsArchived())
}

// checkCopySource rejects an archived object. The copy reports every other error.
func (r request) checkCopySource(path object.Path) error {
	if info, _ := r.storage.Head(r.ctx, path); r.isUnreadable(path, info) {
		return errArchived
	}
	return nil
}

// addResponseHeaders returns the stored info of the request's path as a read reports it.
func (r request) addResponseHeaders(info object.Info) object.Info {
	if !info.Exists() || r.operation == s3server.Unknown { // A copy on another shard needs the tags.
		return info
	}
	info.Attributes = storage.ReplaceTagsWithCount(info.Attributes)
	if r.isArchived(r.path) {
		info.Attributes = info.Attributes.WithStorageClass(object.StorageClassGlacier)
	}
	if r.limits.Load().VersionedPrefixes.findPrefix(r.path) != "" {
		versionID := fmt.Sprintf("%x.%x", object.HashVersion(r.path, info.ETag), info.LastModified)
		info.Attributes = info.Attributes.With("x-amz-version-id", versionID)
	}
	return info
}

func (e *Emulator) setStorageClasses(bucket string, compact storage.CompactPage) (storage.CompactPage, error) {
	if e.limits.Load().ArchivedPrefixes == "" {
		return compact, nil
	}
	page, err := compact.Expand()
	var classified object.Entries
	for entry := range page.Entries.All() {
		if !entry.IsPrefix() && e.isArchived(object.NewPath(bucket, entry.Key)) {
			entry.StorageClass = object.StorageClassGlacier
		}
		classified = classified.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
	}
	page.Entries = classified
	return storage.NewLiteralPage(page), err
}
