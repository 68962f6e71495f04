package fuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// The rename of a directory checks both names once, and then sends many requests. No condition of a store covers a prefix,
// so it has a claim on each name meanwhile, which excludes the renames of every other mount. walclaim.go has the other use of claims.

const (
	claimRenewalInterval = native.ClaimValidity / 3
	// The delay between the attempts to take a claim doubles from minClaimDelay to maxClaimDelay.
	minClaimDelay, maxClaimDelay = 20 * time.Millisecond, time.Second
	// claimReleaseTimeout bounds the release, which delays the reply to a finished rename. An unreleased claim expires.
	claimReleaseTimeout = 3 * time.Second
)

var (
	errClaimIsTaken    = errors.New("another rename or mount has the claim")
	errClaimHasExpired = fmt.Errorf("the claim has expired, because it was not renewed for %v", native.ClaimExpiry)
)

type directoryClaim struct {
	directory object.Path
	token     string
	// waitsForHolder makes ClaimAcquire repeat while another token has the claim.
	waitsForHolder bool
	// checkUnchanged, unless it is nil, lets the holder take an expired claim again. It fails if another holder has changed what
	// the claim covers.
	checkUnchanged func(context.Context) error
	// mu is locked during a renewal, so that concurrent checks share it.
	mu sync.Mutex
	// hasExpired is guarded by mu. It is set from a refused renewal until the claim is taken again.
	hasExpired bool
	// validUntil is a clock.Time.
	validUntil atomic.Int64
}

func (c *directoryClaim) isValidFor(duration time.Duration) bool {
	return clock.Now().Add(duration) < clock.Time(c.validUntil.Load())
}

// claimSet has the claims of one rename or database, and renews them until release.
type claimSet struct {
	f            *fileSystem
	claims       []*directoryClaim
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
}

// takeClaims takes up to Timeout, in an order that excludes a deadlock. Unless waitsForHolder, it fails at once with
// errClaimIsTaken. The caller must release the result, also after an error.
func (f *fileSystem) takeClaims(waitsForHolder bool, checkUnchanged func(context.Context) error, directories ...object.Path) (*claimSet, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	renewalContext, stopRenewals := context.WithCancel(context.Background())
	set := &claimSet{f: f, stopRenewals: stopRenewals}
	for _, directory := range slices.Sorted(slices.Values(directories)) {
		claim := &directoryClaim{directory: directory, token: rand.Text(), waitsForHolder: waitsForHolder, checkUnchanged: checkUnchanged}
		set.claims = append(set.claims, claim) // A request that fails can still have taken it.
		if err := f.sendClaimRequest(ctx, claim, native.ClaimAcquire); err != nil {
			return set, err
		}
		set.renewals.Go(func() {
			for clock.Sleep(renewalContext, claimRenewalInterval) == nil {
				_ = f.extendClaim(renewalContext, claim, native.ClaimValidity) // The next check reports a failure that lasts.
			}
		})
	}
	return set, nil
}

// sendClaimRequest repeats action after a transient failure.
func (f *fileSystem) sendClaimRequest(ctx context.Context, claim *directoryClaim, action native.ClaimAction) (err error) {
	request := native.ClaimRequest{Directory: claim.directory, Token: claim.token, Action: action}
	for delay := minClaimDelay; ; delay = min(2*delay, maxClaimDelay) {
		if action == native.ClaimAcquire {
			request.UnreleasedTokens = f.listUnreleasedTokens(claim.directory)
		}
		isHeld, startedAt := false, clock.Now()
		callErr := clientrouter.Get(f.Client).CallOwner(ctx, claim.directory, func(worker *native.Remote) (err error) {
			isHeld, err = native.CallMethod[bool](ctx, worker, native.ClaimDirectoryCall, request)
			return err
		})
		isTransient := errors.Is(callErr, object.ErrThrottled) || errors.Is(callErr, object.ErrUnavailable) || errors.Is(callErr, object.ErrInternal)
		switch {
		case callErr != nil && ctx.Err() != nil && err != nil:
			return err
		case callErr != nil && !isTransient:
			return callErr
		case callErr != nil:
			err = callErr
		case isHeld, action == native.ClaimRelease:
			claim.validUntil.Store(int64(startedAt.Add(native.ClaimValidity)))
			return nil
		case action == native.ClaimRenew:
			return fmt.Errorf("s3://%s: %w", claim.directory, errClaimHasExpired)
		case !claim.waitsForHolder:
			return errClaimIsTaken
		default:
			err = errClaimIsTaken
		}
		if clock.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// extendClaim renews claim unless it remains valid for over minValidity.
func (f *fileSystem) extendClaim(ctx context.Context, claim *directoryClaim, minValidity time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	claim.mu.Lock()
	defer claim.mu.Unlock()
	if claim.isValidFor(minValidity) {
		return nil
	}
	if !claim.hasExpired {
		err := f.sendClaimRequest(ctx, claim, native.ClaimRenew)
		if claim.checkUnchanged == nil || !errors.Is(err, errClaimHasExpired) {
			return err
		}
		claim.hasExpired = true
		claim.validUntil.Store(0)
	}
	return f.retakeClaimLocked(ctx, claim)
}

// retakeClaimLocked follows a refused renewal, which does not show whether the claim was swept or has had another holder.
func (f *fileSystem) retakeClaimLocked(ctx context.Context, claim *directoryClaim) error {
	// This first check keeps a holder that cannot continue from delaying its successors.
	if err := claim.checkUnchanged(ctx); err != nil {
		return err
	}
	candidate := &directoryClaim{directory: claim.directory, token: claim.token}
	if err := f.sendClaimRequest(ctx, candidate, native.ClaimAcquire); err != nil {
		return err
	}
	if err := claim.checkUnchanged(ctx); err != nil {
		return err
	}
	claim.hasExpired = false
	claim.validUntil.Store(candidate.validUntil.Load())
	return nil
}

// listUnreleasedTokens returns the tokens under which the store can still have a claim on directory that this mount no longer uses.
// A token is never used again, since its release can still be applied.
func (f *fileSystem) listUnreleasedTokens(directory object.Path) (tokens []string) {
	for key := range f.unreleasedClaims.Range {
		if claim := key.(*directoryClaim); claim.directory == directory {
			tokens = append(tokens, claim.token)
		}
	}
	return tokens
}

// areValid is false after missed renewals.
func (s *claimSet) areValid() bool {
	return !slices.ContainsFunc(s.claims, func(claim *directoryClaim) bool { return !claim.isValidFor(0) })
}

// checkClaims returns nil if no other token has had one of the claims, or checkUnchanged accepts that.
// It sends requests only after missed renewals.
func (s *claimSet) checkClaims(ctx context.Context) error {
	if s.areValid() {
		return nil
	}
	for _, claim := range s.claims {
		if err := s.f.extendClaim(ctx, claim, 0); err != nil {
			return err
		}
	}
	return nil
}

func (s *claimSet) releaseClaims() {
	s.stopRenewals()
	s.renewals.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), claimReleaseTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, claim := range s.claims {
		group.Go(func() {
			if err := s.f.sendClaimRequest(ctx, claim, native.ClaimRelease); err != nil && !errors.Is(err, object.ErrAccessDenied) {
				s.f.unreleasedClaims.Store(claim, nil)
				time.AfterFunc(2*native.ClaimExpiry, func() { s.f.unreleasedClaims.Delete(claim) }) // The store's clock decides the expiry.
				s.f.Logger.Warn("cannot release a claim, so the renames or SQLite connections of other mounts wait for its expiry", "path", claim.directory, "error", err)
			}
		})
	}
	group.Wait()
}
