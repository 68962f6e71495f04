package store_test

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
)

// inPlaceStore keeps the fingerprint of an object that is copied onto itself.
type inPlaceStore struct{ object.Backend }

func (s inPlaceStore) Copy(ctx context.Context, path object.Path, _ object.CopySource, _ object.CopyOptions) (object.Fingerprint, error) {
	info, err := s.Head(ctx, path)
	return info.Fingerprint, err
}

func TestProbeSelfCopy(t *testing.T) {
	t.Parallel()
	_, client := startStore(t)
	for backend, expected := range map[object.Backend]bool{client: true, inPlaceStore{client}: false} {
		changesVersion, err := store.ProbeSelfCopy(t.Context(), backend, emulatortest.Bucket+"/control/")
		if err != nil || changesVersion != expected {
			t.Errorf("the probe of a %T returned %t, %v, expected %t", backend, changesVersion, err, expected)
		}
	}
}
