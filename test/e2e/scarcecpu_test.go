package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var clusterCores = flag.String("cluster-cores", "", "three idle cores, such as 0-2, for the clusters of the tests that exhaust their CPU")

// loadedCluster is a cluster on -cluster-cores under open loops of calls.
type loadedCluster struct {
	*fixture
	// running ends the loads.
	running context.Context
	group   sync.WaitGroup
}

func startLoadedCluster(t *testing.T, options localcluster.Options) *loadedCluster {
	if *clusterCores == "" {
		t.Skip("set -cluster-cores to run it")
	}
	options.ConfigureWorker = func(_ *localcluster.Cluster, worker *localcluster.Worker) {
		worker.Binary, worker.Arguments = "taskset", append([]string{"--cpu-list", *clusterCores, worker.Binary}, worker.Arguments...)
	}
	options.WaitsForStoreLease = true // Overload control is lenient for a while after the joins.
	c := &loadedCluster{fixture: newFixture(t, clustertest.Start(t, options))}
	c.check(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", *clusterCores, strconv.Itoa(c.cluster.Emulator.PID())).Run())
	var stop context.CancelFunc
	c.running, stop = context.WithCancel(c.ctx)
	t.Cleanup(func() { stop(); c.group.Wait() })
	return c
}

// startLoad omits the calls that would exceed maxInFlight. measureRate returns the successful calls per second of its next duration.
func (c *loadedCluster) startLoad(rate float64, maxInFlight int, call func() error) (measureRate func(duration time.Duration) float64) {
	var successCount atomic.Int64
	slots := make(chan struct{}, maxInFlight)
	c.group.Go(func() {
		for startedAt, dueCount := time.Now(), 0.0; clock.Sleep(c.running, 5*time.Millisecond) == nil; {
			for ; dueCount < rate*time.Since(startedAt).Seconds(); dueCount++ {
				select {
				case slots <- struct{}{}:
					c.group.Go(func() {
						if call() == nil {
							successCount.Add(1)
						}
						<-slots
					})
				default:
				}
			}
		}
	})
	return func(duration time.Duration) float64 {
		successCount.Store(0)
		time.Sleep(duration)
		servedRate := float64(successCount.Load()) / duration.Seconds()
		c.T.Logf("%.0f of %.0f calls/s", servedRate, rate)
		return servedRate
	}
}

const peakStatRate = 20_000

// startPeakLoad starts 30 cold workers, under a load that they serve on three cores once they are warm.
func startPeakLoad(t *testing.T) (c *loadedCluster, measureStatRate func(time.Duration) float64) {
	const maxInFlight, directorySize = 4000, 1000
	c = startLoadedCluster(t, localcluster.Options{WorkerCount: 30, ZoneCount: 3, WorkerArguments: []string{"--memory-limit=1GiB"}})
	files := c.addDataset("prefix=big/,count=500000,fanout=%d,size=1KiB", directorySize)
	client := c.native.WithContext(c.running)
	c.startLoad(100, maxInFlight, func() error {
		_, err := client.TryPut(files.Key(rand.N(files.Count)), strconv.Itoa(rand.Int()), unconditional)
		return err
	})
	c.startLoad(150, maxInFlight, func() error {
		directory, _, _ := files.GetDirectory(rand.N(files.Count) / directorySize)
		_, err := client.TryList(client.NewListRequest(directory, "/"))
		return err
	})
	return c, c.startLoad(peakStatRate, maxInFlight, func() error {
		_, err := c.router.Stat(c.running, files.Path(rand.N(files.Count)))
		return err
	})
}

func TestColdStartWithScarceCPU(t *testing.T) {
	_, measureStatRate := startPeakLoad(t)
	time.Sleep(time.Minute)
	if measureStatRate(20*time.Second) <= peakStatRate/2 {
		t.Error("expected over half of the stats to be served after a minute")
	}
}

func TestKnownIssueRingChangesAtPeakLoadCostThroughput(t *testing.T) {
	c, measureStatRate := startPeakLoad(t)
	time.Sleep(40 * time.Second)
	var restarts sync.WaitGroup
	restarts.Go(func() {
		for _, worker := range c.cluster.Workers[1:6] {
			next := time.After(4 * time.Second)
			_ = worker.Stop(c.running)
			if err := worker.Start(); err != nil {
				t.Error(err)
			}
			<-next
		}
	})
	rateInRestarts := measureStatRate(20 * time.Second)
	restarts.Wait()
	for index := 1; index < len(c.cluster.Workers); index += 3 {
		c.cluster.Workers[index].Kill()
	}
	rateAfterLoss := measureStatRate(10 * time.Second)
	time.Sleep(20 * time.Second)
	if measureStatRate(10*time.Second) <= peakStatRate/2 {
		t.Error("expected over half of the stats to be served 30 s after the loss of a zone")
	}
	knownissue.CheckRace(t, min(rateInRestarts, rateAfterLoss) >= 0.8*peakStatRate, "80% of the load is served in a rolling restart and after a zone's loss")
}

// startColdStats stats files of a dataset that is too large for hits, with a timeout of a second.
func (c *loadedCluster) startColdStats(prefix string, rate float64) (measureRate func(time.Duration) float64) {
	files := c.addDataset("prefix=%s,count=1000000000,fanout=1000,size=1KiB", prefix)
	return c.startLoad(rate, int(rate), func() error {
		ctx, cancel := context.WithTimeout(c.running, time.Second)
		defer cancel()
		_, err := c.router.Stat(ctx, files.Path(rand.N(files.Count)))
		return err
	})
}

func TestKnownIssueOverloadThatExhaustsCPULosesThroughput(t *testing.T) {
	const normalRate, excessRate = 1500, 30_000
	c := startLoadedCluster(t, localcluster.Options{WorkerCount: 30, WorkerArguments: []string{"--memory-limit=1GiB"}})
	measureNormal := c.startColdStats("normal/", normalRate)
	time.Sleep(5 * time.Second)
	rateBefore := measureNormal(5 * time.Second)
	measureExcess := c.startColdStats("excess/", excessRate)
	time.Sleep(10 * time.Second)
	usefulRate := measureNormal(5*time.Second) + measureExcess(5*time.Second)
	knownissue.CheckRace(t, usefulRate >= 0.8*rateBefore, "an overload leaves 80% of the earlier throughput")
}

func TestKnownIssueOverloadedSmallWorkerExceedsMemoryLimit(t *testing.T) {
	const smallLimit = 64 << 20
	c := startLoadedCluster(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{fmt.Sprint("--memory-limit=", smallLimit)}})
	c.startColdStats("d/", 20_000)(15 * time.Second)
	resident := c.getGauge("process_resident_memory_bytes")
	t.Logf("%.0f MiB are resident", resident/(1<<20))
	knownissue.CheckRace(t, resident <= 1.2*smallLimit, "an overloaded worker of 64 MiB stays within 20% of its limit")
}

// The seed gives the clients a timeout of 2 s. The first report is of the closed loop that finds the store's capacity.
func TestKnownIssueClosedLoopOnSlowStoreTimesOut(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{WorkerArguments: []string{"--memory-limit=1GiB"}})
	// A failed call makes the exit status nonzero.
	output, err := clustertest.NewCommand(t, c.cluster, "bench", "overload", "--json", "--phases=slow", "--seed=17").Output()
	var reports []meter.Report
	for line := range bytes.Lines(output) {
		var report meter.Report
		c.check(json.Unmarshal(line, &report))
		t.Logf("%s: %d errors, %d operations", report.Name, report.Summary.Errors, report.Summary.Operations)
		if report.WrongAnswers > 0 {
			t.Errorf("%s has %d wrong answers: %q", report.Name, report.WrongAnswers, report.Messages)
		}
		reports = append(reports, report)
	}
	if len(reports) != 4 || reports[3].Figures["client_timeout_seconds"] != 2 {
		t.Fatalf("bench returned %v and %d reports, expected 4 with a client timeout of 2 s", err, len(reports))
	}
	closedLoop, before, after := reports[0].Summary, reports[1].Summary, reports[3].Summary
	knownissue.CheckRace(t, closedLoop.Errors+before.Errors+after.Errors == 0, "no call times out in a closed loop on a slow store, or at a quarter of its rate")
}

// Without the limit, the listing takes about 2,150 LISTs.
func TestKnownIssueThrottledListingIsSlowOrFails(t *testing.T) {
	const fileCount, maxListCount = 2_000_000, 2400
	c := startLoadedCluster(t, localcluster.Options{
		WorkerArguments: []string{"--memory-limit=1GiB"}, Datasets: []string{fmt.Sprint("prefix=big/,size=1KiB,count=", fileCount)},
	})
	settings := emulator.DefaultSettings()
	settings.RequestRate = 25
	c.SetSettings(settings)
	startedAt := time.Now()
	var errorOutput strings.Builder
	command := clustertest.NewCommand(t, c.cluster, "ls", "s3://sample/big/")
	command.Stderr = &errorOutput
	output, err := command.Output()
	lineCount, stats := bytes.Count(output, []byte("\n")), c.GetStats()
	if (err == nil && lineCount != fileCount) || (err != nil && !strings.Contains(errorOutput.String(), "SlowDown")) {
		t.Fatalf("ls returned %v after %d lines, expected %d lines or SlowDown: %s", err, lineCount, fileCount, &errorOutput)
	}
	listCount := stats.Requests["ListObjectsV2"] - stats.Throttled
	t.Logf("ls returned %v after %v, %d lines and %d served LISTs", err, time.Since(startedAt), lineCount, listCount)
	knownissue.CheckRace(t, err == nil && listCount <= maxListCount, "a listing of 2,000 pages ends within 2,400 LISTs at 25 requests a second")
}
