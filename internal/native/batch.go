package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// maxBatchHeadSize ends a response early, which only long opaque ETags can cause.
const maxBatchHeadSize = 32 << 10

// CountStatHitsPaths returns how many of paths, at least one, fit in a call of Remote.StatHits.
func CountStatHitsPaths(paths []object.Path) int { return countInlinePaths(paths, 4) }

// countInlinePaths returns how many of paths, at least one, fit in an inline request that adds overhead bytes to each.
func countInlinePaths(paths []object.Path, overhead int) int {
	size := 0
	for count, path := range paths {
		size += overhead + len(path)
		if size > rpc.MaxInlineRequestSize {
			return max(count, 1)
		}
	}
	return len(paths)
}

// StatHits calls onHit with the index and version of each path that the worker answers from memory. The caller stats
// the others one by one, which also reports their errors.
func (r *Remote) StatHits(ctx context.Context, paths []object.Path, onHit func(index int, version object.Fingerprint)) error {
	call := rpc.NewCall(methodStatHits)
	defer call.Release()
	for _, path := range paths {
		call.Request = appendString(call.Request, string(path))
	}
	if err := r.client.Call(ctx, rpc.SmallClass, call); err != nil {
		return err
	}
	d := decoder{data: call.Head}
	for index := 0; index < len(paths) && len(d.data) > 0; index++ {
		if d.readFlags() != 0 {
			var version object.Fingerprint
			d.readFingerprint(&version)
			if !d.isTruncated {
				onHit(index, version)
			}
		}
	}
	return d.finish()
}

// serveStatHits appends, for each path, a zero byte, or a one and a fingerprint.
func (h *handler) serveStatHits(request *rpc.Request, reply *rpc.Reply) {
	for d := (decoder{data: request.Payload}); len(d.data) > 0 && len(reply.Head) < maxBatchHeadSize; {
		stat, info, isHit := StatRequest{Path: object.Path(d.readString())}, object.Info{}, false
		identifyCaller(request, &stat.Caller)
		if !d.isTruncated && AuthorizeObject(request.Caller, auth.Read, stat.Path) == nil {
			info, isHit = h.config.Cached.TryStat(stat, request.Now)
		}
		reply.Head = append(reply.Head, byte(setIf(isHit, 1)))
		if isHit {
			reply.Head = object.AppendFingerprint(reply.Head, info.Fingerprint)
			request.Usage.AddHit(methodNames[methodStat], stat.Path, 0)
		}
	}
}
