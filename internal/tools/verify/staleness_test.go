package verify

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// putObservingStore passes the path of each PUT to onPut.
type putObservingStore struct {
	object.Backend
	onPut func(object.Path)
}

func (s putObservingStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	s.onPut(path)
	return s.Backend.Put(ctx, path, body, options)
}

// A view extends forward from its first key, so it would include any object that sorts after the probe keys.
func TestProbeKeysSortAfterAllOtherObjects(t *testing.T) {
	t.Parallel()
	keys := newKeyspace(keysDirectory)
	listed, unlisted := string(keys.getDirectory(ClassListed)), string(keys.getDirectory(ClassUnlisted))
	if unlisted < listed {
		t.Errorf("%q sorts before %q, at which the view starts", unlisted, listed)
	}
	var laterName atomic.Value
	var hasCopySource atomic.Bool
	onPut := func(path object.Path) {
		name := strings.SplitN(path.Key(), "/", 3)[2] // relative to the session's directory
		if name > listed && !strings.HasPrefix(name, listed) && !strings.HasPrefix(name, unlisted) {
			laterName.Store(name)
		}
		if strings.HasPrefix(name, "sources/") {
			hasCopySource.Store(true)
		}
	}
	runSession(t, func(backend object.Backend) object.Backend { return putObservingStore{backend, onPut} }, keepBackend,
		func([]history.Violation, int64) bool { return hasCopySource.Load() })
	if name := laterName.Load(); name != nil {
		t.Errorf("%q sorts after the probe keys in %q", name, listed)
	}
}
