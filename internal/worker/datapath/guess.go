package datapath

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// guessVersion returns the version of path that is worth prefetching, or zero. Its store request bypasses the owner and leaves
// no record, so the first lookup of path still asks the store (P6). The result must not be served.
func (s *Service) guessVersion(ctx context.Context, caller object.Caller, path object.Path) (object.Fingerprint, error) {
	if version, _, _ := s.owner.Peek(ctx, path); version.Exists() { // A lookup would renew a cached absence.
		return version, nil
	}
	if version, ok := s.cache.Peek(blockcache.Key{Path: path}); ok {
		return version, nil
	}
	version, err, _ := s.guesses.Do(string(path), func() (any, error) {
		info, _, err := s.store.ObserveHead(ctx, newFetch(caller, true).handle, path)
		if errors.Is(err, object.ErrNotFound) {
			err = nil
		}
		return info.Fingerprint, err
	})
	return version.(object.Fingerprint), err
}

func (s *Service) serveGuess(ctx context.Context, caller *auth.Key, path object.Path) (object.Fingerprint, error) {
	if err := native.AuthorizeObject(caller, auth.Read, path); err != nil {
		return object.Fingerprint{}, err
	}
	return s.guessVersion(ctx, caller.GetCaller(), path)
}
