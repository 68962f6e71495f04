package writecache

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// extent is consecutive bytes of an object. They are a staged body, or a range of Source, or else unavailable.
type extent struct {
	Length    int64
	Address   string       `cbor:",omitzero"`
	StagingID stagingID    `cbor:",omitzero"`
	Source    *writeRecord `cbor:",omitzero"`
	// SourceOffset is the position of the first byte in Source.
	SourceOffset int64 `cbor:",omitzero"`
}

// writeRecord is a version whose blocks were given to their owners in Zone, or in the whole ring if that is empty.
type writeRecord struct {
	Path      object.Path
	Version   object.Fingerprint
	Zone      string
	createdAt clock.Time
}

// layout has the extents of a version, in order.
type layout struct {
	Write   writeRecord
	Extents []extent
}

type partKey struct {
	uploadHash uint64
	number     int
}

// partRecord is the last acknowledged upload of a part that has been reported.
type partRecord struct {
	Upload object.Upload
	Number int
	ETag   object.ETag
	Extent extent
	// Zone is that of the worker which has staged the part, or that of its source.
	Zone string
}

// hashUpload never returns 0.
func hashUpload(upload object.Upload) uint64 {
	return (upload.Path.Hash() ^ xxhash.Sum64String(upload.ID)) | 1
}

// discardRequest names the staged parts of an upload, except KeptIDs.
type discardRequest struct {
	UploadHash uint64
	KeptIDs    []stagingID
}

var (
	reportPartMethod = method[partRecord, struct{}]{"report-written-part", (*Service).serveReport}
	endUploadMethod  = method[object.Upload, struct{}]{"end-upload", (*Service).serveAbort}
	findWriteMethod  = method[object.Path, *writeRecord]{"find-write", (*Service).serveFindWrite}
	discardMethod    = method[discardRequest, struct{}]{"discard-staged-parts", (*Service).serveDiscard}
)

// RecordPut follows the successful sync of a PUT, whose response had etag. It takes over body.
func (s *Service) RecordPut(ctx context.Context, path object.Path, etag object.ETag, body Body) {
	if s == nil || body.Size <= maxUncachedSize || etag.IsZero() {
		body.Release()
		return
	}
	if id := s.staging.add(ctx, path, body, 0); id != 0 {
		s.publish(ctx, path, etag, "", []extent{{Length: body.Size, Address: s.config.Address, StagingID: id}})
	}
}

// RecordPart follows the store's acknowledgment of a part, whose response had etag. It takes over body.
func (s *Service) RecordPart(ctx context.Context, upload object.Upload, number int, etag object.ETag, body Body) {
	if s == nil {
		body.Release()
		return
	}
	staged := extent{Length: body.Size, Address: s.config.Address, StagingID: s.staging.add(ctx, upload.Path, body, hashUpload(upload))}
	s.reportPart(ctx, partRecord{upload, number, etag, staged, s.config.Zone})
}

// RecordPartCopy follows the store's acknowledgment of a copied part, whose response had etag.
func (s *Service) RecordPartCopy(ctx context.Context, upload object.Upload, number int, etag object.ETag, source object.CopySource) {
	if copied, ok := s.findCopiedExtent(ctx, source, etag); ok {
		s.reportPart(ctx, partRecord{upload, number, etag, copied, copied.Source.Zone})
	}
}

// RecordCopy follows the successful sync of a copy, whose response had etag.
func (s *Service) RecordCopy(ctx context.Context, path object.Path, etag object.ETag, source object.CopySource) {
	source.Range = object.Range{}
	if copied, ok := s.findCopiedExtent(ctx, source, etag); ok && !etag.IsZero() {
		s.publish(ctx, path, etag, copied.Source.Zone, []extent{copied})
	}
}

// findCopiedExtent accepts only a source that was recently written through the cache, and that the copy names by its ETag.
// If the store ignores that condition, only an equal copyETag proves which version it has read. A later HEAD of the source
// does not, because that can have been replaced and restored.
func (s *Service) findCopiedExtent(ctx context.Context, source object.CopySource, copyETag object.ETag) (_ extent, ok bool) {
	if s == nil || source.Conditions.IfMatch == "" {
		return extent{}, false
	}
	sourceETag := object.ParseETag(source.Conditions.IfMatch)
	if s.config.IgnoresSourceConditions && copyETag != sourceETag {
		return extent{}, false
	}
	written, err := findWriteMethod.callOwner(ctx, s, source.Path, source.Path)
	if err != nil || written == nil || written.Version.ETag != sourceETag {
		return extent{}, false
	}
	offset, length, err := source.Range.Resolve(written.Version.Size)
	return extent{Length: length, Source: written, SourceOffset: offset}, err == nil
}

func (s *Service) reportPart(ctx context.Context, part partRecord) {
	_, _ = reportPartMethod.callOwner(ctx, s, part.Upload.Path, part) // After a failure, the object is not cached.
}

func (s *Service) serveReport(_ context.Context, part partRecord) (struct{}, error) {
	part.Upload = object.Upload{Path: part.Upload.Path.Clone(), ID: strings.Clone(part.Upload.ID)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parts.Set(partKey{hashUpload(part.Upload), part.Number}, part)
	return struct{}{}, nil
}

// RecordCompletion follows the successful sync of an upload that was completed with parts, and whose response had etag.
func (s *Service) RecordCompletion(ctx context.Context, upload object.Upload, parts []object.Part, etag object.ETag) {
	if s == nil {
		return
	}
	extents, zoneName := s.findExtents(upload, parts, etag)
	if !s.publish(ctx, upload.Path, etag, zoneName, extents) {
		extents = nil
	}
	s.discardParts(upload, extents)
}

// findExtents returns nil unless the records prove what the object with etag consists of. zoneName is the zone that has all parts.
func (s *Service) findExtents(upload object.Upload, parts []object.Part, etag object.ETag) (extents []extent, zoneName string) {
	if etag != object.ComputeMultipartETag(parts) {
		return nil, ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, listed := range parts {
		part := s.parts.Get(partKey{hashUpload(upload), listed.Number})
		if part.Upload != upload || part.ETag != listed.ETag || !listed.ETag.IsSinglePart() {
			return nil, ""
		}
		if extents = append(extents, part.Extent); index == 0 {
			zoneName = part.Zone
		} else if part.Zone != zoneName {
			zoneName = ""
		}
	}
	return extents, zoneName
}

// RecordAbort follows the abort of upload.
func (s *Service) RecordAbort(ctx context.Context, upload object.Upload) {
	if s != nil {
		_, _ = endUploadMethod.callOwner(ctx, s, upload.Path, upload) // After a failure, its parts expire.
	}
}

func (s *Service) serveAbort(_ context.Context, upload object.Upload) (struct{}, error) {
	s.discardParts(upload, nil)
	return struct{}{}, nil
}

// discardParts forgets the parts of upload, and has their workers discard the staged ones that are not in keptExtents.
func (s *Service) discardParts(upload object.Upload, keptExtents []extent) {
	const maxPartNumber = 10000
	uploadHash, keptIDs := hashUpload(upload), map[string][]stagingID{}
	s.mutex.Lock()
	for key := (partKey{uploadHash, 1}); key.number <= maxPartNumber; key.number++ {
		if part, ok := s.parts.Lookup(key); ok {
			keptIDs[part.Extent.Address] = nil
			s.parts.Delete(key)
		}
	}
	s.mutex.Unlock()
	for _, kept := range keptExtents {
		keptIDs[kept.Address] = append(keptIDs[kept.Address], kept.StagingID)
	}
	delete(keptIDs, "")
	for address, ids := range keptIDs {
		s.startTask(func() {
			ctx, cancel := context.WithTimeout(s.ctx, readTimeout)
			defer cancel()
			_, _ = discardMethod.call(ctx, s, address, discardRequest{uploadHash, ids}) // After a failure, they expire.
		})
	}
}

func (s *Service) serveDiscard(_ context.Context, request discardRequest) (struct{}, error) {
	slices.Sort(request.KeptIDs)
	s.staging.discardMatching(func(staged *stagedBody) bool {
		_, isKept := slices.BinarySearch(request.KeptIDs, staged.id)
		return staged.uploadHash == request.UploadHash && !isKept
	})
	return struct{}{}, nil
}

// publish reports whether it has sent the layout to the owners of its blocks. Those in the whole ring get it too, to learn that
// another zone has their blocks.
func (s *Service) publish(ctx context.Context, path object.Path, etag object.ETag, zoneName string, extents []extent) bool {
	written := writeRecord{Path: path.Clone(), Version: object.Fingerprint{ETag: etag}, Zone: zoneName, createdAt: clock.Now()}
	for _, next := range extents {
		written.Version.Size += next.Length
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The new blocks would replace those of a source at path while they are read.
	isSelfCopy := slices.ContainsFunc(extents, func(next extent) bool { return next.Source != nil && next.Source.Path == path })
	if written.Version.Size <= maxUncachedSize || isSelfCopy {
		return false
	}
	s.mutex.Lock()
	s.writes.Set(path.Hash(), written)
	s.mutex.Unlock()
	addresses := map[string]bool{}
	for offset := int64(0); offset < written.Version.Size; offset += native.RunSize {
		hash := native.HashBlock(path, offset/native.BlockSize)
		addresses[s.findOwnerAddress(zoneName, hash)], addresses[s.findOwnerAddress("", hash)] = true, true
	}
	var calls sync.WaitGroup
	for address := range addresses {
		calls.Go(func() {
			_, _ = assembleMethod.call(ctx, s, address, layout{written, extents}) // After a failure, its blocks are not cached.
		})
	}
	calls.Wait()
	return true
}

func hasSameContent(a, b object.Fingerprint) bool { return a.ETag == b.ETag && a.Size == b.Size }

func (s *Service) serveFindWrite(_ context.Context, path object.Path) (*writeRecord, error) {
	if written, ok := s.findWrite(path); ok {
		return &written, nil
	}
	return nil, nil //nolint:nilnil // Most paths have no record.
}

func (s *Service) findWrite(path object.Path) (written writeRecord, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	written = s.writes.Get(path.Hash())
	return written, written.Path == path && clock.Now().Sub(written.createdAt) < retention
}

// WasWritten reports whether the last write of path at this worker, its owner, was recent and was cached.
func (s *Service) WasWritten(path object.Path) bool {
	_, ok := s.findWrite(path)
	return ok
}

// ForgetWrite precedes each mutation of path.
func (s *Service) ForgetWrite(path object.Path) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.writes.Delete(path.Hash())
	}
}
