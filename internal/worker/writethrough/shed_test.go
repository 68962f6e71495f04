package writethrough

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestShedMutationIsNotResentAndSyncsOnlyAfterARejection(t *testing.T) {
	for wasRejected, expected := range map[bool]Step{false: StepReply, true: StepSync} {
		m := Machine{Kind: KindPut}
		m.Start()
		m.HandleGuess(Version{}, false)
		if wasRejected {
			m.HandleResponse(object.ErrPreconditionFailed)
			m.HandleHead(Version{ETag: object.ETag{Opaque: "other"}}, nil)
		}
		if action := m.HandleResponse(scheduler.ErrQueueFull); action.Step != expected || (!wasRejected && !errors.Is(action.Err, object.ErrThrottled)) {
			t.Errorf("with wasRejected = %t, the action is %+v, expected step %d", wasRejected, action, expected)
		}
	}
}

type sheddingStore struct{ Store }

func (sheddingStore) Put(context.Context, object.Path, object.Body, object.PutOptions) (object.ETag, error) {
	return object.ETag{}, scheduler.ErrQueueFull
}

func TestShedMutationReleasesItsPath(t *testing.T) {
	f := &fixture{t: t}
	f.Writer = must.Get(New(Config{Store: sheddingStore{}, Metadata: f, SpoolDirectory: t.TempDir(), SpoolMemoryLimit: 1 << 20, Admit: f.admit}))
	if err := f.put("text"); !errors.Is(err, object.ErrThrottled) || len(f.keys.locks) != 0 {
		t.Errorf("the error is %v with %d locked paths, expected %v and none", err, len(f.keys.locks), object.ErrThrottled)
	}
}
