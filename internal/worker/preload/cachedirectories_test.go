package preload_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func hasKeyOnDisk(t *testing.T, cacheDirectory, key string) bool {
	names, err := filepath.Glob(filepath.Join(cacheDirectory, "blocks", "*"))
	clustertest.RequireNoError(t, err)
	for _, name := range names {
		if content, _ := os.ReadFile(name); bytes.Contains(content, []byte(key)) {
			return true
		}
	}
	return false
}

func TestCommandsUseEveryCacheDirectoryThatWorks(t *testing.T) {
	longtest.Require(t)
	directories := []string{t.TempDir(), t.TempDir()}
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount:     1,
		WorkerArguments: []string{"--cache-dir", directories[0], "--cache-dir", os.DevNull, "--cache-dir", directories[1]},
		Datasets:        []string{"prefix=data/erased/,count=40,size=4KiB-2MiB", "prefix=data/kept/,count=40,size=4KiB-2MiB"},
	})
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/data/")
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/data/erased/")
	for _, directory := range directories {
		if isErased, isKept := !hasKeyOnDisk(t, directory, "data/erased/"), hasKeyOnDisk(t, directory, "data/kept/"); !isErased || !isKept {
			t.Errorf("%s: isErased = %t and isKept = %t, expected both", directory, isErased, isKept)
		}
	}
	if hasKeyOnDisk(t, cluster.Workers[0].DataDirectory, "data/") {
		t.Error("the data directory has blocks")
	}
}
