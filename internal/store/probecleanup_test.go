package store

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// closingStore loses its first DELETE, as on a connection that the store has closed after a rejected upload.
type closingStore struct {
	object.Backend
	deleteCount int
}

func (s *closingStore) Delete(context.Context, object.Path, object.MutationOptions) error {
	if s.deleteCount++; s.deleteCount == 1 {
		return object.ErrInternal
	}
	return nil
}

func TestProbeRepeatsALostDeleteOfItsObject(t *testing.T) {
	backend := &closingStore{}
	err := runCheck(t.Context(), backend, "bucket/control/", func(p *prober) error {
		p.addPath("object")
		return nil
	})
	if err != nil || backend.deleteCount != 2 {
		t.Errorf("the check returned %v after %d deletes, expected nil after 2", err, backend.deleteCount)
	}
}
