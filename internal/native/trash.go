package native

import (
	"cmp"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The calls of the trash, which a worker adds with RegisterMethod.
const (
	// ListTrashCall and the Mutation PurgeTrashCall take a TrashPageRequest, and return a TrashPage.
	ListTrashCall  = "trash-list"
	PurgeTrashCall = "trash-purge"
	// The Mutation RestoreTrashCall takes a RestoreRequest, and returns the ETag of the restored object.
	RestoreTrashCall = "trash-restore"
	// WaitForTrashCopiesCall takes a TrashPageRequest, of which only the selection counts. It succeeds once no copy of that
	// selection that this worker has started can still be stored.
	WaitForTrashCopiesCall = "trash-wait"
)

// TrashShardCount is part of the trash's stored format.
const TrashShardCount = 16

// GetTrashShard returns the index of the shard that holds the copies of path.
func GetTrashShard(path object.Path) int { return int(path.Hash() % TrashShardCount) }

// GetTrashShardKey returns the key whose owner in the ring serves and expires a shard.
func GetTrashShardKey(shardIndex int) object.Path {
	return object.Path(object.TrashDirectory + "/" + string(rune('a'+shardIndex)))
}

// TrashEntry is one copy in the trash.
type TrashEntry struct {
	// Path is where the copied version was deleted or overwritten.
	Path object.Path
	ID   string
	Size int64
	// Reason is one lowercase word, such as "deleted" or "overwritten".
	Reason string
	// RetainedAt and ExpiresAt are times of the store's clock.
	RetainedAt, ExpiresAt time.Time
}

// getNonce returns the part of the ID that orders the copies that one worker has made within a second.
func (e *TrashEntry) getNonce() string {
	_, rest, _ := strings.Cut(e.ID, "-")
	_, nonce, _ := strings.Cut(rest, "-")
	return nonce
}

// CompareTrashEntries orders entries by path, and the copies of one path from the oldest to the newest.
func CompareTrashEntries(a, b TrashEntry) int {
	return cmp.Or(cmp.Compare(a.Path, b.Path), a.RetainedAt.Compare(b.RetainedAt), strings.Compare(a.getNonce(), b.getNonce()))
}

// TrashPageRequest selects the copies in one shard of the path Prefix, and of the paths in the directory of that name.
type TrashPageRequest struct {
	Prefix object.Path
	// IsExact selects only the copies of the path Prefix.
	IsExact    bool
	ShardIndex int
	// Cursor is zero, or TrashPage.Next of the previous page.
	Cursor TrashCursor
}

// Selects reports whether r selects the copies of path. The Prefix "b/users/42" does not select "b/users/420/file".
func (r *TrashPageRequest) Selects(path object.Path) bool {
	directory := object.Path(strings.TrimSuffix(string(r.Prefix), "/") + "/")
	return path == r.Prefix || (!r.IsExact && path.HasPrefix(directory))
}

// TrashCursor is the position after an entry that the caller has received, so it reveals no other name.
type TrashCursor struct {
	// LocationHash identifies the location of the entry. Those with lower hashes have been read to their end.
	LocationHash string
	Path         object.Path
	ID           string
	// IsHashed is the form of the entry's name.
	IsHashed bool
}

// TrashPage has the listed or purged entries of one call.
type TrashPage struct {
	Entries []TrashEntry
	// Next is nil after the last page.
	Next *TrashCursor
}

// RestoreRequest asks for the copy ID of Path to be written to Destination.
type RestoreRequest struct {
	Path, Destination object.Path
	ID                string
	// ReplacedETag is the version that Destination must have, or zero if it must be absent. The client chooses it, so a
	// request that arrives after the client has given up cannot replace a later write.
	ReplacedETag object.ETag
}
