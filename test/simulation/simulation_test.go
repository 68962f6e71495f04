package simulation

import (
	"bytes"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

func TestSeedsKeepPromisesAndReachEveryBranch(t *testing.T) {
	t.Parallel()
	config := SweepConfig{FirstSeed: 1, SeedCount: 1000, Parallelism: runtime.GOMAXPROCS(0), FailureLimit: 3}
	if !longtest.IsFullSize() {
		config.SeedCount = 100 // too few to reach every branch
	}
	summary := RunSweep(t.Context(), config)
	for _, failure := range summary.Failures {
		t.Errorf("go run ./test/simulation/simulate -replay %d\n%v", failure.Seed, failure.Err)
	}
	if unreached := summary.FindUnreachedBranches(); len(unreached) > 0 && !t.Failed() && longtest.IsFullSize() {
		t.Errorf("no seed reached the branches %q", unreached)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed++ {
		var first, second bytes.Buffer
		untraced, traced := RunSeed(seed, nil), RunSeed(seed, &first)
		RunSeed(seed, &second)
		if untraced.Digest != traced.Digest || first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("two runs of seed %d differ", seed)
		}
	}
}

// readStateMachines returns the source of the packages that the simulator runs, by file name.
func readStateMachines(t *testing.T) map[string]string {
	t.Helper()
	sources := map[string]string{}
	for _, name := range []string{"membership", "peer", "coherence", "policy", "span", "readahead", "recovery", "rangesync", "node"} {
		files, err := filepath.Glob(filepath.Join("../../internal/protocol", name, "*.go"))
		if err != nil || len(files) == 0 {
			t.Fatalf("package %s has no files: %v", name, err)
		}
		for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
			source, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			sources[file] = string(source)
		}
	}
	return sources
}

func TestEveryCountedBranchIsRequired(t *testing.T) {
	pattern := regexp.MustCompile(`CountEvent\("(\w+)"\)`)
	for file, source := range readStateMachines(t) {
		for _, match := range pattern.FindAllStringSubmatch(source, -1) {
			if !slices.Contains(protocolBranches, match[1]) {
				t.Errorf("%s counts the branch %s, which protocolBranches lacks", file, match[1])
			}
		}
	}
}

// A state machine that read a real clock would be exposed to steps of the wall clock, and would not replay.
func TestStateMachinesUseNoClockOrIO(t *testing.T) {
	pattern := regexp.MustCompile(`\b(time\.(Now|Since|Until|After|AfterFunc|Sleep|NewTimer|NewTicker)|clock\.(Now|Sleep))\(|(?m)^\s*go \w`)
	for file, source := range readStateMachines(t) {
		if match := pattern.FindString(source); match != "" {
			t.Errorf("%s contains %q", file, match)
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, source, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range parsed.Imports {
			if slices.Contains([]string{`"os"`, `"net"`, `"net/http"`, `"sync"`, `"context"`, `"crypto/rand"`, `"hash/maphash"`}, imported.Path.Value) {
				t.Errorf("%s imports %s", file, imported.Path.Value)
			}
		}
	}
}
