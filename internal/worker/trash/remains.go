package trash

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// purgeRemains follows the purge of the listed copies of a shard. It removes whatever else has a selected name or its bytes, or fails.
func (t *Trash) purgeRemains(ctx context.Context, caller *auth.Key, request native.TrashPageRequest, confirmer object.Confirmer) error {
	locations, err := t.listLocations(ctx, request.Prefix.Bucket())
	for _, location := range locations {
		s := getShard(location, request.ShardIndex)
		if s.canEmbed(request.Prefix) { // A copy in progress fails, and so does its mutation.
			err = cmp.Or(err, t.abortUploads(ctx, object.Path(s)+request.Prefix, confirmer, func(upload object.PendingUpload) bool {
				stored, ok := s.parseName(upload.Path, object.Fingerprint{})
				return ok && isSelected(caller, &request, s.getEmbeddedPath(stored))
			}))
		}
		err = cmp.Or(err, t.purgeRecords(ctx, caller, &request, s, confirmer), t.checkVersions(ctx, caller, &request, location))
	}
	return err
}

// purgeRecords removes the selected records that have no copy, because that has failed or is unfinished.
func (t *Trash) purgeRecords(ctx context.Context, caller *auth.Key, request *native.TrashPageRequest, s shard, confirmer object.Confirmer) error {
	var previous storedObject
	for stored, err := range t.newLister().listObjects(ctx, s, s.getHashedPrefix(request.Prefix.Bucket()), "") {
		if err != nil {
			return err
		}
		name := object.Path(strings.TrimSuffix(string(stored.name), recordSuffix))
		hasCopy := name == previous.name
		if previous = stored; !stored.isRecord || hasCopy {
			continue
		}
		path, err := t.readRecord(ctx, name)
		if err == nil && isSelected(caller, request, path) {
			if err = object.ConfirmClient(ctx, confirmer); err == nil {
				err = t.abortUploads(ctx, name, object.LocalCaller, func(upload object.PendingUpload) bool { return upload.Path == name })
			}
			if err == nil { // A copy that is stored after the second DELETE writes its record again.
				err = cmp.Or(t.deleteObject(ctx, stored.name), t.deleteObject(ctx, name))
			}
		}
		if err != nil && !errors.Is(err, object.ErrNotFound) {
			return err
		}
	}
	return nil
}

// checkVersions fails while the store keeps a deleted copy that request can select. The name of a hashed copy does not tell that.
func (t *Trash) checkVersions(ctx context.Context, caller *auth.Key, request *native.TrashPageRequest, location object.Path) error {
	versioning, err := t.config.Store.GetVersioning(ctx, location.Bucket())
	_, isVersioned := t.versionedBuckets.Load(location.Bucket())
	if err != nil && !errors.Is(err, object.ErrAccessDenied) { // That permission is optional.
		return err
	}
	if versioning.Status == "" && !isVersioned {
		return nil
	}
	s := getShard(location, request.ShardIndex)
	prefixes := []object.Path{s.getHashedPrefix(request.Prefix.Bucket())}
	if s.canEmbed(request.Prefix) {
		prefixes = append(prefixes, object.Path(s)+request.Prefix)
	}
	remainingCount := 0
	for _, prefix := range prefixes {
		if err := t.waitForRateLimit(ctx, prefix); err != nil {
			return err
		}
		if err := t.config.Store.VisitDeletedVersions(ctx, prefix, func(name object.Path) {
			if stored, ok := s.parseName(name, object.Fingerprint{}); ok && (stored.isHashed || isSelected(caller, request, s.getEmbeddedPath(stored))) {
				remainingCount++
			}
		}); err != nil {
			return err
		}
	}
	if remainingCount > 0 {
		return ErrVersionsRemain.Withf("bucket %s has versioning, and keeps noncurrent versions or delete markers of the copies under s3://%s%s/: "+
			"delete them at the store or wait for its lifecycle rule, and run the purge again", location.Bucket(), location, object.TrashDirectory)
	}
	return nil
}

// ErrVersionsRemain means that a purge has deleted the copies, but the store keeps versions of them.
var ErrVersionsRemain = &object.Error{Code: "TrashVersionsRemain", Status: 409}
