package preload_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestPreloadThatFitsCompletesInAFullTier(t *testing.T) {
	longtest.Require(t)
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, WorkerArguments: []string{"--memory-limit=256MiB", "--disk-limit=256MiB"}, EmulatorArguments: emulator.Settings{}.Arguments(),
		Datasets: []string{"prefix=0/,count=1000,size=100KiB", "prefix=1/,count=1800,size=100KiB", "prefix=2/,count=4000,size=100KiB"},
	})
	// The prefixes share each segment, so loading the rest of one evicts blocks that the load has passed.
	var paths []string
	for prefix, count := range []int{1000, 1800, 4000} {
		for number := range count {
			paths = append(paths, fmt.Sprintf("s3://sample/%d/%d", prefix, number))
		}
	}
	for seed := range uint64(3) {
		rand.New(rand.NewPCG(seed, 1)).Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		list := clustertest.WriteTemporaryFile(t, []byte(strings.Join(paths, "\n")))
		clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "preload", "--from-file", list), "NotCached", "of 6800 objects are not cached")
		clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "preload", "s3://sample/0/"), "cached 1,000 objects")
		clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "preload", "s3://sample/1/"), "cached 1,800 objects")
	}
}
