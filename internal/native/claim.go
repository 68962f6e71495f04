package native

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// ClaimDirectoryCall takes a ClaimRequest, and returns whether its token has the claim.
const ClaimDirectoryCall = "claim-directory"

// ClaimCreationCall takes a ClaimRequest whose Directory is the path of a file that a mount has created with O_EXCL and not yet stored.
// It returns a CreationClaimResult. Only the path's owner knows of that claim, so a new owner lacks it until the next renewal.
const ClaimCreationCall = "claim-creation"

// CreationClaimResult is the response of ClaimCreationCall.
type CreationClaimResult struct {
	IsHeld bool
	// HadOtherHolder says that another token has the claim, or had it last, and so can have stored the file.
	HadOtherHolder bool
}

const (
	// ClaimValidity is how long after the start of a successful call its sender may act on the claim.
	ClaimValidity = 10 * time.Second
	// ClaimExpiry is the age, by the store's clock, above which another token can take a claim. It exceeds ClaimValidity by
	// more than the 5 s by which a store's Date may lead its Last-Modified.
	ClaimExpiry = 20 * time.Second
	// MaxClaimTokenLength bounds the size of a stored claim.
	MaxClaimTokenLength = 64
)

// ClaimAction is what a ClaimRequest does.
type ClaimAction int

const (
	// ClaimAcquire takes a claim that is absent, expired or of one of UnreleasedTokens, or renews the token's own.
	ClaimAcquire ClaimAction = iota
	// ClaimRenew succeeds only if no other token has had the claim since ClaimAcquire.
	ClaimRenew
	// ClaimRelease deletes the claim if the token has it.
	ClaimRelease
)

// ClaimRequest concerns the exclusive claim on the name Directory, which a mount has while it renames from or to it,
// or has a SQLite database of that name open in WAL mode.
type ClaimRequest struct {
	Directory object.Path
	// Token is random. ClaimDirectoryCall needs a new one after a release.
	Token  string
	Action ClaimAction
	// UnreleasedTokens are the sender's earlier tokens whose release has failed. ClaimAcquire need not wait for their expiry.
	UnreleasedTokens []string
}
