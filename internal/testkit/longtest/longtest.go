// Package longtest keeps `go test ./...` short. The tests that wait for real timeouts or need much CPU time run only with
// the build tag long, as in .ci/run. They are compiled and vetted without it too.
package longtest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// Require skips the test unless it was built with the tag long.
func Require(t testing.TB) {
	t.Helper()
	if !hasTag {
		t.Skip("set -tags long to run it")
	}
}

// IsFullSize reports whether a test with a choice of sizes uses the full one: with the tag long, and without -short.
func IsFullSize() bool { return hasTag && !testing.Short() }

// waitingTestCount is the number of tests that mostly wait and can share two cores.
const waitingTestCount = 8

// RunWaitingTests is the TestMain of a package whose parallel tests mostly wait for timeouts on real sockets. It raises
// the default of -parallel, which is the number of cores.
func RunWaitingTests(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), waitingTestCount))); err != nil {
		panic(err)
	}
	m.Run()
}
