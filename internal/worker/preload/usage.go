package preload

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Selection is every object under one of Prefixes, and the objects at Paths.
type Selection struct {
	Prefixes, Paths []object.Path
	// Zone makes a Usage count the blocks at the owners that a client in that zone reads from.
	Zone string `cbor:",omitempty"`
}

// newMatcher checks that caller has access to all of selection.
func newMatcher(caller *auth.Key, access auth.Access, selection Selection) (func(blockcache.Key) bool, error) {
	paths := make(map[object.Path]bool, len(selection.Paths))
	for _, path := range selection.Paths {
		if err := native.AuthorizeName(caller, access, path); err != nil {
			return nil, err
		}
		paths[path] = true
	}
	for _, prefix := range selection.Prefixes {
		if err := native.AuthorizePrefix(caller, access, prefix); err != nil {
			return nil, err
		}
	}
	prefixes := blockcache.NewPrefixSet(selection.Prefixes)
	return func(key blockcache.Key) bool { return paths[key.Path] || prefixes.Matches(key.Path) }, nil
}

// Usage is the cached part of a selection. It counts each block at its owner only, whatever its version, except in CopyBytes.
type Usage struct {
	// ObjectCount is the number of objects whose first block is cached, or any part of a columnar file.
	ObjectCount int64 `json:"objects"`
	Bytes       int64 `json:"bytes"`
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
	PinnedBytes int64 `json:"pinned_bytes"`
	// CopyBytes counts the blocks at the other zones' owners.
	CopyBytes int64 `json:"zone_copy_bytes"`
}

func (u *Usage) add(other Usage) {
	u.ObjectCount += other.ObjectCount
	u.Bytes += other.Bytes
	u.MemoryBytes += other.MemoryBytes
	u.DiskBytes += other.DiskBytes
	u.PinnedBytes += other.PinnedBytes
	u.CopyBytes += other.CopyBytes
}

// maxColumnarHashCount keeps a usageResult within the limit of a response.
const maxColumnarHashCount = 1 << 20

// usageResult is the Usage of one worker.
type usageResult struct {
	Usage
	// ColumnarHashes has 8 bytes for each columnar file that ObjectCount omits. Such a file can lack its first block, so
	// only the client can count it once.
	ColumnarHashes []byte `cbor:",omitempty"`
}

// columnarUsage sums the blocks of columnar files, whose bytes can be cached both whole and in pages.
type columnarUsage map[columnarBlock]struct{ whole, pages Usage }

type columnarBlock struct {
	pathHash uint64
	index    int64
}

func (c columnarUsage) add(key blockcache.Key, usage Usage) {
	offset, _ := native.GetBlockExtent(0, key.Index)
	block := columnarBlock{key.Path.Hash(), offset / native.BlockSize}
	parts := c[block]
	if key.Index >= native.FirstPageIndex {
		parts.pages.add(usage)
	} else {
		parts.whole.add(usage)
	}
	c[block] = parts
}

func (c columnarUsage) addTo(result *usageResult) {
	isListed := map[uint64]bool{}
	for block, parts := range c {
		whole, pages := parts.whole, parts.pages
		usage := Usage{
			Bytes: max(whole.Bytes, pages.Bytes), MemoryBytes: max(whole.MemoryBytes, pages.MemoryBytes), DiskBytes: max(whole.DiskBytes, pages.DiskBytes),
			PinnedBytes: max(whole.PinnedBytes, pages.PinnedBytes), CopyBytes: max(whole.CopyBytes, pages.CopyBytes),
		}
		switch {
		case usage.Bytes == 0 || isListed[block.pathHash]:
		case len(isListed) < maxColumnarHashCount:
			isListed[block.pathHash] = true
			result.ColumnarHashes = binary.LittleEndian.AppendUint64(result.ColumnarHashes, block.pathHash)
		default:
			usage.ObjectCount = whole.ObjectCount
		}
		result.add(usage)
	}
}

// sumResults adds the results of all workers for one selection.
func sumResults(results []usageResult) (total Usage) {
	columnarFiles := map[string]bool{}
	for _, result := range results {
		total.add(result.Usage)
		for hash := range slices.Chunk(result.ColumnarHashes, 8) {
			columnarFiles[string(hash)] = true
		}
	}
	total.ObjectCount += int64(len(columnarFiles))
	return total
}

type walkFunction func(ctx context.Context, match func(blockcache.Key) bool, visit func(blockcache.Residence)) error

func (s *Service) sumUsage(
	ctx context.Context, caller *auth.Key, access auth.Access, selection Selection, walk walkFunction,
) (result usageResult, err error) {
	match, err := newMatcher(caller, access, selection)
	if err == nil {
		err = s.walkSlot.Acquire(ctx, 1)
	}
	if err != nil {
		return result, err
	}
	defer s.walkSlot.Release(1)
	isOtherZone := selection.Zone != s.workers.Zone()
	hasZone, columnar := s.workers.Ring().FindZone(selection.Zone) != nil, columnarUsage{}
	err = walk(ctx, match, func(block blockcache.Residence) {
		if usage := s.measureBlock(block, hasZone, isOtherZone); native.IsColumnar(block.Path) {
			columnar.add(block.Key, usage)
		} else {
			result.add(usage)
		}
	})
	columnar.addTo(&result)
	return result, err
}

// measureBlock returns the usage of one block. hasZone means that the client's zone has workers.
func (s *Service) measureBlock(block blockcache.Residence, hasZone, isOtherZone bool) (usage Usage) {
	length, isOwner := int64(block.DataLength), s.reads.IsBlockOwner(block.Key, false)
	isZoneOwner := isOwner || s.reads.IsBlockOwner(block.Key, true)
	if isSmall := block.Index == 0 && length <= native.MaxUncopiedSize; hasZone && !isSmall {
		isOwner = isZoneOwner && !isOtherZone
	}
	if !isOwner {
		if isZoneOwner {
			usage.CopyBytes = length
		}
		return usage
	}
	usage.Bytes = length
	if block.Index == 0 {
		usage.ObjectCount = 1
	}
	if block.IsInMemory {
		usage.MemoryBytes = length
	}
	if block.IsOnDisk {
		usage.DiskBytes = length
	}
	if block.IsPinned {
		usage.PinnedBytes = length
	}
	return usage
}

func (s *Service) serveUsage(ctx context.Context, caller *auth.Key, selection Selection) (usageResult, error) {
	return s.sumUsage(ctx, caller, auth.Read, selection, s.cache.Walk)
}
