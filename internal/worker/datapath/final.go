package datapath

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Attributes are final if no write can give their fingerprint other ones. They are cached with the blocks, and need no
// store request of their own while the owner has that fingerprint. A store can still change them without a write, so a sync
// ends them, and so does a crash, which can hide a sync. Package rebalance moves them to a new owner.

const (
	// minFinalAge outlasts any other write with the same Last-Modified, which a store can set when a request starts.
	minFinalAge = 15 * time.Minute
	// A bucket's multipart uploads are listed at most once in uploadListingInterval.
	uploadListingInterval, uploadListingTimeout = 5 * time.Minute, 10 * time.Second
)

// hasArchiveStatus reports whether an object of class can be archived or restored while its entry in a listing stays the same.
func hasArchiveStatus(class object.StorageClass) bool {
	return class.IsArchived() || class == object.StorageClassIntelligentTiering
}

// areAttributesFinal judges a store response that has just arrived.
func (s *Service) areAttributesFinal(path object.Path, info object.Info, timing store.Timing) (isFinal, isPromised bool) {
	// The store can have read the object at the start of the request, and dated the response at its end.
	age := time.Duration(timing.Date-info.LastModified)*time.Second - clock.Now().Sub(timing.StartedAt)
	if !s.selfCopyChangesVersion || age < quickWritePeriod || info.Attributes.AreVolatile() ||
		hasArchiveStatus(info.Attributes.GetStorageClass()) {
		return false, false
	}
	// The response to an earlier request can still arrive, from a time when only the promise made the attributes final.
	isPromised = (age < 2*minFinalAge || !info.ETag.IsSinglePart()) && s.owner.IsPromised(path, timing.StartedAt)
	if isPromised || age < minFinalAge || info.ETag.IsSinglePart() {
		return isPromised || age >= minFinalAge, isPromised
	}
	// The Last-Modified of a multipart upload is its start, so another that started with it can complete at any time.
	listing := s.getUploadListing(path)
	isCovered := listing.pathHashes != nil && listing.endedAt < timing.StartedAt &&
		age-timing.StartedAt.Sub(listing.startedAt) >= minFinalAge && !listing.pathHashes[path.Hash()]
	if !isCovered {
		s.renewUploadListing(path)
	}
	return isCovered, false
}

// uploadListing is the multipart uploads that were in progress in one bucket.
type uploadListing struct {
	// pathHashes is nil until a listing has succeeded, and immutable.
	pathHashes                      map[uint64]bool
	startedAt, endedAt, attemptedAt clock.Time
}

type uploadListings struct {
	mutex    sync.Mutex
	byBucket map[string]uploadListing
}

func (s *Service) getUploadListing(path object.Path) uploadListing {
	s.uploads.mutex.Lock()
	defer s.uploads.mutex.Unlock()
	return s.uploads.byBucket[path.Bucket()]
}

// renewUploadListing lists the bucket of path in the background. After a failure, attributes remain provisional.
func (s *Service) renewUploadListing(path object.Path) {
	s.uploads.mutex.Lock()
	defer s.uploads.mutex.Unlock()
	listing, now := s.uploads.byBucket[path.Bucket()], clock.Now()
	if listing.attemptedAt != 0 && now.Sub(listing.attemptedAt) < uploadListingInterval {
		return
	}
	root := object.NewPath(path.Bucket(), "")
	listing.attemptedAt = now
	s.uploads.byBucket[root.Bucket()] = listing
	_ = s.startTask(func(ctx context.Context) { // It fails only after Close.
		ctx, cancel := context.WithTimeout(ctx, uploadListingTimeout)
		defer cancel()
		uploads, err := s.store.ListUploads(ctx, root)
		if err != nil {
			return
		}
		pathHashes := make(map[uint64]bool, len(uploads))
		for _, upload := range uploads {
			pathHashes[upload.Path.Hash()] = true
		}
		s.uploads.mutex.Lock()
		defer s.uploads.mutex.Unlock()
		s.uploads.byBucket[root.Bucket()] = uploadListing{pathHashes, now, clock.Now(), now}
	})
}

// removeContradictedAttributes ends the cached attributes of the version of observed that differ from its own.
func (s *Service) removeContradictedAttributes(path object.Path, observed *response) {
	for _, index := range [...]int64{0, attributesIndex} {
		if key := (blockcache.Key{Path: path, Index: index}); s.cache.ContradictsAttributes(key, observed.info) {
			s.cache.EndAttributes(key, observed.timing.StartedAt-1)
		}
	}
}

// WrapMetadata returns a service whose syncs of a path also end its final attributes. owner handles all other cases.
func (s *Service) WrapMetadata(owner native.MetadataService) native.MetadataService {
	return attributeSyncer{owner, s}
}

type attributeSyncer struct {
	native.MetadataService
	service *Service
}

func (a attributeSyncer) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	return a.service.RunSync(path, func() error { return a.MetadataService.Sync(ctx, path, isRemoval) })
}

// RunSync ends the final attributes of path, and runs syncOwner, which syncs path at this worker.
func (s *Service) RunSync(path object.Path, syncOwner func() error) error {
	defer s.syncEnds.startSync(path)()
	s.endFinalAttributes(path)
	s.synced.add(path)
	return syncOwner()
}

// isFinalAndUnsynced is false for a response that a sync of its path has overtaken, and so could not remove.
func (s *Service) isFinalAndUnsynced(path object.Path, observed *response) bool {
	return observed.isFinal && s.cache.GetAttributesEndTime(path) < observed.timing.StartedAt
}

func (s *Service) endFinalAttributes(path object.Path) {
	now := clock.Now()
	for _, index := range [...]int64{0, attributesIndex} {
		s.cache.EndAttributes(blockcache.Key{Path: path, Index: index}, now)
	}
}

// getFinalAttributes returns the attributes stored with hit, if they are those of version and no sync has ended them.
func (s *Service) getFinalAttributes(path object.Path, hit blockcache.Hit, version object.Fingerprint) (object.Attributes, bool) {
	attributes, requestedAt := s.cache.GetAttributes(hit, version)
	if requestedAt == 0 || !s.owner.CanServeFinalAttributes(path, requestedAt) {
		return "", false
	}
	return attributes, true
}

// newBlock returns a block of the version of observed, with the attributes if they are final and key is looked up for them.
func (s *Service) newBlock(observed *response, key blockcache.Key, data []byte) *blockcache.Block {
	block := &blockcache.Block{Key: key, Info: observed.info, Data: data, StartedAt: observed.timing.StartedAt}
	if key.Index <= 0 && observed.isFinal {
		block.RequestedAt = observed.timing.StartedAt
	}
	return block
}

// keepAttributes caches the version of a response without block 0, with its attributes if they are final.
func (s *Service) keepAttributes(path object.Path, observed *response) {
	if (observed.isFinal && s.HasFinalAttributes(path, observed.info.Fingerprint)) ||
		(!observed.isFinal && s.isCached(path, observed.info.Fingerprint, attributesIndex)) {
		return
	}
	block := s.newBlock(observed, blockcache.Key{Path: path, Index: attributesIndex}, nil)
	isReadable := make(chan struct{})
	if s.startTask(func(context.Context) { s.cache.Put(block, blockcache.AdmitByPolicy, func() { close(isReadable) }) }) == nil {
		<-isReadable
	}
}
