package native

import (
	"context"
	"slices"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// These limit how long one call of ReadHits occupies a connection's read loop.
const (
	maxReadHitsCount = 64
	maxReadHitsSize  = 1 << 20
)

// maxLookupOverhead is the most bytes that appendLookup adds to a path: flags, the path's length and a range.
const maxLookupOverhead = 2 + 4 + 16

// PathRange is one read of a batch. A zero Range selects the whole object.
type PathRange struct {
	Path  object.Path
	Range object.Range
}

// ToRequest returns the equivalent single read.
func (p PathRange) ToRequest() ReadRequest {
	return ReadRequest{StatRequest: StatRequest{Path: p.Path}, Range: p.Range}
}

// CountReadHitsPaths returns how many of paths, at least one, fit in a call of Remote.ReadHits.
func CountReadHitsPaths(paths []object.Path) int {
	return countInlinePaths(paths[:min(len(paths), maxReadHitsCount)], maxLookupOverhead)
}

// ReadHits calls onHit with the index, version and bytes of each read of at most MaxSmallSize bytes that the worker
// answers from memory, until the response is full. The caller may keep data. It sends the other reads one by one.
// omitsCopiedData is that of each ReadRequest.
func (r *Remote) ReadHits(
	ctx context.Context, reads []PathRange, omitsCopiedData bool, onHit func(index int, version object.Fingerprint, data []byte),
) error {
	call := rpc.NewCall(methodReadHits)
	defer call.Release()
	for _, read := range reads {
		lookup := Lookup{ReadRequest: read.ToRequest()}
		lookup.OmitsCopiedData = omitsCopiedData
		call.Request = appendLookup(call.Request, &lookup, 0)
	}
	if err := r.client.Call(ctx, rpc.BulkClass, call); err != nil {
		return err
	}
	head, body := decoder{data: call.Head}, decoder{data: call.Data}
	for index := 0; index < len(reads) && len(head.data) > 0; index++ {
		if head.readFlags() == 0 {
			continue
		}
		var version object.Fingerprint
		head.readFingerprint(&version)
		_, length, _ := reads[index].Range.Resolve(version.Size) // a range past the end gives a length of 0
		data := body.readBytes(int(length))
		if head.isTruncated || body.isTruncated {
			return errMalformed
		}
		onHit(index, version, slices.Clip(data))
	}
	return body.finish()
}

// serveReadHits writes the head of serveStatHits, and concatenates the bytes of the hits as the data.
func (h *handler) serveReadHits(request *rpc.Request, reply *rpc.Reply) {
	buffer := rpc.NewBuffer(maxReadHitsSize)
	reply.Data, reply.Owner = buffer.Bytes[:0], buffer
	for d := (decoder{data: request.Payload}); len(d.data) > 0; {
		var paths, firstBlocks cpucache.Batch
		lookups := make([]Lookup, 0, cpucache.BatchSize)
		for len(d.data) > 0 && len(lookups) < cap(lookups) {
			var lookup Lookup
			d.readLookup(&lookup)
			if d.isTruncated {
				return
			}
			lookup.addTo(&paths, &firstBlocks)
			lookups = append(lookups, lookup)
		}
		h.config.Cached.Prefetch(paths, firstBlocks)
		for index := range lookups {
			if len(reply.Data) > maxReadHitsSize-MaxSmallSize || len(reply.Head) >= maxBatchHeadSize {
				return
			}
			if !h.tryAppendReadHit(request, &lookups[index], reply) {
				reply.Head = append(reply.Head, 0)
			}
		}
	}
}

// tryAppendReadHit leaves reply unchanged unless all bytes of the range are in memory, in block 0.
func (h *handler) tryAppendReadHit(request *rpc.Request, lookup *Lookup, reply *rpc.Reply) bool {
	if AuthorizeObject(request.Caller, auth.Read, lookup.Path) != nil {
		return false
	}
	identifyCaller(request, &lookup.Caller)
	result, ok := lookup.tryOn(h.config.Cached, request.Now)
	if !ok {
		return false
	}
	defer result.Data.Release()
	_, length, _ := lookup.Range.Resolve(result.Size)
	if length > MaxSmallSize || length != int64(len(result.Data.Bytes)) {
		return false
	}
	reply.Head = object.AppendFingerprint(append(reply.Head, 1), result.Fingerprint)
	reply.Data = append(reply.Data, result.Data.Bytes...)
	request.Usage.AddHit(methodNames[methodRead], lookup.Path, len(result.Data.Bytes))
	return true
}
