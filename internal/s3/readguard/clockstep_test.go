package readguard

import (
	"errors"
	"testing"
	"time"
	"unsafe"
)

// shiftWallClock returns a result of time.Now with another wall time and the same monotonic reading, which no function of
// package time can do. The first word of such a time.Time has its wall seconds above 30 bits of nanoseconds.
func shiftWallClock(t *testing.T, now time.Time, seconds int64) time.Time {
	shifted := now
	*(*int64)(unsafe.Pointer(&shifted)) += seconds << 30
	if shifted.Unix() != now.Unix()+seconds || shifted.Sub(now) != 0 {
		t.Fatalf("%v shifted by %d s is %v, expected only its wall time to change", now, seconds, shifted)
	}
	return shifted
}

func TestStepOfTheWallClockChangesNoVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		// The wall clock is ahead by leadSeconds during the read.
		leadSeconds   int64
		write, delete string
		expected      error
	}{
		"backward, before a write through the cache": {60, "through 12", "delete missed", nil},
		"forward, before a direct write":             {-60, "direct 12", "delete", ErrObjectChanged},
	} {
		s := &script{}
		s.replacedAt, s.owner = map[uint64]time.Time{}, NewOwner(s, s, 0)
		s.guard = New(s, s.owner, 0)
		err := s.runStep(t.Context(), "through 10")
		readAt := shiftWallClock(t, time.Now(), test.leadSeconds)
		request := Request{Path: testPath, ReceivedAt: readAt, Now: readAt, ConnectedAt: time.Now()}
		s.request.ConnectedAt = request.ConnectedAt
		err = errors.Join(err, s.guard.Admit(t.Context(), &request, &Response{Kind: Independent, Version: s.cached.Fingerprint}))
		if err := errors.Join(err, s.runStep(t.Context(), test.write)); err != nil {
			t.Fatal(err)
		}
		if err := s.runStep(t.Context(), test.delete); !errors.Is(err, test.expected) {
			t.Errorf("%s: the delete returned %v, expected %v", name, err, test.expected)
		}
	}
}
