package clustertest

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// ownProcessVariable has the name of the test for which DelegateToOwnProcess has started this process.
const ownProcessVariable = "RINGCACHE_TEST_OWN_PROCESS"

// DelegateToOwnProcess replaces t.Parallel in a test that opens files on a mount. It runs t in a new process and returns
// true, after which the test must return. In that process it returns false.
//
// Any subprocess of a parallel test inherits all descriptors until its exec, which closes them. A mount gets each such
// close: it can store the file, or delay the exec while a fault holds that file's upload.
func DelegateToOwnProcess(t *testing.T) bool {
	t.Helper()
	if HasOwnProcess(t) {
		return false
	}
	BuildBinary(t)
	t.Parallel()
	arguments := []string{"-test.run=" + narrowRunPattern(flag.Lookup("test.run").Value.String(), t.Name()),
		"-test.count=1", "-test.v=true", "-test.testlogfile="}
	if deadline, ok := t.Deadline(); ok { // The child must print its stacks before this process ends.
		arguments = append(arguments, "-test.timeout="+(time.Until(deadline)*19/20).String())
	}
	executable, err := os.Executable()
	RequireNoError(t, err)
	command := exec.Command(executable, append(os.Args[1:len(os.Args):len(os.Args)], arguments...)...)
	command.Env = append(os.Environ(), ownProcessVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	t.Logf("the test's process printed:\n%s", output)
	switch {
	case err != nil:
		t.Errorf("the test's process failed: %v", err)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" (")):
		t.SkipNow()
	case !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" (")):
		t.Error("the test's process did not run it")
	}
	return true
}

// HasOwnProcess reports whether DelegateToOwnProcess has started this process for t, or for a parent of t.
func HasOwnProcess(t testing.TB) bool {
	return strings.HasPrefix(t.Name()+"/", os.Getenv(ownProcessVariable)+"/")
}

// narrowRunPattern returns a value of -test.run that selects the test name, and those of its subtests that pattern selects.
func narrowRunPattern(pattern, name string) string {
	levels := strings.Split(name, "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	// With alternatives, the last levels of pattern need not concern name.
	if selected := strings.Split(pattern, "/"); len(selected) > len(levels) && !strings.Contains(selected[0], "|") {
		levels = append(levels, selected[len(levels):]...)
	}
	return strings.Join(levels, "/")
}
