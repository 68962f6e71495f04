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

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
)

const restartDelay = 2 * time.Second

// cluster is a run of `ringcache up`, or of startHardwareCluster.
type cluster struct {
	binary, directory string
	// parentID is the process ID of the supervisor of the workers and the store.
	parentID    int
	stopCluster func() error
	recorder    *recorder
	// disks has disksPerWorker for each worker of a hardware cluster, and is otherwise empty.
	disks []*disk
	// workers has the process IDs in a random order, which is drawn again for each fault.
	workers []string
	// eventCounts has the protocol events of each worker process, by process ID and event.
	eventCounts map[[2]string]float64
	// programs are the running gateway and mounts.
	programs []*exec.Cmd
	network  netproxy.Network
}

func getWorkerFlags() []string {
	return []string{"--memory-limit=256MiB", "--disk-limit=256MiB", "--staleness-bound=" + stalenessBound.String()}
}

func startCluster(ctx context.Context, binary, directory string, hasHardware bool) (*cluster, error) {
	c := &cluster{binary: binary, directory: directory, eventCounts: map[[2]string]float64{}}
	c.recorder = &recorder{counts: map[string]int{}, errorCounts: map[string]int{}}
	command := exec.Command(binary, append([]string{"up", "--data-dir", directory, "--restart-delay", restartDelay.String(),
		"--base-port", strconv.Itoa(*basePort), "--workers", strconv.Itoa(*workerCount)}, getWorkerFlags()...)...)
	if *hasPartitions || hasHardware {
		command.Args = append(command.Args, "--worker-flag=--advertise-host="+proxyHost)
		if err := c.startProxies(); err != nil {
			return nil, err
		}
	}
	if hasHardware {
		return c, c.startHardwareCluster(ctx)
	}
	command.Env, command.Stderr = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true"), os.Stderr
	if err := command.Start(); err != nil {
		return nil, err
	}
	c.parentID, c.stopCluster = command.Process.Pid, func() error { return stopCommand(command) }
	for deadline := getTime() + time.Minute; c.getVariable("RINGCACHE_ENDPOINTS") == ""; time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil || getTime() > deadline {
			return nil, errors.Join(errors.New("ringcache up did not write cluster.env"), c.stopProcesses())
		}
	}
	return c, nil
}

func stopCommand(command *exec.Cmd) error {
	return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())
}

func (c *cluster) stopProcesses() (err error) {
	for _, command := range c.programs {
		err = errors.Join(err, stopCommand(command))
	}
	return errors.Join(err, c.stopCluster())
}

func (c *cluster) hasHardware() bool { return len(c.disks) > 0 }

func (c *cluster) dialNative(ctx context.Context, zone string) (nativeEndpoint, error) {
	native, err := client.Dial(ctx, client.Config{
		Endpoints: c.getList("RINGCACHE_ENDPOINTS"), Zone: zone,
		AccessKeyID: c.getVariable("AWS_ACCESS_KEY_ID"), SecretAccessKey: c.getVariable("AWS_SECRET_ACCESS_KEY"),
	})
	return nativeEndpoint{native}, err
}

// programZoneIndexes has the zone of each program in a hardware cluster. The other programs name none.
var programZoneIndexes = map[string]int{"gateway": 0, "mount": 1, pythonEndpointName: 2, "cli": 1}

// getClientEnvironment returns the environment of a process that uses the native protocol for endpointName, which can be empty.
func (c *cluster) getClientEnvironment(endpointName string) []string {
	environment := append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	if index, ok := programZoneIndexes[endpointName]; ok && c.hasHardware() {
		environment = append(environment, "RINGCACHE_ZONE="+getZoneName(index))
	}
	if isStrictSource(endpointName) {
		environment = append(environment, "RINGCACHE_STRICT=true")
	}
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
	return strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", c.parentID))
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
	if index := slices.Index(c.getList("RINGCACHE_WORKER_PIDS"), processID); index >= 0 {
		c.markFaulted(index)
	}
	id, err := strconv.Atoi(processID)
	if err != nil || !c.isRunning(processID) || syscall.Kill(id, signal) != nil {
		log.Printf("process %s has exited, so it did not get the signal %q", processID, signal)
	}
}

// eventsByMetric has the metrics that are reported like protocol events. The admission limit is 0 until the first overload.
var eventsByMetric = map[string]string{
	"ringcache_native_shed_calls_total":          "native_call_shed",
	"ringcache_admission_refused_total":          "admission_refused",
	"ringcache_cache_disk_errors_total":          "disk_error",
	"ringcache_native_sent_bytes_total":          "native_sent_bytes",
	`ringcache_block_reads_total{source="disk"}`: "block_read_from_disk",
	`ringcache_block_reads_total{source="peer"}`: "block_read_from_peer",
	"ringcache_admission_limit":                  "admission_limit",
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
