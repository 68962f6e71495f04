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

type holdRequest struct {
	Holder                 string
	MinCertificateLifetime time.Duration
}

// RegisterHolds adds the call behind Remote.Hold. certificateExpiry is zero without TLS.
func (s *Server) RegisterHolds(certificateExpiry time.Time) {
	var mutex sync.Mutex
	expiries := map[string]*time.Timer{}
	RegisterMethod(s, holdCall, PeerOnly, func(_ context.Context, _ *auth.Key, request holdRequest) (struct{}, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if expiry := expiries[request.Holder]; expiry != nil && expiry.Stop() {
			expiry.Reset(holdDuration)
			return struct{}{}, nil
		}
		if request.MinCertificateLifetime > 0 && !certificateExpiry.IsZero() && time.Until(certificateExpiry) < request.MinCertificateLifetime {
			return struct{}{}, ErrDraining
		}
		var admitted rpc.Request
		if err := s.admitMutation(&admitted); err != nil {
			return struct{}{}, err
		}
		expiries[request.Holder] = time.AfterFunc(holdDuration, admitted.AfterReply)
		return struct{}{}, nil
	})
}

// Hold starts or renews the hold of the worker at the address holder. A worker that is draining or out of the ring only renews,
// and so does one whose certificate expires within minCertificateLifetime.
func (r *Remote) Hold(ctx context.Context, holder string, minCertificateLifetime time.Duration) error {
	_, err := CallMethod[struct{}](ctx, r, holdCall, holdRequest{holder, minCertificateLifetime})
	return err
}
