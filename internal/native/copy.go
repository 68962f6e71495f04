package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// MaxUncopiedSize is the size of the largest object that every zone reads from its path's owner, in one round trip.
const MaxUncopiedSize = 64 << 10

// ErrLookupMissed is the result of a miss with Lookup.IsHitOnly.
var ErrLookupMissed = &object.Error{Code: "LookupMissed", Status: 503, Message: "the lookup is not a hit"}

// BlockCopy is bytes of whichever version a worker has cached. They may be served only if a lookup returns that ETag and size.
type BlockCopy struct {
	// Version does not exist if the block is not cached.
	Version object.Fingerprint
	Data    Buffer
}

// CopyService serves cached blocks to a caller that does not yet know the current version.
type CopyService interface {
	// ReadCopy returns the part of selected, which is no suffix, that lies in its first block. It blocks only if readsDisk is true.
	ReadCopy(path object.Path, selected object.Range, readsDisk bool) BlockCopy
}

// ResolveInBlock returns the part of selected that lies in one block with its first byte, in an object of the given size.
func ResolveInBlock(selected object.Range, size int64) (offset, length int64) {
	offset, length, err := selected.Resolve(size)
	if err != nil {
		return 0, 0
	}
	return offset, min(length, BlockSize-offset%BlockSize)
}

// ReadCopy is CopyService.ReadCopy at the worker. The data goes to destination if it fits.
func (r *Remote) ReadCopy(ctx context.Context, request *ReadRequest, destination []byte) (result BlockCopy, err error) {
	call := rpc.NewCall(methodReadCopy)
	defer call.Release()
	call.Request, call.KeyID = appendLookup(call.Request, &Lookup{ReadRequest: *request}, 0), request.Caller.KeyID
	call.Destination, call.IsDataPooled = destination, true
	if err := r.client.Call(ctx, selectClass(mayBeLarge(request.Range)), call); err != nil {
		return result, err
	}
	d := decoder{data: call.Head}
	bits := d.readFlags()
	d.readFingerprint(&result.Version)
	_, length := ResolveInBlock(request.Range, result.Version.Size)
	if err = d.finish(); err == nil {
		result.Data, err = takeData(call, bits, length)
	}
	if err != nil {
		return BlockCopy{}, err
	}
	return result, nil
}

// serveCopy leaves reply unchanged and returns false after a miss in memory, unless readsDisk is true.
func (h *handler) serveCopy(request *rpc.Request, reply *rpc.Reply, readsDisk bool) (ok bool, _ error) {
	var lookup Lookup
	if _, err := parseLookup(request, &lookup); err != nil {
		return false, err
	}
	var found BlockCopy
	if h.config.Copies != nil {
		found = h.config.Copies.ReadCopy(lookup.Path, lookup.Range, readsDisk)
	}
	if !found.Version.Exists() && !readsDisk {
		return false, nil
	}
	setBlockReply(reply, found.Data)
	reply.Head = object.AppendFingerprint(reply.Head, found.Version)
	return true, nil
}
