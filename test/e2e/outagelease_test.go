package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
)

func TestOutageLease(t *testing.T) {
	f := startPolicyFixture(t, "--outage-lease=10m")
	control := f.direct
	control.Bucket = localcluster.ControlBucket
	control.ExpectContent(nodehost.OutageLeaseName, "10m0s")
	const fileCount = 12
	f.run("policy", "set", f.formatURL("data/"), "--immutable")
	for index := range fileCount {
		f.direct.Put(fmt.Sprint("data/", index), fmt.Sprint(index))
	}
	time.Sleep(4 * time.Second) // The attributes of a newer version are provisional.
	readFiles := func() {
		for index := range fileCount {
			f.cached.ExpectContent(fmt.Sprint("data/", index), fmt.Sprint(index))
		}
	}
	readFiles()

	f.cluster.Emulator.Pause()
	for start := time.Now(); time.Since(start) < timeouts.StoreLease*3/2 && !t.Failed(); time.Sleep(time.Second) {
		readFiles()
	}
	f.cluster.Emulator.Resume()

	for _, worker := range f.cluster.Workers {
		worker.Kill()
	}
	clustertest.RequireNoError(t, f.cluster.Workers[0].Start())
	storetest.WaitUntil(t, "the worker has replaced the ring", func() bool {
		output, _ := clustertest.NewCommand(t, f.cluster, "confirm-stopped").Output()
		return len(output) > 0
	})
	readFiles()
}
