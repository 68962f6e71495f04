package worker

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/admission"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// service is the worker's native.Service for one caller.
type service struct {
	native.ReadService
	native.CachedService
	native.CopyService
	native.MetadataService
	object.Writer
	object.Catalog

	worker *worker
	writer *writethrough.Writer
	caller object.Caller
}

// ForCaller implements native.CallerService.
func (s *service) ForCaller(caller object.Caller) native.Service {
	bound := *s
	bound.Writer, bound.Catalog, bound.caller = s.writer.ForCaller(caller), s.worker.getVisibleStore(caller), caller
	return &bound
}

func (s *service) SyncPrefix(ctx context.Context, prefix object.Path) error {
	return s.worker.runtime.SyncPrefixFor(ctx, s.caller, prefix)
}

// ReadChecksum needs no sync, because its result is served only with the equal version of a strict read.
func (s *service) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	return s.worker.getVisibleStore(s.caller).ReadChecksum(ctx, path)
}

func (w *worker) getVisibleStore(caller object.Caller) hiddenStore {
	return hiddenStore{w.store, w.config.Control}.forCaller(caller)
}

// bindWriter is writethrough.Config.Bind.
func (w *worker) bindWriter(config *writethrough.Config, caller object.Caller) {
	config.Store, config.Metadata = w.getVisibleStore(caller), routedMetadata{w.router.ForCaller(caller), w, caller}
	config.Admit = func(ctx context.Context, path object.Path, run func(context.Context) (object.ETag, error)) (object.ETag, error) {
		return admission.Run(ctx, w.admission, caller, admission.KindWrite, path, run)
	}
}

// routedMetadata gives write-through the owner of a path, wherever it is.
type routedMetadata struct {
	*router.Router
	worker *worker
	caller object.Caller
}

// GuessVersion fails unless this worker owns path. A mutation runs at its path's owner.
func (m routedMetadata) GuessVersion(ctx context.Context, path object.Path) (object.Fingerprint, error) {
	return m.worker.runtime.GuessVersion(ctx, m.caller, path)
}

func (m routedMetadata) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	return m.SyncPath(ctx, path, isRemoval)
}
