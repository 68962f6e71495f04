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

var errClaimIsTaken = errors.New("another rename or mount has the claim")

type directoryClaim struct {
	directory object.Path
	token     string
	// waitsForHolder makes ClaimAcquire repeat while another token has the claim.
	waitsForHolder bool
	// mu is locked during a renewal, so that concurrent checks share it.
	mu sync.Mutex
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
func (f *fileSystem) takeClaims(waitsForHolder bool, directories ...object.Path) (*claimSet, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	renewalContext, stopRenewals := context.WithCancel(context.Background())
	set := &claimSet{f: f, stopRenewals: stopRenewals}
	for _, directory := range slices.Sorted(slices.Values(directories)) {
		claim := &directoryClaim{directory: directory, token: rand.Text(), waitsForHolder: waitsForHolder}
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
			return fmt.Errorf("the claim on s3://%s has expired, because it was not renewed for %v", claim.directory, native.ClaimExpiry)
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
	return f.sendClaimRequest(ctx, claim, native.ClaimRenew)
}

// areValid is false after missed renewals.
func (s *claimSet) areValid() bool {
	return !slices.ContainsFunc(s.claims, func(claim *directoryClaim) bool { return !claim.isValidFor(0) })
}

// checkClaims returns nil if no other token has had one of the claims. It sends requests only after missed renewals.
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
				s.f.Logger.Warn("cannot release a claim, so renames or SQLite connections wait for its expiry", "path", claim.directory, "error", err)
			}
		})
	}
	group.Wait()
}
