package e2e

import (
	"context"
	"flag"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var coldStartCores = flag.String("cold-start-cores", "", "three cores, such as 0-2, for the cluster of TestColdStartWithScarceCPU")

// A warm ring serves this load on three cores. A cold one has far more messages than those cores handle.
func TestColdStartWithScarceCPU(t *testing.T) {
	if *coldStartCores == "" {
		t.Skip("needs idle cores; set -cold-start-cores to run it")
	}
	const statRate, maxInFlight, recoveryDuration, measuredDuration = 20_000, 4000, time.Minute, 20 * time.Second
	f := newFixture(t, clustertest.Start(t, localcluster.Options{WorkerCount: 30, WorkerArguments: []string{"--memory-limit=1GiB"}}))
	for _, process := range f.cluster.Processes() {
		f.check(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", *coldStartCores, strconv.Itoa(process.PID())).Run())
	}
	files := f.addDataset("prefix=big/,count=500000,fanout=1000,size=1KiB")
	running, stop := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	startLoad := func(rate float64, call func(index int64)) {
		slots := make(chan struct{}, maxInFlight)
		group.Go(func() {
			for startedAt, dueCount := time.Now(), 0.0; clock.Sleep(running, 5*time.Millisecond) == nil; {
				for ; dueCount < rate*time.Since(startedAt).Seconds(); dueCount++ {
					select {
					case slots <- struct{}{}:
						group.Go(func() { call(rand.N(files.Count)); <-slots })
					default:
					}
				}
			}
		})
	}
	var statCount atomic.Int64
	startLoad(statRate, func(index int64) {
		if _, err := f.router.Stat(running, files.Path(index)); err == nil {
			statCount.Add(1)
		}
	})
	writer := f.native.WithContext(running)
	startLoad(100, func(index int64) { _, _ = writer.TryPut(files.Key(index), strconv.Itoa(rand.Int()), unconditional) })
	startLoad(150, func(index int64) {
		directory, _, _ := files.GetDirectory(index / 1000)
		_, _ = writer.TryList(writer.NewListRequest(directory, "/"))
	})
	time.Sleep(recoveryDuration)
	statCount.Store(0)
	time.Sleep(measuredDuration)
	servedRate := float64(statCount.Load()) / measuredDuration.Seconds()
	stop()
	group.Wait()
	t.Logf("%.0f of %d stats/s", servedRate, statRate)
	if servedRate <= statRate/2 {
		t.Error("expected over half of the stats to be served after a minute")
	}
}
