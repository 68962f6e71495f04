package router

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// ReadFirstBlock is ReadInto for block 0, by a caller that will probably read up to expectedLength bytes. If the lookup takes a
// store request, that also fetches those.
func (r *Router) ReadFirstBlock(
	ctx context.Context, path object.Path, buffer *[native.BlockSize]byte, expectedLength int64,
) (object.Fingerprint, error) {
	request := native.ReadRequest{StatRequest: native.StatRequest{Path: path}, Range: object.Range{IsSet: true, Length: expectedLength}}
	_, version, err := r.readCurrent(ctx, request, buffer[:], nil)
	return version, err
}
