package datapath

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/object"
)

// syncedPaths has the hashes of paths that were synced and have not been observed since. Such a path has probably changed,
// so a HEAD of it would only precede a GET. Losing a hash to another path costs that HEAD.
type syncedPaths [4096]atomic.Uint64

func (p *syncedPaths) add(path object.Path) {
	hash := path.Hash()
	p[hash%uint64(len(p))].Store(hash)
}

// remove reports whether p had path.
func (p *syncedPaths) remove(path object.Path) bool {
	hash := path.Hash()
	return p[hash%uint64(len(p))].CompareAndSwap(hash, 0)
}
