package trash

import (
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// defaultMaxPageSize is the most entries that one call lists or purges.
const defaultMaxPageSize = 1000

// Register adds the calls of t to server. Any worker serves them.
func (t *Trash) Register(server *native.Server, writer *writethrough.Writer) {
	native.RegisterMethod(server, native.ListTrashCall, auth.Read, t.listPage)
	native.RegisterMethod(server, native.WaitForTrashCopiesCall, auth.Read, t.waitForCopies)
	native.RegisterMutation(server, native.PurgeTrashCall, auth.Read, t.servePurge)
	native.RegisterMutation(server, native.RestoreTrashCall, auth.Read,
		func(ctx context.Context, caller *auth.Key, mutation native.Mutation[native.RestoreRequest]) (object.ETag, error) {
			return t.forCaller(caller.GetCaller()).restore(ctx, writer.ForCaller(caller.GetCaller()), caller, mutation.Request, mutation.Confirmer)
		})
}

func (t *Trash) listPage(ctx context.Context, caller *auth.Key, request native.TrashPageRequest) (native.TrashPage, error) {
	return t.forCaller(caller.GetCaller()).visitPage(ctx, caller, request, func(storedObject) {})
}

// servePurge deletes only names that it has listed before a confirmation, so it never deletes a copy that starts after its client has returned.
func (t *Trash) servePurge(ctx context.Context, caller *auth.Key, mutation native.Mutation[native.TrashPageRequest]) (native.TrashPage, error) {
	t = t.forCaller(caller.GetCaller())
	request := mutation.Request
	var copies []storedObject
	page, err := t.visitPage(ctx, caller, request, func(stored storedObject) { copies = append(copies, stored) })
	if len(copies) > 0 {
		if err := object.ConfirmClient(ctx, mutation.Confirmer); err != nil {
			return native.TrashPage{}, err
		}
	}
	var deletes errgroup.Group
	deletes.SetLimit(deleteConcurrency)
	for _, stored := range copies {
		deletes.Go(func() error { return t.removeCopy(ctx, stored, causePurged) })
	}
	if err = errors.Join(err, deletes.Wait()); err == nil && page.Next == nil {
		err = t.purgeRemains(ctx, caller, request, mutation.Confirmer)
	}
	if len(page.Entries) > 0 {
		t.config.Logger.Info("purged copies from the trash",
			"prefix", "s3://"+string(request.Prefix), "count", len(page.Entries), "key_id", caller.ID, "error", err)
	}
	return page, err
}

// validateBucket keeps a name that a client has chosen inside its shard.
func validateBucket(path object.Path) error {
	if bucket := path.Bucket(); bucket == "." || bucket == ".." || bucket+"/" == hashedDirectory {
		return object.ErrInvalidBucketName.Withf("bucket name %q is not valid", bucket)
	}
	return nil
}

// isSelected checks the grant for each path, because a key under a granted prefix can leave it by "..".
func isSelected(caller *auth.Key, request *native.TrashPageRequest, path object.Path) bool {
	return request.Selects(path) && caller.AllowsObject(auth.Write, path)
}

// visitPage calls visit for each entry of the page that it returns.
func (t *Trash) visitPage(
	ctx context.Context, caller *auth.Key, request native.TrashPageRequest, visit func(storedObject),
) (page native.TrashPage, err error) {
	if err := errors.Join(native.AuthorizeName(caller, auth.Write, request.Prefix), validateBucket(request.Prefix)); err != nil {
		return page, err
	}
	if request.ShardIndex < 0 || request.ShardIndex >= native.TrashShardCount {
		return page, object.ErrInvalidArgument.Withf("shard index %d is out of range", request.ShardIndex)
	}
	locations, err := t.listLocations(ctx, request.Prefix.Bucket())
	if err != nil {
		return page, err
	}
	for _, location := range locations {
		locationHash := hashLocation(location)
		if locationHash < request.Cursor.LocationHash {
			continue
		} else if locationHash > request.Cursor.LocationHash {
			request.Cursor = native.TrashCursor{}
		}
		s := getShard(location, request.ShardIndex)
		for stored, err := range t.listCandidates(ctx, s, &request) {
			var path object.Path
			if err == nil {
				path, err = t.getPath(ctx, s, stored)
			}
			if errors.Is(err, object.ErrNotFound) || (err == nil && !isSelected(caller, &request, path)) {
				continue // Without a record, the copy has been deleted since the listing.
			} else if err != nil {
				return page, t.explainDenial(request.Prefix.Bucket(), location, err)
			}
			visit(stored)
			if page.Entries = append(page.Entries, stored.toEntry(path)); len(page.Entries) == t.maxPageSize {
				page.Next = &native.TrashCursor{LocationHash: locationHash, Path: path, ID: stored.String(), IsHashed: stored.isHashed}
				return page, nil
			}
		}
	}
	return page, nil
}

func (t *Trash) getPath(ctx context.Context, s shard, stored storedObject) (object.Path, error) {
	if stored.isHashed {
		return t.readRecord(ctx, stored.name)
	}
	return s.getEmbeddedPath(stored), nil
}

// listCandidates iterates over a superset of the copies in s that request selects: first those whose names have their
// paths, then the hashed ones. An error is the last element.
func (t *Trash) listCandidates(ctx context.Context, s shard, request *native.TrashPageRequest) iter.Seq2[storedObject, error] {
	var startAfter object.Path
	if cursor := request.Cursor; cursor.IsHashed {
		startAfter = s.getHashedDirectory(cursor.Path) + object.Path(cursor.ID)
	} else if cursor.ID != "" {
		startAfter = object.Path(s) + cursor.Path + "/" + object.Path(cursor.ID)
	}
	prefixes := []object.Path{object.Path(s) + request.Prefix, s.getHashedPrefix(request.Prefix.Bucket())}
	if request.IsExact {
		prefixes = s.listDirectories(request.Prefix)
	}
	if request.Cursor.IsHashed || !s.canEmbed(request.Prefix) {
		prefixes = prefixes[len(prefixes)-1:]
	}
	return func(yield func(storedObject, error) bool) {
		for _, prefix := range prefixes {
			if !startAfter.HasPrefix(prefix) {
				startAfter = ""
			}
			for stored, err := range t.newLister().listObjects(ctx, s, prefix, startAfter) {
				if !stored.isRecord && (!yield(stored, err) || err != nil) {
					return
				}
			}
		}
	}
}
