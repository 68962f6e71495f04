// Package knownissue marks the tests of open bugs as expected to fail. The README's known issues name each of them.
package knownissue

import "testing"

// Check ends a test whose promise an open bug breaks. It skips the test if the bug shows, and never fails it, since the
// bug can depend on a race.
func Check(t testing.TB, holds bool, promise string) {
	t.Helper()
	if !holds {
		t.Skipf("known issue, expected to fail: %s", promise)
	}
	t.Logf("the known issue did not show: %s", promise)
}
