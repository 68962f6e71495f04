package emulator

import (
	"context"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// callUnderPrefix sends call to each shard that can hold a path under call.Path: one, unless the prefix has no slash.
func (b shardedBackend) callUnderPrefix(ctx context.Context, call shardCall) ([]shardReply, error) {
	reply, err := b.callOwningShard(ctx, call, nil)
	if err != nil || strings.Contains(call.Path.Key(), "/") {
		return []shardReply{reply}, err
	}
	replies, err := b.callOthers(ctx, call, nil)
	replies[b.findShardIndex(call.Path)] = reply
	return replies, err
}

func (b shardedBackend) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	replies, err := b.callUnderPrefix(ctx, shardCall{Method: methodList, Path: request.Prefix, List: request})
	switch {
	case err != nil:
		return object.ListPage{}, err
	case len(replies) == 1:
		return replies[0].Page.Expand()
	}
	return mergePages(replies, min(request.MaxKeys, object.StorePageSize))
}

// mergePages ends the page no later than any shard's truncated page, after which that shard's entries are unknown.
func mergePages(replies []shardReply, maxKeys int) (merged object.ListPage, err error) {
	var entries []object.Entry
	var endNames []string
	for _, reply := range replies {
		page, err := reply.Page.Expand()
		if err != nil {
			return merged, err
		}
		for entry := range page.Entries.All() {
			entries = append(entries, *entry)
		}
		if page.NextToken != "" {
			endName, err := storage.GetStartKey(object.ListRequest{Token: page.NextToken})
			if err != nil {
				return merged, err
			}
			endNames = append(endNames, endName)
		}
	}
	slices.SortFunc(entries, func(a, b object.Entry) int { return strings.Compare(a.Key, b.Key) })
	entries = slices.Compact(entries) // Several shards can have one common prefix, if the delimiter is not a slash.
	if len(entries) > maxKeys {
		endNames = append(endNames, entries[maxKeys-1].Key)
	}
	if len(endNames) > 0 {
		endName := slices.Min(endNames)
		entries = slices.DeleteFunc(entries, func(entry object.Entry) bool { return entry.Key > endName })
		merged.NextToken = storage.EncodeToken(endName)
	}
	for _, entry := range entries {
		merged.Entries = merged.Entries.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
	}
	merged.Count = len(entries)
	return merged, nil
}

func (b shardedBackend) ListUploads(ctx context.Context, prefix object.Path) (uploads []object.PendingUpload, err error) {
	replies, err := b.callUnderPrefix(ctx, shardCall{Method: methodListUploads, Path: prefix})
	for _, reply := range replies {
		uploads = append(uploads, reply.Uploads...)
	}
	return uploads, err
}
