package native

import (
	"path"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// A query reads a small part of each block of a columnar file, so such a file is also cached in pages. A page has a block
// index of its own, from FirstPageIndex on, and is placed with the block that contains it.
const (
	PageSize       = 32 << 10
	FirstPageIndex = 1 << 30
	// maxPagedSize keeps the index of a page within the 31 bits that the cache stores.
	maxPagedSize = PageSize * FirstPageIndex
)

// IsColumnar reports whether the name of a file is that of a format whose readers select ranges by an index.
func IsColumnar(file object.Path) bool {
	extension := path.Ext(string(file))
	for _, known := range [...]string{".parquet", ".parq", ".pq", ".orc"} {
		if strings.EqualFold(extension, known) {
			return true
		}
	}
	return false
}

// HasPages reports whether parts of the blocks of a file can be cached. A file of one block is worth one store request.
func HasPages(file object.Path, size int64) bool {
	return size > BlockSize && size <= maxPagedSize && IsColumnar(file)
}

// GetBlockExtent returns the bytes that a block or a page covers in an object of the given size. length is not positive
// if the object ends before it.
func GetBlockExtent(size, blockIndex int64) (offset, length int64) {
	unit := int64(BlockSize)
	if blockIndex >= FirstPageIndex {
		unit, blockIndex = PageSize, blockIndex-FirstPageIndex
	}
	return blockIndex * unit, min(unit, size-blockIndex*unit)
}
