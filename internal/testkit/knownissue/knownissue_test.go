package knownissue

import (
	"runtime"
	"testing"
)

// outcomeRecorder records how a marker ends a test.
type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Errorf(string, ...any) { r.outcome = "failed" }

func (r *outcomeRecorder) Skipf(string, ...any) {
	r.outcome = "skipped"
	runtime.Goexit()
}

func TestMarkerOutcomes(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		marker   func(testing.TB, bool, string)
		holds    bool
		expected string
	}{
		{"open bug", Check, false, "skipped"},
		{"fixed bug", Check, true, "failed"},
		{"race that shows", CheckRace, false, "skipped"},
		{"race that does not show", CheckRace, true, "passed"},
	} {
		recorder := &outcomeRecorder{TB: t, outcome: "passed"}
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			testCase.marker(recorder, testCase.holds, "the promise")
		}()
		<-ended
		if recorder.outcome != testCase.expected {
			t.Errorf("%s: the test %s, expected: %s", testCase.name, recorder.outcome, testCase.expected)
		}
	}
}
