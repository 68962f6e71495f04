package datapath

import (
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const copyBlockCall, countBlocksCall, delegateGetCall = "copy-block", "count-blocks", "delegate-get"

// TransferSources reaches the workers whose blocks are moving to this one after a ring change.
type TransferSources interface {
	// HasTransferSource reports whether the previous owner of key is such a worker. It does not block.
	HasTransferSource(key blockcache.Key) bool
	// PullBlocks caches those of the blocks at indexes, which lie in one run, that their transfer source has.
	PullBlocks(ctx context.Context, path object.Path, indexes []int64)
}

type routedCluster struct {
	*router.Router
	TransferSources
	ownAddress string
}

// NewCluster returns the Cluster of the worker that listens on ownAddress.
func NewCluster(workers *router.Router, transferSources TransferSources, ownAddress string) Cluster {
	return routedCluster{workers, transferSources, ownAddress}
}

func (c routedCluster) IsSelf(member ring.Member) bool { return member.Address == c.ownAddress }

func (c routedCluster) SendBlock(ctx context.Context, member ring.Member, block BlockCopy) error {
	remote := c.GetRemote(member.Address)
	if remote == nil {
		return nil // member is this worker, or has left the ring
	}
	_, err := native.CallMethod[struct{}](ctx, remote, copyBlockCall, block)
	return err
}

func (c routedCluster) CountBlocks(ctx context.Context, member ring.Member, query BlockQuery) (count int64) {
	if remote := c.FindResponsiveRemote(member); remote != nil {
		count, _ = native.CallMethod[int64](ctx, remote, countBlocksCall, query) // After a failure, the caller asks the store.
	}
	return count
}

func (c routedCluster) DelegateGet(ctx context.Context, member ring.Member, request DelegatedGet) (DelegatedResponse, error) {
	remote := c.FindResponsiveRemote(member)
	if remote == nil {
		return DelegatedResponse{}, object.ErrUnavailable
	}
	return native.CallMethod[DelegatedResponse](ctx, remote, delegateGetCall, request)
}

// Register adds the calls of s to server, and to the router of its worker.
func (s *Service) Register(server *native.Server) {
	native.RegisterMethod(server, native.GuessVersionCall, auth.Read, s.serveGuess)
	native.RegisterMethod(server, countBlocksCall, native.PeerOnly, s.serveBlockQuery)
	native.RegisterMethod(server, delegateGetCall, native.PeerOnly, s.serveDelegatedGet)
	if routed, ok := s.cluster.(routedCluster); ok {
		routed.SetLocalGuesser(s.guessVersion)
	}
	native.RegisterMethod(server, copyBlockCall, native.PeerOnly, func(_ context.Context, _ *auth.Key, block BlockCopy) (struct{}, error) {
		return struct{}{}, s.AcceptBlock(block)
	})
}
