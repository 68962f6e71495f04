package nameclaim

import (
	"cmp"
	"context"
	"sync"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// creationClaimCount is the least number of recently used claims that an owner remembers.
const creationClaimCount = 1 << 16

type creationClaim struct {
	token string
	// expiresAt is 0 after the release.
	expiresAt clock.Time
}

// creationClaims serves native.ClaimCreationCall from the memory of the path's owner. Every file of cp and tar takes such a claim,
// and that many requests would throttle the control prefix, on which the ring depends.
type creationClaims struct {
	mutex sync.Mutex
	// byHash is indexed by the hash of the path.
	byHash *recentmap.Map[uint64, creationClaim]
}

func newCreationClaims() *creationClaims {
	return &creationClaims{byHash: recentmap.New[uint64, creationClaim](creationClaimCount)}
}

func (c *creationClaims) register(server *native.Server) {
	const call = native.ClaimCreationCall
	native.RegisterMethod(server, call, auth.Read, func(ctx context.Context, caller *auth.Key, request native.ClaimRequest) (native.CreationClaimResult, error) {
		path := request.Directory
		if err := cmp.Or(native.AuthorizeObject(caller, auth.Write, path), checkToken(request.Token)); err != nil {
			return native.CreationClaimResult{}, err
		}
		return native.ServeAtOwner(ctx, server, caller, path, call, request, func() (native.CreationClaimResult, error) {
			return c.serveRequest(path, request.Token, request.Action, clock.Now()), nil
		})
	})
}

// serveRequest treats a renewal as an acquisition, so that a new owner learns of the claim.
func (c *creationClaims) serveRequest(path object.Path, token string, action native.ClaimAction, now clock.Time) native.CreationClaimResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	claim, isKnown := c.byHash.Lookup(path.Hash())
	result := native.CreationClaimResult{HadOtherHolder: isKnown && claim.token != token}
	switch {
	case result.HadOtherHolder && (action == native.ClaimRelease || now < claim.expiresAt):
	case action == native.ClaimRelease:
		c.byHash.Set(path.Hash(), creationClaim{token: token})
	default:
		c.byHash.Set(path.Hash(), creationClaim{token, now.Add(native.ClaimExpiry)})
		result.IsHeld = true
	}
	return result
}
