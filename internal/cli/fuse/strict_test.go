//go:build fuse

package fuse_test

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestStrictMount(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--strict", "--timeout=2s")
	deleteDirectly := func(key string) {
		f.check(f.direct.Delete(f.Context(), f.getObjectPath(key), object.MutationOptions{}))
	}

	f.checkDirectWritesAreSeen()
	f.putDirectly("a/b", "hides the directory")
	_, err := os.Stat(f.getPath("a/b/new"))
	f.checkError(err, syscall.ENOTDIR)
	deleteDirectly("a/b")
	f.checkEqual("the file under the directory", f.readFile(f.getPath("a/b/new")), "new")

	f.addFault(emulator.FaultDropRequest, 0, "HeadObject", "ListObjectsV2")
	_, err = os.Stat(f.getPath("a"))
	f.checkError(err, syscall.EIO)
	f.clearFaults()

	deleteDirectly("a/b/new")
	_, err = os.Stat(f.getPath("a"))
	f.checkError(err, fs.ErrNotExist)
}

// checkDirectWritesAreSeen leaves only the file a/b/new.
func (f fixture) checkDirectWritesAreSeen() {
	// These are more lookups than those after which the kernel caches the directories of an ordinary mount.
	for version := range 50 {
		content := fmt.Sprintf("version %02d", version)
		f.putDirectly("a/b/file", content)
		f.checkEqual("the file", f.readFile(f.getPath("a/b/file")), content)
	}

	f.checkNames("a/b", "file")
	f.checkEqual("an absent file", f.readFile(f.getPath("a/b/new")), absent)
	f.putDirectly("a/b/new", "new")
	f.check(f.direct.Delete(f.Context(), f.getObjectPath("a/b/file"), object.MutationOptions{}))
	f.checkNames("a/b", "new")
	f.checkEqual("the deleted file", f.readFile(f.getPath("a/b/file")), absent)

	f.checkNames("a", "b/")
}
