package router

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// Head implements object.Reader.
func (r *Router) Head(ctx context.Context, path object.Path) (object.Info, error) {
	return r.statExisting(ctx, r.newAttributesRequest(path))
}

// Stat is Head without the attributes, so a listing alone can answer it.
func (r *Router) Stat(ctx context.Context, path object.Path) (object.Fingerprint, error) {
	info, err := r.statExisting(ctx, native.StatRequest{Path: path})
	return info.Fingerprint, err
}

func (r *Router) statExisting(ctx context.Context, request native.StatRequest) (object.Info, error) {
	var result native.LookupResult
	if err := r.lookup(ctx, &native.Lookup{ReadRequest: native.ReadRequest{StatRequest: request}, IsStat: true}, nil,
		&result); err != nil {
		return object.Info{}, err
	}
	if !result.Exists() {
		return object.Info{}, object.ErrNotFound
	}
	return result.Info, nil
}

// Sync implements object.Syncer.
func (r *Router) Sync(ctx context.Context, path object.Path) error {
	return r.SyncPath(ctx, path, true)
}

// SyncPath is native.MetadataService.Sync on the owner of path.
func (r *Router) SyncPath(ctx context.Context, path object.Path, isRemoval bool) error {
	return r.callOwner(ctx, path.Hash(), func(worker *target) error { return r.bindService(worker).Sync(ctx, path, isRemoval) })
}

// SyncPrefix implements object.Syncer.
func (r *Router) SyncPrefix(ctx context.Context, prefix object.Path) error {
	return r.callOwner(ctx, prefix.Hash(), func(worker *target) error { return r.bindService(worker).SyncPrefix(ctx, prefix) })
}

// Peek is native.MetadataService.Peek on the owner of path.
func (r *Router) Peek(ctx context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error) {
	err = r.callOwner(ctx, path.Hash(), func(worker *target) (err error) {
		version, isKnown, err = r.bindService(worker).Peek(ctx, path)
		return err
	})
	return version, isKnown, err
}

// ProbePrefix asks the store whether any key has prefix. It leaves the cache as it is.
func (r *Router) ProbePrefix(ctx context.Context, prefix object.Path) (probe native.PrefixProbe, err error) {
	err = r.CallOwner(ctx, prefix, func(remote *native.Remote) (err error) {
		probe, err = native.CallMethod[native.PrefixProbe](ctx, remote, native.ProbePrefixCall, prefix)
		return err
	})
	return probe, err
}
