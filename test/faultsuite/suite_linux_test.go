package faultsuite

import (
	"cmp"
	"encoding/json"
	"flag"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

var (
	longDuration = flag.Duration("long", 0, "length of TestLongRun and of the test of its known issue, which are skipped by default")
	faultPattern = flag.String("faults", "", "regular expression that selects the faults of TestLongRun by name")
	benchRate    = flag.Int("bench-rate", 5000, "operations per second of the benchmark mix during TestLongRun; 0 disables it")
	readerCount  = flag.Int("readers", 16, "checked readers of each target during TestLongRun")
)

const (
	// faultsPerSession keeps a session longer than the staleness bound.
	faultsPerSession = 6
	// maxGrowthFactor is how much a resource's minimum may grow from the first third of the run to the last.
	maxGrowthFactor = 1.5
)

// newFaultTargetRotation skips worker 0, whose resources the long run follows.
func (h *harness) newFaultTargetRotation() func() *localcluster.Worker {
	count := 0
	return func() *localcluster.Worker {
		count++
		return h.Workers[1+count%(len(h.Workers)-1)]
	}
}

// canMount reports whether this process has the privilege that privilegedFaults need.
func canMount(t *testing.T) bool {
	directory := t.TempDir()
	return unix.Mount("tmpfs", directory, "tmpfs", 0, "") == nil && unix.Unmount(directory, unix.MNT_DETACH) == nil
}

func TestFaults(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	groups := map[string][]fault{"workers and store": slices.Concat(workerFaults, storeFaults), "network and ring": slices.Concat(operatorFaults, networkFaults, ringFaults)}
	if canMount(t) {
		groups["workers and store"] = slices.Concat(workerFaults, privilegedFaults, storeFaults)
	} else {
		t.Log("no worker starts on a full disk, because mounting a tmpfs needs root")
	}
	for name, faults := range groups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t, harnessOptions{workerCount: 3, readerCount: 2, stalenessBound: 8 * time.Second, readInterval: 10 * time.Millisecond})
			report := h.runSession(faults, h.newFaultTargetRotation(), func(f fault, w *window) { t.Logf("%-28s %v", f.name, w.impact) })
			t.Logf("%d requests checked", report.CheckedCount)
		})
	}
}

func TestLongRun(t *testing.T) {
	if *longDuration == 0 {
		t.Skip("set -long to run it")
	}
	h := startHarness(t, harnessOptions{workerCount: 5, readerCount: *readerCount, stalenessBound: 30 * time.Second})
	var repeated, final []fault
	for _, f := range slices.Concat(workerFaults, privilegedFaults, networkFaults, storeFaults, ringFaults) {
		if isSelected := regexp.MustCompile(*faultPattern).MatchString(f.name); isSelected && f.killsEveryWorker {
			final = append(final, f)
		} else if isSelected {
			repeated = append(repeated, f)
		}
	}
	end, waitForBenchmark, selectFaultTarget := time.Now().Add(*longDuration), func() {}, h.newFaultTargetRotation()
	if *benchRate > 0 {
		waitForBenchmark = h.startBenchmark(*longDuration, *benchRate)
	}
	var total verify.Report
	var samples []map[string]int64
	for index := 0; len(repeated) > 0 && time.Now().Before(end); {
		faults := make([]fault, faultsPerSession)
		for i := range faults {
			faults[i], index = repeated[index%len(repeated)], index+1
		}
		total.Add(h.runSession(faults, selectFaultTarget, h.checkImpact))
		samples = append(samples, h.sampleResources())
		t.Logf("%d requests checked; worker 0 has %v", total.CheckedCount, samples[len(samples)-1])
	}
	total.Add(h.runSession(final, selectFaultTarget, h.checkImpact))
	waitForBenchmark()
	h.checkGrowth(samples)
	t.Logf("\n%v", total)
}

func (h *harness) checkImpact(f fault, w *window) {
	h.t.Logf("%-28s %s %s %v", f.name, w.start.UTC().Format(time.TimeOnly), w.faultTarget.Name, w.impact)
	if f.maxReadDelay > 0 && (w.readErrorCount > 0 || w.slowestRead.Duration > f.maxReadDelay) {
		h.t.Errorf("%s: expected no failed read and none slower than %v", f.name, f.maxReadDelay)
	}
	if f.maxCachedReadDelay > 0 && w.slowestCachedRead > f.maxCachedReadDelay {
		h.t.Errorf("%s: expected no cached read slower than %v", f.name, f.maxCachedReadDelay)
	}
	if len(w.removed) > 0 && !f.endsEveryIncarnation {
		h.t.Errorf("%s: expected no healthy worker to be removed", f.name)
	}
}

// startBenchmark starts the benchmark mix, which checks its own answers, and returns once it has warmed up.
// A rate of 0 is a closed loop.
func (h *harness) startBenchmark(duration time.Duration, rate int) (wait func()) {
	process := clustertest.NewProcess(h.t, h.Cluster, "bench", "bench", "mix", "--json", "--files=50000", "--ramp=0s",
		"--rate", strconv.Itoa(rate), "--duration", duration.String())
	h.check(process.Start())
	h.waitUntil("the benchmark's warm-up", func() bool { return strings.Contains(process.ReadLogTail(maxLogSize), "applying load") })
	return func() {
		exitErr := process.Wait() // failed requests are expected, and make the exit status nonzero
		var result struct {
			WrongAnswers int64    `json:"wrong_answers"`
			Failures     []string `json:"messages"`
			Summary      struct{ Operations, Errors int64 }
		}
		_, line, _ := strings.Cut(process.ReadLogTail(maxLogSize), "\n{")
		if err := json.NewDecoder(strings.NewReader("{" + line)).Decode(&result); err != nil || result.WrongAnswers > 0 {
			h.t.Errorf("the benchmark exited with %v and %d wrong answers (%v)", exitErr, result.WrongAnswers, err)
		}
		h.t.Logf("benchmark: %+v", result)
	}
}

func (h *harness) sampleResources() map[string]int64 {
	sample := map[string]int64{}
	for _, name := range []string{"go_goroutines", "process_open_fds", "process_resident_memory_bytes", "go_memstats_heap_inuse_bytes"} {
		sample[name] = int64(clustertest.GetMetric(h.t, h.Workers[0], name))
	}
	return sample
}

// checkGrowth compares minima, which a leak raises and a burst does not. The first sample precedes a full cache.
func (h *harness) checkGrowth(samples []map[string]int64) {
	third := (len(samples) - 1) / 3
	if third < 2 {
		h.t.Logf("%d sessions are too few to measure the growth of resources", len(samples))
		return
	}
	for name := range samples[0] {
		compare := func(a, b map[string]int64) int { return cmp.Compare(a[name], b[name]) }
		early, late := slices.MinFunc(samples[1:1+third], compare)[name], slices.MinFunc(samples[len(samples)-third:], compare)[name]
		h.t.Logf("%s: %d early, %d late", name, early, late)
		if float64(late) > maxGrowthFactor*float64(early) {
			h.t.Errorf("%s grew by more than a factor of %v", name, maxGrowthFactor)
		}
	}
}
