// Package knownissue marks the tests of open bugs as expected to fail. The README names each of them.
package knownissue

import "testing"

// Check ends a test whose promise an open bug breaks in every run. It skips the test if the bug shows. Otherwise it
// fails the test, so that a fix also replaces the marker by an assertion.
func Check(t testing.TB, holds bool, promise string) {
	t.Helper()
	CheckRace(t, holds, promise)
	t.Errorf("%q is marked as expected to fail, but holds: assert it, and update the known issues in README.md", promise)
}

// CheckRace is Check for a bug that depends on a race or on CPU load, and so does not show in every run.
// It never fails the test.
func CheckRace(t testing.TB, holds bool, promise string) {
	t.Helper()
	if !holds {
		t.Skipf("known issue, expected to fail: %s", promise)
	}
	t.Logf("the known issue did not show: %s", promise)
}
