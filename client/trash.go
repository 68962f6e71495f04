package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// TrashEntry is a copy of a version that was deleted or overwritten. It has the fields Path, ID, Size, Reason, RetainedAt
// and ExpiresAt.
type TrashEntry = native.TrashEntry

// RestoreOptions are the options of Client.RestoreFromTrash.
type RestoreOptions struct {
	// ID selects a copy. The default is the newest. If that has the reason "replaced", it replaces its own path only by its ID:
	// the call can be meant to undo the restore that has made that copy, or to repeat it.
	ID string
	// Destination is where the copy is written. The default is its own path. A final slash makes it a directory,
	// in which the copy keeps its name.
	Destination Path
	// Replace permits an existing destination, whose version is first copied to the trash.
	Replace bool
}

// ListTrash returns the copies of path and of the objects in the directory of that name: "b/users/42" does not select
// "b/users/420/file". They are ordered by path, and from the oldest to the newest.
// Like the other calls of the trash, it needs a read-write grant.
func (c *Client) ListTrash(ctx context.Context, path Path) ([]TrashEntry, error) {
	var entries []TrashEntry
	if err := c.visitTrash(ctx, native.ListTrashCall, path, func(page []TrashEntry) { entries = append(entries, page...) }); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, native.CompareTrashEntries)
	return entries, nil
}

// PurgeTrash permanently deletes the copies that ListTrash returns for path, and returns their number and total size.
// It first waits for the copies in progress. If one of them can still be stored, it deletes the others and returns ErrUnavailable.
func (c *Client) PurgeTrash(ctx context.Context, path Path) (copyCount, byteCount int64, err error) {
	waitErr := c.router.WaitForTrashCopies(ctx, path)
	err = c.visitTrash(ctx, native.PurgeTrashCall, path, func(page []TrashEntry) {
		for _, entry := range page {
			copyCount, byteCount = copyCount+1, byteCount+entry.Size
		}
	})
	return copyCount, byteCount, cmp.Or(err, waitErr)
}

// visitTrash reads the shards in parallel, and calls visit for one page at a time. The failure of a shard stops no other.
func (c *Client) visitTrash(ctx context.Context, callName string, prefix Path, visit func([]TrashEntry)) error {
	var mutex sync.Mutex
	var group errgroup.Group
	for shardIndex := range native.TrashShardCount {
		group.Go(func() error {
			return c.router.VisitTrashShard(ctx, callName, native.TrashPageRequest{Prefix: prefix, ShardIndex: shardIndex}, func(page []TrashEntry) {
				mutex.Lock()
				defer mutex.Unlock()
				visit(page)
			})
		})
	}
	return group.Wait()
}

// RestoreFromTrash writes a copy of path back, and returns its entry. The copy stays in the trash. The error is ErrNotFound
// without such a copy, and ErrPreconditionFailed if the destination exists without options.Replace, or changes meanwhile.
// ErrInternal means that the copy may have been restored.
func (c *Client) RestoreFromTrash(ctx context.Context, path Path, options RestoreOptions) (TrashEntry, error) {
	entry, err := c.findTrashEntry(ctx, path, options.ID)
	if err != nil {
		return TrashEntry{}, err
	}
	destination := cmp.Or(options.Destination, path)
	if strings.HasSuffix(string(destination), "/") {
		destination += path[strings.LastIndexByte(string(path), '/')+1:]
	}
	if options.Replace && options.ID == "" && destination == path && entry.Reason == object.RetainReplaced.String() {
		return TrashEntry{}, object.ErrInvalidArgument.Withf("the newest copy of s3://%s, with ID %s, is the version that an earlier restore "+
			"has replaced or tried to replace; select a copy by its ID", path, entry.ID)
	}
	if err := c.Sync(ctx, destination); err != nil {
		return TrashEntry{}, err
	}
	current, err := c.Stat(ctx, destination)
	switch {
	case err != nil && !errors.Is(err, ErrNotFound):
		return TrashEntry{}, err
	case current.Exists() && !options.Replace:
		return TrashEntry{}, object.ErrPreconditionFailed.Withf("s3://%s exists", destination)
	}
	_, err = c.router.RestoreFromTrash(ctx, native.RestoreRequest{Path: path, ID: entry.ID, Destination: destination, ReplacedETag: current.ETag})
	if err != nil {
		return TrashEntry{}, err
	}
	return entry, nil
}

// findTrashEntry returns the newest copy of path if id is empty.
func (c *Client) findTrashEntry(ctx context.Context, path Path, id string) (TrashEntry, error) {
	if err := path.Validate(); err != nil {
		return TrashEntry{}, err
	}
	var entries []TrashEntry
	request := native.TrashPageRequest{Prefix: path, IsExact: true, ShardIndex: native.GetTrashShard(path)}
	err := c.router.VisitTrashShard(ctx, native.ListTrashCall, request, func(page []TrashEntry) { entries = append(entries, page...) })
	if err != nil {
		return TrashEntry{}, err
	}
	if len(entries) == 0 {
		return TrashEntry{}, object.ErrNotFound.Withf("the trash has no copy of s3://%s", path)
	}
	if id == "" {
		return slices.MaxFunc(entries, native.CompareTrashEntries), nil
	}
	if index := slices.IndexFunc(entries, func(entry TrashEntry) bool { return entry.ID == id }); index >= 0 {
		return entries[index], nil
	}
	return TrashEntry{}, object.ErrNotFound.Withf("the trash has no copy of s3://%s with ID %q", path, id)
}
