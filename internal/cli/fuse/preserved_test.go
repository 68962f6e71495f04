//go:build fuse

package fuse_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func (f fixture) listSpools() []string {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", f.mount.PID()))
	f.check(err)
	return slices.DeleteFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return !strings.Contains(target, "ringcache-spool-")
	})
}

func TestReadersOutliveRemovalOnTheirMount(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	content := string(dataset.Generate(1, 9<<20))
	for name, script := range map[string]string{
		"unlink": "rm f", "rename-over": "echo new > g; mv g f", "rename-and-unlink": "mv f g; rm g",
	} {
		f.runInDirectory(name, func(f fixture) {
			f.put("f", []byte(content))
			first, second := f.open("f", os.O_RDONLY), f.open("f", os.O_RDONLY|unix.O_DIRECT)
			f.runShell(script)
			clustertest.RunCommand(f, f.cluster, "evict", "s3://"+string(f.prefix))
			// A read without O_DIRECT fills the page cache, as the page fault of a mapping does.
			for _, reader := range []*os.File{first, second} {
				read, err := io.ReadAll(reader)
				f.check(err)
				f.checkEqual("the content", string(read), content)
				f.waitUntil("the readers share one copy", func() bool { return len(f.listSpools()) == 1 })
				f.check(reader.Close())
			}
			f.waitUntil("the copy is removed", func() bool { return len(f.listSpools()) == 0 })
		})
	}
}
