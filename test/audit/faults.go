package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

// fault is one step of a schedule.
type fault struct {
	name         string
	inject       func() error
	recoveryTime time.Duration
	// unaffected has the classes of request that, by the documents, must not fail during this fault.
	// A native class includes the requests of goClientUsers.
	unaffected []string
}

var goClientUsers = strings.NewReplacer("python", "native", "gateway", "native", "mount", "native", "cli", "native")

// phase has the requests that ended between the start of one fault and the start of the next, by class.
type phase struct {
	fault
	start         time.Duration
	maxLatencies  map[string]time.Duration
	failureCounts map[string]int
	// errorCounts has the failures by class and message.
	errorCounts map[string]int
	// faultedWorkers has the indexes of the workers that the fault has signaled or partitioned.
	faultedWorkers []int
	// statedDelay, if it is not 0, is how long the documents let this fault delay a read.
	statedDelay time.Duration
}

const (
	// healthyS3Class starts the class of a request to the S3 endpoint of a worker that no recent fault has hit.
	healthyS3Class = "healthy s3 "
	// delayMargin is added to each stated delay, for the "few seconds longer" on busy cores in the known issues of README.md.
	delayMargin = 3 * time.Second
)

func (r *recorder) updatePhase(update func(*phase)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.phases) > 0 {
		update(r.phases[len(r.phases)-1])
	}
}

func (r *recorder) setStatedDelay(delay time.Duration) {
	r.updatePhase(func(p *phase) { p.statedDelay = delay })
}

func (c *cluster) markFaulted(workerIndex int) {
	c.recorder.updatePhase(func(p *phase) { p.faultedWorkers = append(p.faultedWorkers, workerIndex) })
}

// getRequestClass returns healthyS3Class for a worker that neither this fault nor the previous one has hit, and otherwise
// the interface's name.
func (r *recorder) getRequestClass(endpointName string) string {
	var index int
	if _, err := fmt.Sscanf(endpointName, "s3 worker %d", &index); err != nil {
		return getInterfaceName(endpointName)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.phases[max(len(r.phases)-2, 0):], func(p *phase) bool { return slices.Contains(p.faultedWorkers, index) }) {
		return getInterfaceName(endpointName)
	}
	return healthyS3Class
}

func (r *recorder) startPhase(f fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.phases = append(r.phases, &phase{
		fault: f, start: getTime(), maxLatencies: map[string]time.Duration{}, failureCounts: map[string]int{}, errorCounts: map[string]int{},
	})
}

// recordLatency adds a request for a key of g, which has just ended with err, to the current phase.
func (r *recorder) recordLatency(g *group, class string, start time.Duration, err error) {
	latency := getTime() - start
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.phases) == 0 || g.hasStoreFaults {
		return
	}
	p := r.phases[len(r.phases)-1]
	isUnaffected := slices.Contains(p.unaffected, goClientUsers.Replace(class))
	if g.isSteady && isUnaffected {
		p.maxLatencies["steady read"] = max(p.maxLatencies["steady read"], latency)
		if p.statedDelay > 0 && latency > p.statedDelay+delayMargin {
			detail := fmt.Sprintf("%s under %s from %v took %v during %q, expected about %v", class, g.prefix, start, latency, p.name, p.statedDelay)
			r.violations = append(r.violations, violation{"fault cost", detail})
		}
	}
	isExcused := (errors.Is(err, errOpenFileReplaced) && !g.isSteady) || errors.Is(err, errNotApplied)
	if p.maxLatencies[class] = max(p.maxLatencies[class], latency); err == nil || isExcused {
		return
	}
	p.failureCounts[class]++
	p.errorCounts[class+": "+normalizeError(err)]++
	if isUnaffected {
		r.violations = append(r.violations, violation{"availability", fmt.Sprintf("%s under %s from %v failed after %v during %q: %v", class, g.prefix, start, latency, p.name, err)})
	}
}

func (r *recorder) printPhases() {
	fmt.Println("Slowest request in seconds (and failures), by fault")
	for _, p := range r.phases {
		fmt.Printf("%8.1f s %s\n          ", p.start.Seconds(), p.name)
		for _, class := range slices.Sorted(maps.Keys(p.maxLatencies)) {
			fmt.Printf(" %s %.2f (%d);", class, p.maxLatencies[class].Seconds(), p.failureCounts[class])
		}
		fmt.Println()
		for _, message := range slices.Sorted(maps.Keys(p.errorCounts)) {
			fmt.Printf("%16d %s\n", p.errorCounts[message], message)
		}
	}
}

// injectFaults repeats faults on random workers until ctx ends.
func (c *cluster) injectFaults(ctx context.Context, faults []fault, r *recorder) error {
	for index := 0; ctx.Err() == nil; index++ {
		f := faults[index%len(faults)]
		c.workers = c.getList("RINGCACHE_WORKER_PIDS")
		rand.Shuffle(len(c.workers), func(i, j int) { c.workers[i], c.workers[j] = c.workers[j], c.workers[i] })
		log.Printf("%.1f s: fault: %s", getTime().Seconds(), f.name)
		r.startPhase(f)
		if err := f.inject(); err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		sleepFor(ctx, f.recoveryTime)
		c.collectEventCounts()
		counts := c.sumEventCounts()
		log.Printf("events so far: %d range_probed, %d range_dense, %d range_read_ahead", counts["range_probed"], counts["range_dense"], counts["range_read_ahead"])
	}
	return nil
}

func (c *cluster) pauseProcess(ctx context.Context, processID string, duration time.Duration) {
	workerIndex := slices.Index(c.getList("RINGCACHE_WORKER_PIDS"), processID)
	if *hasPartitions && workerIndex >= 0 {
		c.partitionWorker(ctx, workerIndex, duration)
		return
	}
	c.sendSignal(processID, syscall.SIGSTOP)
	sleepFor(ctx, duration)
	c.sendSignal(processID, syscall.SIGCONT)
}

func (c *cluster) killWorkers(count int) {
	for _, processID := range c.workers[:count] {
		c.sendSignal(processID, syscall.SIGKILL)
	}
}

// sendFaultRequest adds the emulator fault in body with POST, or removes every fault with DELETE.
func (c *cluster) sendFaultRequest(method, body string) error {
	return c.sendControlRequest(method, "faults", body)
}

func (c *cluster) sendControlRequest(method, resource, body string) error {
	request, err := http.NewRequest(method, c.getVariable("RINGCACHE_STORE_ENDPOINT")+"/_emulator/"+resource, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.SetBasicAuth(c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY"))
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s of the emulator's %s with %q returned %s", method, resource, body, response.Status)
	}
	return nil
}

// newGeneralFaults has faults of up to all workers, and of the store. The peer lease is 0.6 to 1 s, and the store lease is 10 s.
func newGeneralFaults(ctx context.Context, c *cluster, _ *workload) []fault {
	newFault := func(name string, inject func(), recoveryTime time.Duration) fault {
		return fault{name: name, inject: func() error { inject(); return nil }, recoveryTime: recoveryTime}
	}
	pauseWorker := func(index int, duration time.Duration) { c.pauseProcess(ctx, c.workers[index], duration) }
	pauseStore := func(duration time.Duration) { c.pauseProcess(ctx, c.getVariable("RINGCACHE_STORE_PID"), duration) }
	return []fault{
		newFault("none, so that entries reach the staleness bound", func() {}, 36*time.Second),
		newFault("kill a worker", func() { c.killWorkers(1) }, 7*time.Second),
		newFault("pause a worker past its peer lease", func() { pauseWorker(0, 2500*time.Millisecond) }, 5*time.Second),
		newFault("pause a worker for about its peer lease", func() { pauseWorker(0, 800*time.Millisecond+rand.N(time.Second)) }, 4*time.Second),
		newFault("pause a worker past its store lease", func() { pauseWorker(0, 12*time.Second) }, 6*time.Second),
		newFault("terminate a worker", func() { c.sendSignal(c.workers[0], syscall.SIGTERM) }, 7*time.Second),
		newFault("kill a worker while the store is paused", func() { c.killWorkers(1); pauseStore(4 * time.Second) }, 8*time.Second),
		newFault("pause a worker while another rejoins", func() { c.killWorkers(1); sleepFor(ctx, 2*time.Second); pauseWorker(1, 3*time.Second) }, 13*time.Second),
		newFault("pause the store past the store lease", func() { pauseStore(12 * time.Second) }, 6*time.Second),
		newFault("kill a worker", func() { c.killWorkers(1) }, 6*time.Second),
		newFault("kill two workers", func() { c.killWorkers(2) }, 16*time.Second),
		newFault("kill every worker", func() { c.killWorkers(len(c.workers)) }, 20*time.Second),
	}
}
