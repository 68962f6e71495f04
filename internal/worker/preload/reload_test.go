package preload_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestPreloadThatFitsCompletesInAFullTier(t *testing.T) {
	longtest.Require(t)
	const objectCount = 1600
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, WorkerArguments: []string{"--disk-limit=256MiB"}, EmulatorArguments: emulator.Settings{}.Arguments(),
		Datasets: []string{"prefix=fits/,count=1600,size=100KiB", "prefix=other/,count=4800,size=100KiB"},
	})
	// Both prefixes share each segment, so loading the rest of the first evicts blocks that the load has passed.
	var paths []string
	for number := range 3 * objectCount {
		paths = append(paths, fmt.Sprintf("s3://sample/other/%d", number))
		if number%3 == 0 {
			paths = append(paths, fmt.Sprintf("s3://sample/fits/%d", number/3*7%objectCount))
		}
	}
	list := clustertest.WriteTemporaryFile(t, []byte(strings.Join(paths, "\n")))
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "preload", "--from-file", list), "NotCached", "of 6400 objects are not cached")
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "preload", "s3://sample/fits/"), "cached 1,600 objects")
}
