package blockcache

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestEvictLeavesNoDirtyPage(t *testing.T) {
	directory := t.TempDir()
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 1 << 30, Directories: []string{directory}})
	putText(cache, newKey("erased", 0), 1, 300)
	putText(cache, newKey("kept", 0), 1, 300)
	requireNoError(t, evictPrefix(t, cache, newKey("erased", 0).Path))
	names := findText(t, directory, "kept")
	if len(names) == 0 {
		t.Fatal("no file has the kept block")
	}
	for _, name := range names {
		file := must.Get(os.Open(name))
		defer file.Close()
		var status unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
			t.Skipf("cachestat needs Linux 6.5: %v", err)
		}
		if status.Dirty > 0 {
			t.Errorf("%s has %d dirty pages, so a power loss can undo its erasure", name, status.Dirty)
		}
	}
}
