package native

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// Lookup is a Stat or a Read.
type Lookup struct {
	ReadRequest
	IsStat bool
	// MayRedirect lets the owner answer a stat as ViewService.StatInViews does, while it waits for the path's replica.
	MayRedirect bool
	// IsHitOnly makes a miss return ErrLookupMissed.
	IsHitOnly bool
}

// LookupResult is the result of a Lookup. An absent path has a fingerprint that does not exist.
type LookupResult struct {
	ReadResult
	// LoadLevel tells the caller whether to relay further requests for the path.
	LoadLevel LoadLevel
}

// TryOn answers l from cached, as CachedService does.
func (l *Lookup) TryOn(cached CachedService, now clock.Time) (result ReadResult, ok bool) {
	if l.readsFirstBlock() {
		var paths, firstBlocks cpucache.Batch
		l.addTo(&paths, &firstBlocks)
		cached.Prefetch(paths, firstBlocks)
	}
	return l.tryOn(cached, now)
}

func (l *Lookup) readsFirstBlock() bool { return !l.IsStat || l.NeedsAttributes }

// addTo adds l to the arguments of CachedService.Prefetch.
func (l *Lookup) addTo(paths, firstBlocks *cpucache.Batch) {
	hash := l.Path.Hash()
	paths.Add(hash)
	if l.readsFirstBlock() {
		firstBlocks.Add(hash)
	}
}

// tryOn is TryOn for a lookup that has been prefetched.
func (l *Lookup) tryOn(cached CachedService, now clock.Time) (result ReadResult, ok bool) {
	if l.IsStat {
		result.Info, ok = cached.TryStat(l.StatRequest, now)
		return result, ok
	}
	return cached.TryRead(l.ReadRequest, now)
}

// CallOn answers l from service. An absent path is not an error.
func (l *Lookup) CallOn(ctx context.Context, service ReadService) (result ReadResult, err error) {
	if l.IsHitOnly {
		return result, ErrLookupMissed
	}
	if l.IsStat {
		result.Info, err = service.Stat(ctx, l.StatRequest)
	} else {
		result, err = service.Read(ctx, l.ReadRequest)
	}
	if errors.Is(err, object.ErrNotFound) {
		return ReadResult{}, nil
	}
	return result, err
}

// ResolveInFirstBlock returns the part of selected that lies in block 0 of an object of the given size.
func ResolveInFirstBlock(selected object.Range, size int64) (offset, length int64) {
	offset, length, err := selected.Resolve(size)
	if err != nil || offset >= BlockSize {
		return 0, 0
	}
	return offset, min(length, BlockSize-offset)
}

// CanOmitData reports whether selected is so long that a Read may leave an uncached block 0 to ReadBlock.
func CanOmitData(selected object.Range, size int64) bool {
	_, length, _ := selected.Resolve(size)
	return length > PartSize
}
