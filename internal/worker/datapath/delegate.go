package datapath

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// The owner of a path has a reader's zone owner send the GET of a cold read, so that the bytes never leave that zone and only
// the headers return. To the owner this is a store request that started before the call: the zone owner shares no GET and
// answers from no cache, so the store reads the version during the call.

// delegationTimeout is how long an owner waits for a zone owner before it asks the store itself.
const delegationTimeout = 2 * time.Second

var errNeedsHead = &object.Error{Code: "NeedsHead", Status: 409, Message: "the range is cached, or cannot be fetched before the size is known"}

// DelegatedGet asks a worker to GET and cache the first blocks of Range, which is no suffix.
type DelegatedGet struct {
	Path  object.Path
	Range object.Range
	KeyID string
}

// DelegatedResponse is the headers of the store's response to a DelegatedGet.
type DelegatedResponse struct {
	// Version is zero for an absent path.
	Version    object.Fingerprint `cbor:",omitzero"`
	Attributes []byte
	Date       int64
	// Data is the whole of an object of at most native.MaxUncopiedSize, which only its path's owner caches.
	Data []byte
}

// observeInZone returns nil without an error if this worker has to send the GET itself.
func (s *Service) observeInZone(ctx context.Context, handle *store.RequestHandle, path object.Path, needed *readOptions) (*response, error) {
	current := s.cluster.Ring()
	if needed.CopyHolder == 0 || current == nil || s.cache.IsPrefixPinned(path) {
		return nil, nil
	}
	holder := current.FindMember(ring.Incarnation(needed.CopyHolder))
	if holder == nil {
		return nil, nil
	}
	s.hasZoneReaders.Store(true)
	callCtx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	startedAt := clock.Now()
	answer, err := s.cluster.DelegateGet(callCtx, *holder, DelegatedGet{path, needed.Range, needed.KeyID})
	info := object.Info{Fingerprint: answer.Version, Attributes: object.Attributes(answer.Attributes)}
	timing := store.Timing{StartedAt: startedAt, Date: answer.Date}
	switch {
	case errors.Is(err, errNeedsHead), errors.Is(err, object.ErrInvalidRange):
		return s.observeByHead(ctx, handle, path)
	case err != nil:
		return nil, ctx.Err()
	case !info.Exists():
		return &response{timing: timing}, nil
	case int64(len(answer.Data)) == info.Size:
		bodyCtx, cancelBody := context.WithTimeout(s.ctx, fetchTimeout)
		result := object.GetResult{Info: info, Length: info.Size, Body: io.NopCloser(bytes.NewReader(answer.Data))}
		return s.receiveObservedBody(bodyCtx, cancelBody, path, result, timing, false)
	}
	return s.recordHeaders(path, info, timing), nil
}

// serveDelegatedGet returns with the headers of a large object, whose blocks are received in the background.
func (s *Service) serveDelegatedGet(ctx context.Context, _ *auth.Key, request DelegatedGet) (answer DelegatedResponse, _ error) {
	blocks, ok := s.selectObservedRange(request.Path, request.Range, true)
	if _, isCached := s.cache.Peek(blockcache.Key{Path: request.Path, Index: blocks.Offset / native.BlockSize}); !ok || blocks.IsSuffix || isCached {
		return answer, errNeedsHead
	}
	handle := newFetch(object.Caller{KeyID: request.KeyID}, false).handle
	bodyCtx, cancelBody := context.WithTimeout(s.ctx, fetchTimeout)
	result, timing, err := s.openObservedBody(ctx, bodyCtx, cancelBody, handle, request.Path, object.GetOptions{Range: blocks})
	answer = DelegatedResponse{Version: result.Fingerprint, Attributes: []byte(result.Attributes), Date: timing.Date}
	switch {
	case errors.Is(err, object.ErrNotFound):
		return DelegatedResponse{Date: timing.Date}, nil
	case err != nil:
	case result.Size <= native.MaxUncopiedSize:
		defer cancelBody()
		defer result.Body.Close()
		answer.Data = make([]byte, result.Length)
		_, err = io.ReadFull(result.Body, answer.Data)
	default:
		_, err = s.receiveObservedBody(bodyCtx, cancelBody, request.Path, result, timing, true)
	}
	return answer, err
}
