// Package nameclaim serves native.ClaimDirectoryCall. A claim is an object under the control prefix that only conditional
// PUTs write, so any worker can serve it, and no restart or takeover gives it to two tokens. It also serves
// native.ClaimCreationCall, whose claims are only in memory.
package nameclaim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

const (
	recordFormatVersion = 1
	// firstSweepDelay lets a worker that is restarted often still sweep.
	firstSweepDelay, sweepInterval = 5 * time.Minute, time.Hour
)

// Store is the backing store, with its control prefix.
type Store interface {
	Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error)
	ObserveGet(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, store.Timing, error)
	Delete(ctx context.Context, path object.Path, options object.MutationOptions) error
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
}

type record struct {
	FormatVersion int    `json:"format_version"`
	Token         string `json:"token"`
	// Nonce gives each renewal a new ETag, so that it fails a takeover that has read the previous one.
	Nonce string `json:"nonce"`
}

type storedClaim struct {
	// token is empty, and etag is zero, for an absent claim.
	token     string
	etag      object.ETag
	isExpired bool
}

// Claims has the claims of one cluster.
type Claims struct {
	Store   Store
	Control object.Path
}

// Register adds the calls of the package to server.
func (c Claims) Register(server *native.Server) {
	newCreationClaims().register(server)
	native.RegisterMethod(server, native.ClaimDirectoryCall, auth.Read, func(ctx context.Context, caller *auth.Key, request native.ClaimRequest) (bool, error) {
		if err := native.AuthorizePrefix(caller, auth.Write, request.Directory); err != nil {
			return false, err
		}
		return c.serveRequest(ctx, request)
	})
}

func checkToken(token string) error {
	if length := len(token); length == 0 || length > native.MaxClaimTokenLength {
		return object.ErrInvalidArgument.Withf("token has %d bytes, expected 1 to %d", length, native.MaxClaimTokenLength)
	}
	return nil
}

func (c Claims) serveRequest(ctx context.Context, request native.ClaimRequest) (isHeld bool, err error) {
	if err := checkToken(request.Token); err != nil {
		return false, err
	}
	path := c.Control + object.Path(fmt.Sprintf("%s%x", object.ClaimPrefix, sha256.Sum256([]byte(request.Directory))))
	if request.Action == native.ClaimAcquire {
		if err := c.writeClaim(ctx, path, request.Token, object.ETag{}); !isRejection(err) {
			return err == nil, err
		}
	}
	stored, err := c.readClaim(ctx, path)
	isFree := stored.etag.IsZero() || stored.isExpired || slices.Contains(request.UnreleasedTokens, stored.token)
	if mayTake := request.Action == native.ClaimAcquire && isFree; err != nil || (stored.token != request.Token && !mayTake) {
		return false, err
	}
	if request.Action == native.ClaimRelease {
		err = c.deleteClaim(ctx, path, stored.etag)
	} else {
		err = c.writeClaim(ctx, path, request.Token, stored.etag)
	}
	if isRejection(err) { // The other write can be an earlier attempt of this request.
		return false, object.ErrUnavailable.Withf("the claim on s3://%s was written concurrently", request.Directory)
	}
	return err == nil && request.Action != native.ClaimRelease, err
}

func isRejection(err error) bool {
	return errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrConflict) || errors.Is(err, object.ErrNotFound)
}

func isExpired(lastModified, date int64) bool {
	return time.Duration(date-lastModified)*time.Second > native.ClaimExpiry
}

// writeClaim replaces the version replaced, or creates path if that is zero.
func (c Claims) writeClaim(ctx context.Context, path object.Path, token string, replaced object.ETag) error {
	data, err := json.Marshal(record{recordFormatVersion, token, rand.Text()})
	if err != nil {
		return err
	}
	conditions, digest := object.WriteConditions{IfNoneMatch: "*"}, md5.Sum(data)
	if !replaced.IsZero() {
		conditions = object.WriteConditions{IfMatch: replaced.Quoted()}
	}
	body := object.Body{Reader: bytes.NewReader(data), Size: int64(len(data)), MD5: digest[:]}
	_, err = c.Store.Put(ctx, path, body, object.PutOptions{Conditions: conditions})
	return err
}

func (c Claims) readClaim(ctx context.Context, path object.Path) (storedClaim, error) {
	result, timing, err := c.Store.ObserveGet(ctx, path, object.GetOptions{})
	if errors.Is(err, object.ErrNotFound) {
		return storedClaim{}, nil
	} else if err != nil {
		return storedClaim{}, err
	}
	defer result.Body.Close()
	var content record
	if err = json.NewDecoder(result.Body).Decode(&content); err == nil && content.FormatVersion != recordFormatVersion {
		err = fmt.Errorf("format_version of s3://%s is %d, expected %d", path, content.FormatVersion, recordFormatVersion)
	}
	return storedClaim{content.Token, result.ETag, isExpired(result.LastModified, timing.Date)}, err
}

func (c Claims) deleteClaim(ctx context.Context, path object.Path, etag object.ETag) error {
	return c.Store.Delete(ctx, path, object.MutationOptions{Conditions: object.WriteConditions{IfMatch: etag.Quoted()}})
}

// SweepPeriodically deletes expired claims until ctx ends, whenever isOwner says that this worker owns their prefix.
func (c Claims) SweepPeriodically(ctx context.Context, isOwner func(object.Path) bool, logger *slog.Logger) {
	for delay := firstSweepDelay; clock.Sleep(ctx, delay) == nil; delay = sweepInterval {
		if !isOwner(c.Control + object.ClaimPrefix) {
			continue
		}
		if err := c.deleteExpiredClaims(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot delete the expired claims of renames", "error", err)
		}
	}
}

// deleteExpiredClaims continues after a failed deletion, and returns the first error.
func (c Claims) deleteExpiredClaims(ctx context.Context) (firstErr error) {
	for request := (object.ListRequest{Prefix: c.Control + object.ClaimPrefix, MaxKeys: object.StorePageSize}); ; {
		page, err := c.Store.List(ctx, request)
		if err != nil {
			return err
		}
		for entry := range page.Entries.All() {
			if !isExpired(entry.LastModified, page.Date) {
				continue
			}
			if err := c.deleteClaim(ctx, object.NewPath(c.Control.Bucket(), entry.Key), entry.ETag); !isRejection(err) {
				firstErr = cmp.Or(firstErr, err)
			}
		}
		if request.Token = page.NextToken; request.Token == "" {
			return firstErr
		}
	}
}
