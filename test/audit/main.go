// Command audit checks the promises of docs/consistency.md from outside, on a cluster that it starts and injects faults
// into. It shares no code with `ringcache verify` or the fault suite. It needs Linux, and Python 3.11 with fsspec:
//
//	go run ./test/audit
//	go run ./test/audit -scenario takeover
//	go run ./test/audit -scenario overlap -workers 5
//	go run ./test/audit -scenario ordered
//	go run ./test/audit -scenario prefixes
//	go run ./test/audit -scenario rolling
//	go run ./test/audit -scenario pipelines
//	go run ./test/audit -scenario overload
//	go run ./test/audit -scenario hardware
//	go run ./test/audit -strict
//	go run ./test/audit -rules
//	go run ./test/audit -all-interfaces -partitions -base-port 19400
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	duration       = flag.Duration("duration", 170*time.Second, "length of the load; the default is one pass of the fault schedule")
	scenarioName   = flag.String("scenario", "general", "general; takeover for single faults right after writes to range-synced keys; overlap for several faults during refreshes; ordered for jobs in key order and after one listing; prefixes for a top-level prefix per key; rolling for rapid restarts during refreshes; pipelines for rewritten markers, first lookups and abandoned writes; overload for faults while admission refuses calls; hardware for faults of disks, links, zones and the store under large files on every interface, which needs /dev/fuse")
	basePort       = flag.Int("base-port", 0, "first port of the cluster; 0 picks free ports")
	workerCount    = flag.Int("workers", 4, "worker count, at least 2, and 4 for overlap")
	stalenessBound = flag.Duration("staleness-bound", 30*time.Second, "the cluster's staleness bound")
	groupPrefix    = flag.String("group", "", "run only the scenario's groups whose prefix starts with this text, to attribute the protocol events")
)

// scenario is the traffic and the fault schedule of a run.
type scenario struct {
	newGroups func() []*group
	newFaults func(context.Context, *cluster, *workload) []fault
	// requiredEvents are the protocol events and request counts without which a run has not reached the mechanisms that it tests.
	requiredEvents []string
}

const hardwareScenario = "hardware"

var scenarios = map[string]scenario{
	"general":        {newGroups, newGeneralFaults, []string{"range_dense", "share_fetched", "section_read_ahead", "page_resolved", "conflict"}},
	"takeover":       {newTakeoverGroups, newTakeoverFaults, []string{"share_fetched", "target_departed", "view_reopened", "head_hedged"}},
	"overlap":        {newOverlapGroups, newOverlapFaults, []string{"share_fetched", "target_departed", "view_refreshed", "conflict"}},
	"ordered":        {newOrderedGroups, newOrderedFaults, []string{"range_read_ahead", "range_dense", "conflict"}},
	"prefixes":       {newPrefixGroups, newOrderedFaults, []string{"range_widened", "range_read_ahead", "range_dense", "conflict"}},
	"pipelines":      {newPipelineGroups, newOrderedFaults, []string{"range_dense", "view_refreshed", "target_departed"}},
	"overload":       {newOverloadGroups, newOverloadFaults, []string{"admission_refused", refusedWriteCounter, "target_departed"}},
	hardwareScenario: {newHardwareGroups, newHardwareFaults, hardwareEvents},
	"rolling":        {newRollingGroups, newRollingFaults, []string{"share_fetched", "target_departed", "home_rebuilt", "view_reopened"}},
}

func main() {
	if flag.Parse(); *scenarioName == hardwareScenario {
		for name, value := range hardwareFlags {
			_ = flag.Set(name, value) // the values are constants
		}
		flag.Parse() // The command line takes precedence.
	}
	selected, ok := scenarios[*scenarioName]
	if !ok {
		log.Fatalf("-scenario is %q, expected one of %v", *scenarioName, slices.Sorted(maps.Keys(scenarios)))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "ringcache-audit-")
	if err != nil {
		log.Fatal(err)
	}
	if err := runAudit(ctx, directory, selected); err != nil {
		log.Fatalf("FAILED: %v (the cluster's logs are under %s)", err, directory)
	}
	if err := os.RemoveAll(directory); err != nil {
		log.Fatal(err)
	}
}

func runAudit(ctx context.Context, directory string, selected scenario) (err error) {
	groups := slices.DeleteFunc(selected.newGroups(), func(g *group) bool { return !strings.HasPrefix(g.prefix, *groupPrefix) })
	if len(groups) == 0 {
		return fmt.Errorf("-group is %q, which matches no prefix of the scenario", *groupPrefix)
	}
	binary := filepath.Join(directory, "ringcache")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/loxbridge/ringcache/cmd/ringcache").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	c, err := startCluster(ctx, binary, filepath.Join(directory, "cluster"), *scenarioName == hardwareScenario)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stopProcesses(), c.checkLogs()) }()
	w, err := connectWorkload(ctx, c, groups)
	if err != nil {
		return err
	}
	defer w.native.Close()
	w.python, err = startPython(ctx, c, pythonEndpointName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.python.stopProcess()) }()
	w.endpoints[pythonEndpointName] = w.python
	if *hasAllInterfaces {
		if err := w.addProgramEndpoints(ctx, c); err != nil {
			return err
		}
	}
	if *hasStrictClients {
		if err := w.addStrictEndpoints(c); err != nil {
			return err
		}
	}
	if *hasStrictClients && *hasAllInterfaces {
		if err := w.addStrictReaders(ctx, c); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, w.strictPython.stopProcess()) }()
	}
	var cachingError error
	if c.hasHardware() {
		if err := w.addZonedEndpoints(ctx); err != nil {
			return err
		}
		cachingError = w.checkCaching(ctx, "before the faults")
	}
	w.seedStore(ctx)
	loadContext, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	faultErrors := make(chan error)
	go func() { faultErrors <- c.injectFaults(loadContext, selected.newFaults(loadContext, c, w), w.recorder) }()
	w.runClients(loadContext)
	faultError := errors.Join(<-faultErrors, c.sendFaultRequest(http.MethodDelete, ""))
	if err = w.readFinalState(ctx); err != nil {
		err = fmt.Errorf("read after the last fault: %w", err)
	}
	if c.hasHardware() {
		cachingError = errors.Join(cachingError, w.checkCaching(ctx, "after the faults"))
	}
	return errors.Join(faultError, err, cachingError, w.checkTrash(ctx), reportResults(w, c, selected.requiredEvents))
}

func connectWorkload(ctx context.Context, c *cluster, groups []*group) (*workload, error) {
	accessKeyID, secret := c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY")
	native, err := c.dialNative(ctx, "")
	if err != nil {
		return nil, err
	}
	w := &workload{recorder: c.recorder, cluster: c, groups: groups, native: native}
	w.endpoints = map[string]endpoint{"native": w.native}
	for index, url := range c.getList("RINGCACHE_S3_ENDPOINTS") {
		if w.endpoints[fmt.Sprintf("s3 worker %d", index)], err = newS3Endpoint(url, accessKeyID, secret, newTransport()); err != nil {
			return nil, err
		}
	}
	w.store, err = newS3Endpoint(c.getVariable("RINGCACHE_STORE_ENDPOINT"), accessKeyID, secret, newTransport())
	return w, err
}

func printCounts(title string, counts map[string]int) {
	fmt.Println(title)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%12d %s\n", counts[name], name)
	}
}

func reportResults(w *workload, c *cluster, requiredEvents []string) error {
	totals, eventCounts := map[string]int{}, c.sumEventCounts()
	for _, g := range w.groups {
		for _, k := range g.keys {
			totals["observations"] += len(k.observations)
			for _, refused := range k.refusedDeletes {
				totals[getInterfaceName(refused.endpointName)+"deletes refused for a direct write"]++
			}
			for _, record := range k.writes[1:] {
				totals["writes "+[]string{"with an unknown outcome", "applied", "rejected"}[record.outcome]]++
			}
			for _, v := range slices.Concat(k.findViolations(*stalenessBound), k.findNeedlessRefusals(), k.findImmutabilityViolations()) {
				w.addViolation(v.promise, "%s: %s", k.name, v.detail)
			}
			// The same record against a bound that is too short shows that it can reveal a stale answer.
			totals["answers that would violate 3/4 of the staleness bound"] += len(k.shortenRules().findViolations(*stalenessBound * 3 / 4))
		}
	}
	printCounts("Protocol events", eventCounts)
	printCounts("Requests", w.counts)
	printCounts("Errors", w.errorCounts)
	printCounts("Totals", totals)
	w.printPhases()
	violationCounts, kindCounts, printedCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, v := range w.violations {
		violationCounts[v.promise]++
		// Each kind is printed a few times, so that a frequent one hides no other.
		kind := v.promise + ": " + variablePattern.ReplaceAllString(v.detail, "_")
		if kindCounts[kind]++; kindCounts[kind] <= 5 && printedCounts[v.promise] < 100 {
			printedCounts[v.promise]++
			fmt.Printf("%s violated: %s\n", v.promise, v.detail)
		}
	}
	if len(w.violations) > 0 {
		printCounts("Violations", violationCounts)
		return fmt.Errorf("%d violations", len(w.violations))
	}
	for _, event := range requiredEvents {
		if eventCounts[event]+w.counts[event] == 0 {
			return fmt.Errorf("the workload caused no %s event", event)
		}
	}
	if w.counts["commit marker visible"] == 0 {
		return errors.New("no commit marker was served or acknowledged")
	}
	fmt.Println("No violation of P1 to P6, and no missing copy in the trash.")
	return nil
}
