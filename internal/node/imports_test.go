package node

import (
	"go/build"
	"slices"
	"testing"
)

// The simulator can replay a seed only if the protocol has no I/O and no concurrency of its own.
func TestProtocolPackagesDoNoIO(t *testing.T) {
	for _, name := range []string{"node", "membership", "peer", "metadata", "listing", "readahead", "rangesync"} {
		found, err := build.ImportDir("../"+name, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, forbidden := range []string{"net", "net/http", "os", "sync", "context", "crypto/rand"} {
			if slices.Contains(found.Imports, forbidden) {
				t.Errorf("package %s imports %s", name, forbidden)
			}
		}
	}
}
