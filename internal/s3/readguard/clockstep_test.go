package readguard

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueBackwardClockStepCausesRefusal(t *testing.T) {
	// deleteAfterStep has a client read while the wall clock is ahead by offset. A write through the cache and its delete follow.
	deleteAfterStep := func(offset time.Duration) error {
		s := &script{}
		s.replacedAt, s.owner = map[uint64]time.Time{}, NewOwner(s, s, 0)
		s.guard = New(s, s.owner, 0)
		err := s.runStep(t.Context(), "through 10")
		wallTime := time.Now().Add(offset).Round(0) // It has no monotonic reading.
		request := Request{Path: testPath, ReceivedAt: wallTime, Now: wallTime, ConnectedAt: time.Now()}
		s.request.ConnectedAt = request.ConnectedAt
		err = errors.Join(err, s.guard.Admit(t.Context(), &request, &Response{Kind: Independent, Version: s.cached.Fingerprint}))
		if err := errors.Join(err, s.runStep(t.Context(), "through 12")); err != nil {
			t.Fatal(err)
		}
		return s.runStep(t.Context(), "delete")
	}
	if err := deleteAfterStep(0); err != nil {
		t.Fatalf("without a step, the delete returned %v", err)
	}
	knownissue.Check(t, deleteAfterStep(time.Minute) == nil, "a write through the cache causes no refusal after a backward step of the wall clock")
}
