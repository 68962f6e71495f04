package fuse

import (
	"context"
	"errors"
	"syscall"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// The store learns of a new file only at its first upload, whose condition misses another mount's file that has come and gone
// since the create, as a lock file does. So a creation with O_EXCL has a claim at the path's owner until that upload.

// creationClaim is the claim on the name of an unstored file.
type creationClaim struct {
	path object.Path
	// release returns once the owner has answered, so that the name is free when the call that ends the claim returns.
	release func()
}

// sendCreationClaim returns after an answer or a failure that is not transient, or at the end of ctx.
func (f *fileSystem) sendCreationClaim(ctx context.Context, path object.Path, action native.ClaimAction) (result native.CreationClaimResult, err error) {
	request := native.ClaimRequest{Directory: path, Token: f.creationToken, Action: action}
	for delay := minClaimDelay; ; delay = min(2*delay, maxClaimDelay) {
		err = clientrouter.Get(f.Client).CallOwner(ctx, path, func(owner *native.Remote) (err error) {
			result, err = native.CallMethod[native.CreationClaimResult](ctx, owner, native.ClaimCreationCall, request)
			return err
		})
		if !isTransient(err) || clock.Sleep(ctx, delay) != nil {
			return result, err
		}
	}
}

// claimCreationLocked returns EEXIST if another mount is creating the path of p with O_EXCL, or has done so since the lookup.
func (f *fileSystem) claimCreationLocked(p *openPath) error {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	path := p.path
	result, err := f.sendCreationClaim(ctx, path, native.ClaimAcquire)
	if err != nil {
		return err
	} else if !result.IsHeld {
		return syscall.EEXIST
	}
	renewalContext, stopRenewals := context.WithCancel(context.Background())
	renewalsEnded := make(chan struct{})
	go func() {
		defer close(renewalsEnded)
		for clock.Sleep(renewalContext, claimRenewalInterval) == nil {
			_, _ = f.sendCreationClaim(renewalContext, path, native.ClaimRenew) // The upload still requires the path to be absent.
		}
	}()
	p.creationClaim = &creationClaim{path, func() {
		stopRenewals()
		<-renewalsEnded
		ctx, cancel := context.WithTimeout(context.Background(), claimReleaseTimeout)
		defer cancel()
		if _, err := f.sendCreationClaim(ctx, path, native.ClaimRelease); err != nil && !errors.Is(err, object.ErrAccessDenied) {
			f.Logger.Warn("cannot release the claim of a creation, so other mounts get EEXIST until its expiry", "path", path, "error", err)
		}
	}}
	if !result.HadOtherHolder {
		return nil
	}
	version, err := f.statFileContext(ctx, path)
	if version.Exists() {
		return syscall.EEXIST
	}
	return err
}

// releaseCreationClaimLocked ends the claim once its file is stored, dropped, renamed or unlinked.
func (p *openPath) releaseCreationClaimLocked() {
	if claim := p.creationClaim; claim != nil && (claim.path != p.path || p.file == nil || !p.file.isExclusive) {
		p.creationClaim = nil
		claim.release()
	}
}
