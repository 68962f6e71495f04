package bench

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
)

// refusingSession refuses deletes until it has served unreadCount reads.
type refusingSession struct {
	target.Session
	unreadCount int
}

func (s *refusingSession) Stream(context.Context, object.Path, io.Writer) (object.Fingerprint, error) {
	s.unreadCount--
	return object.Fingerprint{}, nil
}

func (s *refusingSession) Delete(context.Context, object.Path) error {
	if s.unreadCount > 0 {
		return readguard.ErrObjectChanged
	}
	return nil
}

func TestOnlyOneRefusalOfADirectWriteIsNoError(t *testing.T) {
	for _, c := range []struct {
		followsDirectWrite bool
		unreadCount        int
		expected           error
	}{{true, 1, nil}, {true, 2, readguard.ErrObjectChanged}, {false, 1, readguard.ErrObjectChanged}} {
		if err := deleteFile(t.Context(), &refusingSession{unreadCount: c.unreadCount}, "bucket/key", c.followsDirectWrite); !errors.Is(err, c.expected) {
			t.Errorf("%+v: the delete returned %v", c, err)
		}
	}
}
