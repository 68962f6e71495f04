package transfer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// DeleteOptions are the options of Batch.Delete.
type DeleteOptions struct {
	// IsRecursive takes the path for a directory, and deletes every object under it.
	IsRecursive bool
	Retention   client.Retention
}

// Delete adds the deletion of the object or the directory at path.
func (b *Batch) Delete(path object.Path, options DeleteOptions) {
	submit := func(path object.Path, _ string, version object.Fingerprint) {
		b.submit(config.FormatRemotePath(path), 0, func(progress *progressCounter) error {
			progress.add(version.Size)
			return b.client.DeleteWith(b.ctx, path, client.DeleteOptions{Retention: options.Retention})
		})
		b.foundBytes.Add(version.Size)
	}
	// The syncs keep a recent direct write from surviving a deletion that reports success.
	if options.IsRecursive {
		if slices.ContainsFunc(b.deletedDirectories, config.ToDirectory(path).HasPrefix) {
			return
		}
		b.deletedDirectories = append(b.deletedDirectories, config.ToDirectory(path))
		err := b.syncPath(path, true)
		if err == nil {
			err = b.walkMarkersFirst(config.ToDirectory(path), submit)
		}
		b.reportFailure(config.FormatRemotePath(path), err)
		return
	}
	version, err := b.statObject(path)
	if errors.Is(err, object.ErrNotFound) && b.client.Sync(b.ctx, path) == nil {
		version, err = b.statObject(path)
	}
	if err == nil {
		submit(path, "", version)
	}
	b.reportFailure(config.FormatRemotePath(path), err)
}

// walkMarkersFirst is walkObjects for deletions. It visits the other objects once the commit markers are gone.
func (b *Batch) walkMarkersFirst(directory object.Path, submit func(object.Path, string, object.Fingerprint)) error {
	versionByMarker := map[object.Path]object.Fingerprint{}
	err := b.walkObjects(directory, func(path object.Path, _ string, version object.Fingerprint) {
		if b.order.GetStage(path) > 0 {
			versionByMarker[path] = version
		}
	})
	if err != nil {
		return err
	}
	markers := slices.Collect(maps.Keys(versionByMarker))
	for _, group := range groupForDeleting(b.order, markers, func(path object.Path) object.Path { return path }) {
		b.unfinished.Wait()
		failureCount := b.failureCount.Load()
		for _, path := range group {
			submit(path, "", versionByMarker[path])
		}
		b.unfinished.Wait()
		if b.failureCount.Load() > failureCount {
			return errors.New("the other objects were kept, because a commit marker could not be deleted")
		}
	}
	if err = b.walkObjects(directory, submit); errors.Is(err, errNoObject) {
		return nil
	}
	return err
}

// DeleteVersion makes path absent, or returns object.ErrPreconditionFailed if the store holds another version than
// etag. On a store that has no conditional DELETE, the comparison and the deletion are separate requests.
func DeleteVersion(ctx context.Context, c *client.Client, path object.Path, etag object.ETag, retention client.Retention) error {
	return ignoreNotFound(deleteIfMatch(ctx, c, path, etag, client.DeleteOptions{Retention: retention}))
}

// deleteIfMatch returns object.ErrNotFound if path was already absent.
func deleteIfMatch(ctx context.Context, c *client.Client, path object.Path, etag object.ETag, options client.DeleteOptions) error {
	conditional := options
	conditional.Conditions.IfMatch = etag.Quoted()
	err := c.DeleteWith(ctx, path, conditional)
	if errors.Is(err, object.ErrNotImplemented) {
		err = compareAndDelete(ctx, c, path, etag, options)
	}
	return err
}

func compareAndDelete(ctx context.Context, c *client.Client, path object.Path, etag object.ETag, options client.DeleteOptions) error {
	current, err := statCurrentVersion(ctx, c, path)
	if err != nil {
		return err
	}
	if current.ETag != etag {
		return object.ErrPreconditionFailed
	}
	options.Conditions.IfMatch = "*" // The worker evaluates this one itself.
	return c.DeleteWith(ctx, path, options)
}

func statCurrentVersion(ctx context.Context, c *client.Client, path object.Path) (object.Fingerprint, error) {
	if err := c.Sync(ctx, path); err != nil {
		return object.Fingerprint{}, err
	}
	return c.Stat(ctx, path)
}

// ConfirmDeletion returns nil if a DeleteVersion of etag that is unanswered, or whose outcome is unknown, may count as a
// success. Absence alone does not show that its request has ended, so the owner of path must first know of that request.
// The error is object.ErrPreconditionFailed if path exists.
func ConfirmDeletion(ctx context.Context, c *client.Client, path object.Path, etag object.ETag) error {
	_, err := recordAbandonedDelete(ctx, c, path, etag)
	if err != nil {
		return err
	}
	if _, err = statCurrentVersion(ctx, c, path); err == nil {
		return object.ErrPreconditionFailed
	}
	return ignoreNotFound(err)
}

// confirmOwnDeletion is ConfirmDeletion, but also fails if the owner knows that another request has deleted that version.
func confirmOwnDeletion(ctx context.Context, c *client.Client, path object.Path, etag object.ETag) error {
	if err := ConfirmDeletion(ctx, c, path, etag); err != nil {
		return err
	}
	// Only an answer that follows the absence covers the delete that has caused it.
	isOvertaken, err := recordAbandonedDelete(ctx, c, path, etag)
	if isOvertaken {
		return object.ErrPreconditionFailed.Withf("another request has deleted the version %s", etag.Quoted())
	}
	return err
}

func recordAbandonedDelete(ctx context.Context, c *client.Client, path object.Path, etag object.ETag) (isOvertaken bool, err error) {
	request := native.AbandonedRequest{Path: path, ETag: etag, IsDelete: true}
	err = clientrouter.Get(c).CallOwner(ctx, path, func(owner *native.Remote) (err error) {
		isOvertaken, err = native.CallMethod[bool](ctx, owner, native.RecordAbandonedRequestCall, request)
		return err
	})
	return isOvertaken, err
}

// IsVersionSafe reports whether the owner of path has confirmed that no late request can destroy the version etag. Only then
// may a write that has failed with object.ErrInternal count as a success because the store holds it.
func IsVersionSafe(ctx context.Context, c *client.Client, path object.Path, etag object.ETag) bool {
	var isAtRisk bool
	err := clientrouter.Get(c).CallOwner(ctx, path, func(owner *native.Remote) (err error) {
		isAtRisk, err = native.CallMethod[bool](ctx, owner, native.FindAbandonedRequestCall, native.AbandonedRequest{Path: path, ETag: etag})
		return err
	})
	return err == nil && !isAtRisk
}
