package native

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// A worker that has left the ring needs a member to sync the writes that it still runs. So it holds one: that member's
// Drain waits for the hold as for a mutation of its own.

const (
	holdCall = "hold"
	// holdDuration is how long a hold lasts unless it is renewed.
	holdDuration = 5 * time.Second
)

// RegisterHolds adds the call behind Remote.Hold.
func (s *Server) RegisterHolds() {
	var mutex sync.Mutex
	expiries := map[string]*time.Timer{}
	RegisterMethod(s, holdCall, PeerOnly, func(_ context.Context, _ *auth.Key, holder string) (struct{}, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if expiry := expiries[holder]; expiry != nil && expiry.Stop() {
			expiry.Reset(holdDuration)
			return struct{}{}, nil
		}
		var admitted rpc.Request
		if err := s.admitMutation(&admitted); err != nil {
			return struct{}{}, err
		}
		expiries[holder] = time.AfterFunc(holdDuration, admitted.AfterReply)
		return struct{}{}, nil
	})
}

// Hold starts or renews the hold of the worker at the address holder. A worker that is draining or out of the ring only renews.
func (r *Remote) Hold(ctx context.Context, holder string) error {
	_, err := CallMethod[struct{}](ctx, r, holdCall, holder)
	return err
}
