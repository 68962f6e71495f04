package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// proxyHost is a second loopback address. Workers advertise it, so peers and native clients pass through a proxy.
const proxyHost = "127.0.0.2"

var hasPartitions = flag.Bool("partitions", false, "partition a worker wherever the scenario pauses one; needs -base-port")

// startProxies must precede the start of the cluster. The proxies run until the process exits.
func (c *cluster) startProxies() error {
	if *basePort == 0 {
		return errors.New("-base-port is 0, but -partitions needs fixed ports")
	}
	c.network.GetWorkerPIDs = func() (processIDs []int) {
		for index, text := range c.getList("RINGCACHE_WORKER_PIDS") {
			if !c.isRunning(text) {
				text = c.findRestartedWorker(index)
			}
			processID, _ := strconv.Atoi(text) // 0 matches no process
			processIDs = append(processIDs, processID)
		}
		return processIDs
	}
	findDialer := func(accepted net.Conn) int {
		for c.getVariable("RINGCACHE_WORKER_PIDS") == "" {
			time.Sleep(100 * time.Millisecond)
		}
		return c.network.FindDialer(accepted)
	}
	for index := range *workerCount {
		nativePort := getNativePort(index)
		listener, err := net.Listen("tcp", net.JoinHostPort(proxyHost, nativePort))
		if err != nil {
			return err
		}
		go c.network.ServeProxy(listener, index, net.JoinHostPort("127.0.0.1", nativePort), findDialer)
	}
	return nil
}

func getNativePort(index int) string { return strconv.Itoa(*basePort + 10*(index+1) + 1) }

// findRestartedWorker returns the process ID of the worker at index, or an empty string. cluster.env has it only once the
// worker is ready, which is after the worker has dialed its peers.
func (c *cluster) findRestartedWorker(index int) string {
	paths, _ := filepath.Glob("/proc/" + strconv.Itoa(c.parentID) + "/task/*/children")
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for processID := range strings.FieldsSeq(string(children)) {
			arguments, _ := os.ReadFile("/proc/" + processID + "/cmdline")
			if bytes.Contains(arguments, []byte("127.0.0.1:"+getNativePort(index)+"\x00")) {
				return processID
			}
		}
	}
	return ""
}

// partitionWorker blocks some of a worker's native connections. It still reaches the store, and S3 clients reach it.
func (c *cluster) partitionWorker(ctx context.Context, index int, duration time.Duration) {
	kinds := []struct {
		name      string
		isBlocked func(from, to int) bool
	}{
		{"is isolated from peers and native clients", func(from, to int) bool { return from == index || to == index }},
		{"is isolated from peers", func(from, to int) bool { return min(from, to) >= 0 && (from == index || to == index) }},
		{"cannot send to peers", func(from, to int) bool { return from == index && to >= 0 }},
		{"cannot receive from peers", func(from, to int) bool { return to == index && from >= 0 }},
	}
	c.markFaulted(index)
	kind := kinds[rand.N(len(kinds))]
	log.Printf("worker %d %s for %v", index, kind.name, duration)
	defer c.network.Partition(kind.isBlocked)()
	sleepFor(ctx, duration)
}
