package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Relay passes calls on to their owner, for a caller that cannot reach the owner or must reduce its load.
// A worker's router implements it.
type Relay interface {
	// RelayLookup combines concurrent lookups of one path.
	RelayLookup(ctx context.Context, lookup Lookup) (LookupResult, error)
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
	SyncPath(ctx context.Context, path object.Path, isRemoval bool) error
	SyncPrefix(ctx context.Context, prefix object.Path) error
	Peek(ctx context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error)
	// BindRelay returns the Relay for the calls of caller.
	BindRelay(caller object.Caller) Relay
	// HoldsLeases returns false if the worker may have left the ring by which IsOwner answers.
	HoldsLeases() bool
	IsOwner(path object.Path) bool
	// WaitForRingChange returns true once the worker has another epoch than epoch, or false when ctx ends.
	WaitForRingChange(ctx context.Context, epoch uint64) bool
	// FetchRing returns the ring of another worker, for a worker that is outside the ring.
	FetchRing(ctx context.Context) (ring.Document, error)
	// CallOwner passes nil for the local worker.
	CallOwner(ctx context.Context, path object.Path, call func(remote *Remote) error) error
}

// The value of relayedKey is true if a client has sent the call.
type relayedKey struct{}

// MarkRelayed returns the context of a call that was relayed.
func MarkRelayed(ctx context.Context) context.Context {
	return context.WithValue(ctx, relayedKey{}, false)
}

func markRelayedRequest(ctx context.Context, request *rpc.Request) context.Context {
	return context.WithValue(ctx, relayedKey{}, !request.IsFromPeer())
}

// IsRelayed reports whether ctx belongs to a call that was relayed. Such a call is not relayed around a broken link again.
func IsRelayed(ctx context.Context) bool { return ctx.Value(relayedKey{}) != nil }

// IsAtFirstWorker reports whether the call of ctx has passed no other worker.
func IsAtFirstWorker(ctx context.Context) bool {
	isFromClient, isRelayed := ctx.Value(relayedKey{}).(bool)
	return isFromClient || !isRelayed
}

// relayedService is a worker whose calls to an owner go through its Relay.
type relayedService struct {
	Service
	relay Relay
}

func (s relayedService) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	return s.relay.List(ctx, request)
}

func (s relayedService) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	return s.relay.SyncPath(ctx, path, isRemoval)
}

func (s relayedService) SyncPrefix(ctx context.Context, prefix object.Path) error {
	return s.relay.SyncPrefix(ctx, prefix)
}

func (s relayedService) Peek(ctx context.Context, path object.Path) (object.Fingerprint, bool, error) {
	return s.relay.Peek(ctx, path)
}

func (h *handler) getService(ctx context.Context, caller object.Caller) Service {
	service := BindService(h.config.Service, caller)
	if IsRelayed(ctx) {
		return relayedService{service, h.config.Relay.BindRelay(caller)}
	}
	return service
}

// getRing passes a client's question on to a member if this worker is outside the ring, since the client may know no other.
// Only a later epoch than the client's is returned, because any other answer would make this worker look like a member.
func (h *handler) getRing(ctx context.Context, request *rpc.Request, in *arguments) (ring.Document, error) {
	document, err := h.config.Service.GetRing(ctx)
	if err == nil || in.Epoch == 0 || request.IsFromPeer() || h.config.Relay == nil {
		return document, err
	}
	if fetched, fetchErr := h.config.Relay.FetchRing(ctx); fetchErr == nil && fetched.ClusterID == in.ClusterID && fetched.Epoch > in.Epoch {
		return fetched, nil
	}
	return document, err
}

// NewRelayed returns a Remote on the same connections, whose worker passes calls on to their owner.
func (r *Remote) NewRelayed() *Remote { return &Remote{client: r.client, methodBits: relayBit} }
