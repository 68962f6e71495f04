package faultsuite

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

var (
	costPattern  = flag.String("costs", "", "regular expression that selects the faults of TestFaultCosts, which is skipped by default")
	workerBinary = flag.String("binary", "", "executable of the workers in TestFaultCosts (default: built from this tree)")
	workerCount  = flag.Int("workers", 30, "number of workers in TestFaultCosts")
	workerFlags  = flag.String("worker-flags", "--disk-limit=0", "flags of the workers in TestFaultCosts")
	benchCommand = flag.String("bench", "mix --files=50000 --rate=35000 --ramp=8s", "scenario and flags of the load in TestFaultCosts")
)

const (
	zoneCount = 3
	// baselineDuration of each measurement precedes the fault.
	baselineDuration = 3 * time.Second
	probeFileCount   = 300
)

// costHarness is a cluster on real sockets, without proxies.
type costHarness struct {
	*harness
	routes *router.Router
}

// TestFaultCosts reports what each fault costs the clients of a loaded cluster. It fails on a wrong answer, a failed
// read or the removal of a healthy worker, and has no limit on time.
func TestFaultCosts(t *testing.T) {
	if *costPattern == "" {
		t.Skip("set -costs to run it")
	}
	h := &costHarness{harness: &harness{t: t}}
	h.startPacketFilter()
	h.Cluster = clustertest.Start(t, localcluster.Options{
		WorkerCount: *workerCount, ZoneCount: zoneCount, WorkerArguments: strings.Fields(*workerFlags), ConfigureWorker: assignGroup,
		WaitsForStoreLease: true,
	})
	h.routes = h.connect(harnessOptions{readerCount: 2, stalenessBound: 30 * time.Second}, h.Workers[:1])
	_, mountDirectory := clustertest.StartMount(t, h.Cluster, "s3://"+h.Bucket)
	h.workload.Targets = append(h.workload.Targets, verify.NewMountTarget(mountDirectory, object.NewPath(h.Bucket, "")))
	for _, f := range costFaults {
		if regexp.MustCompile(*costPattern).MatchString(f.name) {
			h.measureFault(f)
		}
	}
}

func (h *costHarness) measureFault(f costFault) {
	faultTargets, before := f.selectFaultTargets(h.Workers), h.readIncarnations()
	bench := h.startLoad(baselineDuration + f.duration)
	stopVerify, stopProbes := h.startVerify(f.name), h.startProbes(faultTargets)
	time.Sleep(time.Until(bench.startsAt) + baselineDuration)
	ctx, cancel := context.WithTimeout(h.t.Context(), f.duration)
	defer cancel()
	repair := f.inject(ctx, h, faultTargets)
	report := bench.waitForReport()
	slowestUnmoved, after := stopProbes(), h.readIncarnations()
	repair()
	h.waitUntil("a ring with every worker", func() bool { return len(h.readIncarnations()) == len(h.Workers) })
	h.check(h.WaitUntilReady(h.t.Context()))
	h.t.Logf("%s (%d workers)\n  %s\n  slowest unmoved stat %.2f s; checked reads, slowest cached and any: %s",
		f.name, len(faultTargets), describeReport(report), slowestUnmoved.Seconds(), stopVerify())
	for _, worker := range h.Workers {
		if !slices.Contains(faultTargets, worker) && after[worker.Name] != before[worker.Name] {
			h.t.Errorf("%s: the healthy %s was removed", f.name, worker.Name)
		}
	}
	for name, counts := range report.Operations {
		if (counts.Errors > 0 && !strings.Contains(name, "write")) || report.WrongAnswers > 0 {
			h.t.Errorf("%s: %d wrong answers, and %d errors of %s: %q", f.name, report.WrongAnswers, counts.Errors, name, report.Messages)
		}
	}
}

type runningLoad struct {
	h        *costHarness
	process  *localcluster.Process
	startsAt time.Time
}

const maxLogSize = 1 << 24

var rampPattern = regexp.MustCompile(`applying load.* ramp=(\S+)`)

// startLoad returns once the benchmark has warmed up.
func (h *costHarness) startLoad(duration time.Duration) runningLoad {
	arguments := slices.Concat([]string{"bench"}, strings.Fields(*benchCommand), []string{"--json", "--duration", duration.String()})
	process := clustertest.NewProcess(h.t, h.Cluster, fmt.Sprint("bench-", time.Now().Unix()), arguments...)
	h.check(process.Start())
	h.waitUntil("the benchmark's warm-up", func() bool { return rampPattern.MatchString(process.ReadLogTail(maxLogSize)) })
	ramp, err := time.ParseDuration(rampPattern.FindStringSubmatch(process.ReadLogTail(maxLogSize))[1])
	h.check(err)
	return runningLoad{h, process, time.Now().Add(ramp)}
}

func (l runningLoad) waitForReport() (report meter.Report) {
	_ = l.process.Wait() // A ring change or a failed write makes the exit status nonzero.
	_, line, _ := strings.Cut(l.process.ReadLogTail(maxLogSize), "\n{")
	l.h.check(json.NewDecoder(strings.NewReader("{" + line)).Decode(&report))
	return report
}

// describeReport takes p99 for normal from the first three seconds in a row within 5 ms, or twice the baseline.
func describeReport(report meter.Report) string {
	const stableSeconds, targetP99 = 3, 5
	baselineCount := int(baselineDuration / time.Second)
	var normalP99 float64
	var normalRequests, peakRequests int64
	for _, second := range report.Series[:baselineCount] {
		normalP99, normalRequests = max(normalP99, second.SmallP99), max(normalRequests, second.StoreRequests)
	}
	var series []string
	normalAfter := 0
	for index, second := range report.Series[baselineCount : len(report.Series)-1] {
		if index < normalAfter+stableSeconds && (second.SmallP99 == 0 || second.SmallP99 > max(2*normalP99, targetP99)) {
			normalAfter = index + 1
		}
		peakRequests, series = max(peakRequests, second.StoreRequests), append(series, fmt.Sprintf("%.0f", second.SmallP99))
	}
	getSlowest := func(operation meter.Operation) float64 { return report.GetCounts(operation).Max / 1000 }
	return fmt.Sprintf("%.0f/s; slowest stat %.2f s, small read %.2f s; store requests %d/s, then up to %d/s, %d throttled; p99 %.1f ms, normal after %d s: %s",
		report.Summary.OperationsPerSecond, getSlowest(meter.Stat), getSlowest(meter.ReadSmall), normalRequests, peakRequests, report.StoreThrottled,
		normalP99, normalAfter, strings.Join(series, " "))
}

// startVerify checks reads and writes through the Go client, the S3 endpoint of worker 0 and a mount.
func (h *costHarness) startVerify(name string) (stop func() (slowest string)) {
	var mutex sync.Mutex
	cached, all := map[string]time.Duration{}, map[string]time.Duration{}
	h.workload.OnResult = func(result verify.Result) {
		defer time.Sleep(50 * time.Millisecond)
		mutex.Lock()
		defer mutex.Unlock()
		if !result.Operation.IsRead() {
			return
		}
		all[result.Target] = max(all[result.Target], result.Duration)
		if result.Class == verify.ClassStable && result.Operation != verify.OperationList {
			cached[result.Target] = max(cached[result.Target], result.Duration)
		}
		if result.Err != nil && result.Class == verify.ClassStable {
			h.t.Errorf("%s: a %s through %s failed: %v", name, result.Operation, result.Target, result.Err)
		}
	}
	session, err := verify.Start(h.t.Context(), h.workload)
	h.check(err)
	return func() (slowest string) {
		report, err := session.Stop(h.t.Context())
		if err != nil || (report.ViolationCount > 0 && *workerBinary == "") { // Another release can promise less.
			h.t.Errorf("%s: error: %v\n%v", name, err, report)
		}
		for _, target := range h.workload.Targets {
			slowest += fmt.Sprintf("%s %.2f, %.2f s; ", target.Name, cached[target.Name].Seconds(), all[target.Name].Seconds())
		}
		return slowest
	}
}

// startProbes stats cached files whose owners are not fault targets. The load's own callers also wait for the fault targets.
func (h *costHarness) startProbes(faultTargets []*localcluster.Worker) (stop func() (slowest time.Duration)) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var group sync.WaitGroup
	slowest := make([]time.Duration, probeFileCount)
	for index := range probeFileCount {
		path := object.NewPath(h.Bucket, fmt.Sprint("probes/", index))
		owner := h.routes.Ring().GetOwner(path.Hash())
		if slices.ContainsFunc(faultTargets, func(faultTarget *localcluster.Worker) bool { return faultTarget.Name == owner.ID }) {
			continue
		}
		group.Go(func() {
			_, err := h.routes.Put(ctx, path, object.Body{Reader: strings.NewReader("probe"), Size: 5}, object.PutOptions{Confirmer: object.LocalCaller})
			for isCached := false; err == nil; isCached = true {
				startedAt := time.Now()
				_, err = h.routes.Stat(ctx, path)
				if isCached {
					slowest[index] = max(slowest[index], time.Since(startedAt))
				}
				time.Sleep(200 * time.Millisecond)
			}
			if ctx.Err() == nil {
				h.t.Errorf("the probe of %s failed: %v", path, err)
			}
		})
	}
	return func() time.Duration {
		cancel()
		group.Wait()
		return slices.Max(slowest)
	}
}
