package datapath

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Prefetch implements native.CachedService. The index slots of both tables load together, and then what they refer to.
func (s *Service) Prefetch(paths, firstBlocks cpucache.Batch) {
	for _, hash := range firstBlocks.GetHashes() {
		s.cache.PrefetchIndex(hash)
	}
	s.owner.Prefetch(paths)
	for _, hash := range firstBlocks.GetHashes() {
		s.cache.PrefetchRecord(hash)
	}
}

// TryStat implements native.CachedService.
func (s *Service) TryStat(request native.StatRequest, now clock.Time) (info object.Info, ok bool) {
	if request.Caller.IsStrict {
		return info, false
	}
	var class object.StorageClass
	if info.Fingerprint, class, ok = s.owner.TryLookup(request.Path, now); !ok || !info.Exists() || !request.NeedsAttributes {
		return info, ok
	}
	if info.Attributes, ok = s.tryAttributes(request.Path, info.Fingerprint, class, nil, now); ok {
		s.recordRequest(request.Path, info.Fingerprint, attributesIndex, 0)
	}
	return info, ok
}

// TryRead implements native.CachedService.
func (s *Service) TryRead(request native.ReadRequest, now clock.Time) (result native.ReadResult, ok bool) {
	if request.Caller.IsStrict {
		return result, false
	}
	var class object.StorageClass
	if result.Fingerprint, class, ok = s.owner.TryLookup(request.Path, now); !ok || !result.Exists() {
		return result, ok
	}
	offset, length := request.ResolveData(result.Size)
	if length == 0 {
		if request.NeedsAttributes {
			if result.Attributes, ok = s.tryAttributes(request.Path, result.Fingerprint, class, nil, now); !ok {
				return native.ReadResult{}, false
			}
		}
		result.Data.IsHot = s.recordRequest(request.Path, result.Fingerprint, attributesIndex, 0)
		return result, true
	}
	hit, ok := s.cache.TryGet(blockcache.Key{Path: request.Path}, result.Fingerprint, int(offset), int(length))
	if !ok {
		return native.ReadResult{}, false
	}
	if request.NeedsAttributes {
		if result.Attributes, ok = s.tryAttributes(request.Path, result.Fingerprint, class, &hit, now); !ok {
			hit.Owner.Release()
			return native.ReadResult{}, false
		}
	}
	result.Data = s.serveHit(hit, sourceMemory, request.Path, result.Fingerprint, 0)
	return result, true
}

// tryAttributes returns the attributes of the owner's version and class, if they are in memory. firstBlock can be nil.
func (s *Service) tryAttributes(
	path object.Path, version object.Fingerprint, class object.StorageClass, firstBlock *blockcache.Hit, arrivedAt clock.Time,
) (attributes object.Attributes, ok bool) {
	if !hasArchiveStatus(class) {
		if firstBlock != nil {
			attributes, ok = s.getFinalAttributes(path, *firstBlock, version)
		}
		if !ok {
			attributes, ok = s.findAttributes(path, version, false)
		}
	}
	if !ok {
		record := s.findProvisionalAttributes(path, version, class, arrivedAt)
		if record == nil || record.confirmation.isPending() {
			return "", false
		}
		attributes = record.attributes
	}
	return attributes.WithStorageClass(class), true
}

// TryReadBlock implements native.CachedService.
func (s *Service) TryReadBlock(request native.BlockRequest) (native.Buffer, bool) {
	if request.Length == 0 || !isValidBlockRequest(&request) {
		return native.Buffer{}, false
	}
	key := blockcache.Key{Path: request.Path, Index: request.Offset / native.BlockSize}
	hit, ok := s.cache.TryGet(key, request.Version, int(request.Offset%native.BlockSize), int(request.Length))
	if !ok {
		return native.Buffer{}, false
	}
	data := s.serveHit(hit, sourceMemory, request.Path, request.Version, key.Index)
	data.IsShared = s.sharing.recordRead(&request)
	return data, true
}

func (s *Service) serveHit(
	hit blockcache.Hit, from source, path object.Path, version object.Fingerprint, blockIndex int64,
) native.Buffer {
	s.counters.countRead(from, len(hit.Data))
	return native.Buffer{Bytes: hit.Data, Owner: hit.Owner, IsHot: s.recordRequest(path, version, blockIndex, len(hit.Data))}
}

func isValidBlockRequest(request *native.BlockRequest) bool {
	return request.IsInOneBlock() && request.Version.Size <= maxObjectSize
}

// maxObjectSize keeps a block index within the 31 bits that the cache stores.
const maxObjectSize = native.BlockSize << 30

// findAttributes returns the final attributes of version. It blocks only if readsDisk is true.
func (s *Service) findAttributes(path object.Path, version object.Fingerprint, readsDisk bool) (object.Attributes, bool) {
	for _, index := range [...]int64{0, attributesIndex} {
		if hit, ok := s.cache.TryGet(blockcache.Key{Path: path, Index: index}, version, 0, 0); ok {
			if attributes, ok := s.takeAttributes(path, hit, version); ok {
				return attributes, true
			}
		}
	}
	if !readsDisk {
		return "", false
	}
	for _, index := range [...]int64{attributesIndex, 0} {
		if hit, ok := s.cache.GetFromDisk(blockcache.Key{Path: path, Index: index}, version, 0, 0); ok {
			if attributes, ok := s.takeAttributes(path, hit, version); ok {
				return attributes, true
			}
		}
	}
	return "", false
}

// HasSameWrite reports whether the attributes that this worker has in memory for the fingerprint of info are those of info.
func (s *Service) HasSameWrite(path object.Path, info object.Info) bool {
	attributes, ok := s.findAttributes(path, info.Fingerprint, false)
	if record := s.provisional.findAttributes(provisionalKey{path, info.Fingerprint}); !ok && record != nil {
		attributes, ok = record.attributes, true
	}
	return ok && info.IsSameWrite(object.Info{Fingerprint: info.Fingerprint, Attributes: attributes})
}

// takeAttributes releases hit.
func (s *Service) takeAttributes(path object.Path, hit blockcache.Hit, version object.Fingerprint) (object.Attributes, bool) {
	attributes, ok := s.getFinalAttributes(path, hit, version)
	hit.Owner.Release()
	return attributes, ok
}

// findBlock returns a range of a block from either tier.
func (s *Service) findBlock(
	key blockcache.Key, version object.Fingerprint, offset, length int64,
) (hit blockcache.Hit, from source, ok bool) {
	if hit, ok = s.cache.TryGet(key, version, int(offset), int(length)); ok {
		return hit, sourceMemory, true
	}
	hit, ok = s.cache.GetFromDisk(key, version, int(offset), int(length))
	return hit, sourceDisk, ok
}

func (s *Service) isCached(path object.Path, version object.Fingerprint, blockIndex int64) bool {
	cached, ok := s.cache.Peek(blockcache.Key{Path: path, Index: blockIndex})
	return ok && hasSameContent(cached, version)
}
