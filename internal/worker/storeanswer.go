package worker

import (
	"context"
	"errors"
	"net/http"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
)

// These calls pass on what the store has said about a path, without its owner. Each syncs the path before it replies, so that no
// later read returns an earlier version (P2). None compares the answer with the cache first: the store can return to the cached
// state while an older response is in flight (R17 of package coherence).

// syncRevealedPath takes err, the result of a store request that has read path, and returns the result for the client.
func (s *service) syncRevealedPath(ctx context.Context, path object.Path, err error) error {
	if err != nil {
		status := object.ToError(err).Status
		if errors.Is(err, object.ErrAccessDenied) || (status >= http.StatusInternalServerError && status != http.StatusNotImplemented) {
			return err
		}
	}
	if syncErr := s.syncAtOwner(ctx, coherence.Revelation{Path: path, IsRemoval: err != nil, IsAbsent: errors.Is(err, object.ErrNotFound)}); syncErr != nil {
		return object.ErrUnavailable.Withf("the store has answered, but s3://%s could not be synced: %v", path, syncErr)
	}
	return err
}

// syncRevealedCall takes a coherence.Revelation to the owner of its path.
const syncRevealedCall = "sync-revealed"

func (s *service) syncAtOwner(ctx context.Context, revealed coherence.Revelation) error {
	owners := s.worker.router.ForCaller(s.caller)
	if _, isMarker := s.worker.config.Markers.MatchPath(revealed.Path); !isMarker { // The result is equal, and this call is not a bulk one.
		return owners.SyncPath(ctx, revealed.Path, revealed.IsRemoval)
	}
	return owners.CallOwner(ctx, revealed.Path, func(owner *native.Remote) error {
		if owner == nil {
			return s.worker.syncRevealed(ctx, s.caller, revealed)
		}
		_, err := native.CallMethod[struct{}](ctx, owner, syncRevealedCall, revealed)
		return err
	})
}

func (w *worker) syncRevealed(ctx context.Context, caller object.Caller, revealed coherence.Revelation) error {
	return w.reads.RunSync(revealed.Path, func() error { return w.runtime.SyncRevealed(ctx, caller, revealed) })
}

func (w *worker) serveSyncRevealed(ctx context.Context, caller *auth.Key, revealed coherence.Revelation) (struct{}, error) {
	return native.ServeAtOwner(ctx, w.nativeServer, caller, revealed.Path, syncRevealedCall, revealed, func() (struct{}, error) {
		return struct{}{}, w.syncRevealed(ctx, caller.GetCaller(), revealed)
	})
}

func (s *service) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	tags, err := s.Catalog.ListTags(ctx, path)
	return tags, s.syncRevealedPath(ctx, path, err)
}

func (s *service) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	return s.syncRevealedPath(ctx, path, s.worker.getVisibleStore(s.caller).CheckChangeInPlace(ctx, path))
}

func (s *service) Copy(ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions) (object.Fingerprint, error) {
	version, copyErr := s.Writer.Copy(ctx, path, source, options)
	err := s.syncRevealedPath(ctx, source.Path, copyErr)
	if copyErr == nil && err != nil { // ErrUnavailable would mean that the copy was not applied.
		err = object.ErrInternal.Withf("%s", object.ToError(err).Message)
	}
	return version, err
}

func (s *service) UploadPartCopy(ctx context.Context, upload object.Upload, partNumber int, source object.CopySource) (object.Fingerprint, error) {
	version, err := s.Writer.UploadPartCopy(ctx, upload, partNumber, source)
	return version, s.syncRevealedPath(ctx, source.Path, err)
}

func (s *service) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	uploadID, err := s.Writer.CreateUpload(ctx, path, options)
	if options.KeepsMetadata {
		err = s.syncRevealedPath(ctx, path, err)
	}
	return uploadID, err
}

func (s *service) QueryStore(ctx context.Context, query object.StoreQuery) (object.StoreAnswer, error) {
	answer, err := s.worker.getVisibleStore(s.caller).QueryStore(ctx, query)
	switch {
	case query.Kind == object.QueryOwner, query.Kind == object.QueryBytes: // The bytes follow a QueryHead.
		return answer, err
	case err == nil && query.VersionID != "":
		// This answer does not say that its version is current. So if the owner has that version, it shows nothing new.
		cached, guessErr := s.worker.runtime.GuessVersion(ctx, s.caller, query.Path)
		answer.IsCurrent = guessErr == nil && cached.ETag == answer.Info.ETag && cached.LastModified == answer.Info.LastModified
		// Two writes can share a fingerprint. Only a QueryHead shows the attributes in which they differ.
		if answer.IsCurrent && (query.Kind != object.QueryHead || s.worker.reads.HasSameWrite(query.Path, object.Info{Fingerprint: cached, Attributes: answer.Info.Attributes})) {
			return answer, nil
		}
	case err == nil && query.Kind == object.QueryHead: // The position of a part is used only for the version of a lookup.
		return answer, nil
	}
	return answer, s.syncRevealedPath(ctx, query.Path, err)
}
