package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
)

// cluster is a run of `ringcache up`.
type cluster struct {
	command   *exec.Cmd
	directory string
	// workers has the process IDs in a random order, which is drawn again for each fault.
	workers []string
	// eventCounts has the protocol events of each worker process, by process ID and event.
	eventCounts map[[2]string]float64
	// programs are the running gateway and mounts.
	programs []*exec.Cmd
	network  netproxy.Network
}

func startCluster(ctx context.Context, binary, directory string) (*cluster, error) {
	c := &cluster{directory: directory, eventCounts: map[[2]string]float64{}}
	c.command = exec.Command(binary, "up", "--data-dir", directory, "--restart-delay", "2s", "--memory-limit", "256MiB",
		"--disk-limit", "256MiB", "--base-port", strconv.Itoa(*basePort), "--workers", strconv.Itoa(*workerCount),
		"--staleness-bound", stalenessBound.String())
	if *hasPartitions {
		if err := c.startProxies(); err != nil {
			return nil, err
		}
	}
	c.command.Env, c.command.Stderr = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true"), os.Stderr
	if err := c.command.Start(); err != nil {
		return nil, err
	}
	for deadline := getTime() + time.Minute; c.getVariable("RINGCACHE_ENDPOINTS") == ""; time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil || getTime() > deadline {
			return nil, errors.Join(errors.New("ringcache up did not write cluster.env"), c.stopProcesses())
		}
	}
	return c, nil
}

func (c *cluster) stopProcesses() (err error) {
	for _, command := range append(c.programs, c.command) {
		err = errors.Join(err, command.Process.Signal(syscall.SIGTERM), command.Wait())
	}
	return err
}

// getClientEnvironment returns the environment of a process that uses the native protocol.
func (c *cluster) getClientEnvironment() []string {
	environment := append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	for _, name := range []string{"RINGCACHE_ENDPOINTS", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		environment = append(environment, name+"="+c.getVariable(name))
	}
	return environment
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// checkLogs reports the crashes that a restart has hidden, and the data races of a build with GOFLAGS=-race.
func (c *cluster) checkLogs() error {
	paths, err := filepath.Glob(filepath.Join(c.directory, "logs", "*.log"))
	for _, path := range paths {
		text, readError := os.ReadFile(path)
		if err = errors.Join(err, readError); crashPattern.Match(text) {
			err = errors.Join(err, fmt.Errorf("%s has %q", path, crashPattern.Find(text)))
		}
	}
	return err
}

// getVariable returns the current value of name in cluster.env, or "".
func (c *cluster) getVariable(name string) string {
	text, _ := os.ReadFile(filepath.Join(c.directory, "cluster.env")) // absent until the cluster serves
	_, rest, _ := strings.Cut(string(text), "export "+name+"=")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.Trim(value, `'"`)
}

func (c *cluster) getList(name string) []string { return strings.Split(c.getVariable(name), ",") }

func (c *cluster) isRunning(processID string) bool {
	status, _ := os.ReadFile("/proc/" + processID + "/status")
	return strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", c.command.Process.Pid))
}

// watchRecords returns a function that reports whether the worker of an S3 endpoint and another worker have exited since
// this call. Only that loses both of the read guard's records.
func (c *cluster) watchRecords(endpointName string) (areLost func() bool) {
	var index int
	if _, err := fmt.Sscanf(endpointName, "s3 worker %d", &index); err != nil {
		return func() bool { return false }
	}
	processIDs := c.getList("RINGCACHE_WORKER_PIDS")
	return func() bool {
		exitedIDs := slices.DeleteFunc(slices.Clone(processIDs), c.isRunning)
		return len(exitedIDs) > 1 && slices.Contains(exitedIDs, processIDs[index])
	}
}

// sendSignal signals a process of the cluster. The ID in cluster.env can be that of a process which has exited.
func (c *cluster) sendSignal(processID string, signal syscall.Signal) {
	id, err := strconv.Atoi(processID)
	if err != nil || !c.isRunning(processID) || syscall.Kill(id, signal) != nil {
		log.Printf("process %s has exited, so it did not get the signal %q", processID, signal)
	}
}

// eventsByMetric has the metrics that are reported like protocol events. The admission limit is 0 until the first overload.
var eventsByMetric = map[string]string{
	"ringcache_native_shed_calls_total": "native_call_shed",
	"ringcache_admission_refused_total": "admission_refused",
	"ringcache_admission_limit":         "admission_limit",
}

func (c *cluster) collectEventCounts() {
	processIDs, httpClient := c.getList("RINGCACHE_WORKER_PIDS"), http.Client{Timeout: time.Second}
	for index, url := range c.getList("RINGCACHE_ADMIN_ENDPOINTS") {
		response, err := httpClient.Get(url + "/metrics")
		if err != nil {
			continue // the worker is restarting
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if rest, ok := strings.CutPrefix(lines.Text(), `ringcache_protocol_events_total{event="`); ok {
				event, count, _ := strings.Cut(rest, `"} `)
				c.eventCounts[[2]string{processIDs[index], event}], _ = strconv.ParseFloat(count, 64)
			} else if metric, count, _ := strings.Cut(lines.Text(), " "); eventsByMetric[metric] != "" {
				c.eventCounts[[2]string{processIDs[index], eventsByMetric[metric]}], _ = strconv.ParseFloat(count, 64)
			}
		}
		response.Body.Close()
	}
}

// sumEventCounts returns the collected counts of all worker processes, by event.
func (c *cluster) sumEventCounts() map[string]int {
	counts := map[string]int{}
	for processEvent, count := range c.eventCounts {
		counts[processEvent[1]] += int(count)
	}
	return counts
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
