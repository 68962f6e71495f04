package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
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

// The listing's view answers the lookups, so they create no entries, and no rule extends a view of under one page.
// A mount lists each directory that it looks up.
func TestKnownIssueOutageLeaseOmitsSmallListedDirectory(t *testing.T) {
	f := startPolicyFixture(t, "--outage-lease=10m")
	const fileCount = 12
	reader := clustertest.Dial(t, f.cluster)
	f.run("policy", "set", f.formatURL("data/"), "--immutable")
	var directory string
	readFiles := func(ctx context.Context) error {
		for index := range fileCount {
			if _, err := reader.ReadFile(ctx, f.direct.Path(fmt.Sprint(directory, index))); err != nil {
				return err
			}
		}
		return nil
	}
	// On a busy machine the view can expire before the first lookup. Each file then gets an entry, and the bug does not show.
	roundCount := 0
	storetest.WaitUntil(t, "a listing's view answers a lookup", func() bool {
		roundCount++
		directory = fmt.Sprintf("data/%d/", roundCount)
		for index := range fileCount {
			f.direct.Put(fmt.Sprint(directory, index), fmt.Sprint(index))
		}
		startedAt := time.Now()
		f.cached.List(f.cached.NewListRequest(directory, "/"))
		_, err := reader.ReadFile(t.Context(), f.direct.Path(directory+"0"))
		clustertest.RequireNoError(t, err)
		return time.Since(startedAt) < policyBound/2
	})
	clustertest.RequireNoError(t, readFiles(t.Context()))

	f.cluster.Emulator.Pause()
	defer f.cluster.Emulator.Resume()
	time.Sleep(2 * policyBound)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	knownissue.Check(t, readFiles(ctx) == nil, "the cached files of a small, listed directory stay readable in a store outage")
}
