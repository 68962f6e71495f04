// Package layering checks rules for the whole source tree: the directions of imports, the callers of lookups, and the form of conditions.
package layering

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/loxbridge/ringcache/"

func TestPackagesImportNoForbiddenLayer(t *testing.T) {
	forbiddenByPattern := map[string][]string{"internal/worker/...": {"internal/tools/"}}
	for _, clientPattern := range []string{"client", "internal/cli/...", "internal/native/...", "internal/s3/...", "internal/sidecar", "internal/transfer"} {
		forbiddenByPattern[clientPattern] = []string{"internal/worker", "internal/protocol/", "internal/store"}
	}
	for pattern, forbidden := range forbiddenByPattern {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+pattern).CombinedOutput()
		if err != nil || !strings.Contains(string(output), module+"internal/object") {
			t.Fatalf("go list -deps %s returned %v, expected a list with internal/object:\n%s", pattern, err, output)
		}
		for dependency := range strings.FieldsSeq(string(output)) {
			if slices.ContainsFunc(forbidden, func(layer string) bool { return strings.HasPrefix(dependency, module+layer) }) {
				t.Errorf("%s depends on %s", pattern, dependency)
			}
		}
	}
}
