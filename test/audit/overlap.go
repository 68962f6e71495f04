package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	// forcedPrefix is synced before each fault, which starts the refresh of all its range-sync views.
	forcedPrefix = "forced/"
	// listHoldTime is longer than the takeover after one crash, so that a LIST's result precedes writes and ring changes.
	listHoldTime = 1300 * time.Millisecond
)

// newOverlapGroups has range-synced keys whose refreshes are forced or on schedule, served views, and keys whose LISTs fail.
func newOverlapGroups() []*group {
	return addKeys([]*group{
		{prefix: forcedPrefix, keyCount: 3000, minSize: 16, maxSize: 500, readerCount: 4, readDelay: 8 * time.Millisecond, isQuiet: true},
		{prefix: "synced/", keyCount: 8000, minSize: 16, maxSize: 500, readerCount: 6, readDelay: 8 * time.Millisecond, isQuiet: true},
		{prefix: "served/", keyCount: 2000, minSize: 16, maxSize: 500, readerCount: 2, readDelay: 8 * time.Millisecond, listDelay: time.Second, pageSize: 1000, isQuiet: true},
		{prefix: "faulty/", keyCount: 2000, minSize: 16, maxSize: 500, readerCount: 2, writerCount: 1, readDelay: 10 * time.Millisecond, listDelay: time.Second, pageSize: 1000, hasStoreFaults: true},
	})
}

// addListFaults delays the responses to the LISTs of range sync, and makes those under faulty/ fail or end early.
func (c *cluster) addListFaults() (err error) {
	hold := fmt.Sprintf(`"kind": "hold-response", "delay_ns": %d`, listHoldTime)
	for prefix, faults := range map[string][]string{
		forcedPrefix: {hold},
		"synced/":    {hold},
		"faulty/": {
			`"kind": "error-in-body", "probability": 0.1`,
			`"kind": "error", "probability": 0.05`,
			`"kind": "error", "status": 503, "probability": 0.05`,
			`"kind": "lose-response", "probability": 0.05`,
			`"kind": "short-page", "limit": 0, "probability": 0.1`,
			`"kind": "short-page", "limit": 7, "probability": 0.1`,
		},
	} {
		for _, fields := range faults {
			err = errors.Join(err, c.sendFaultRequest(http.MethodPost, fmt.Sprintf(`{%s, "operations": ["ListObjectsV2"], "prefix": "%s/%s"}`, fields, bucket, prefix)))
		}
	}
	return err
}

// newOverlapFaults fails workers while refreshes are in flight, so that their rounds lose targets. It then fails
// another worker, whose paths the new owners fetch from the servers of those views. It needs 4 workers.
func newOverlapFaults(ctx context.Context, c *cluster, w *workload) []fault {
	newFault := func(name string, takeoverTime time.Duration, inject func()) fault {
		return fault{name: name + " during refreshes, then kill another", unaffected: []string{"native read"}, recoveryTime: 3 * time.Second, inject: func() error {
			var clients sync.WaitGroup
			defer clients.Wait()
			w.syncPrefix(ctx, w.groups[0], forcedPrefix)
			clients.Go(func() { w.writeBurst(ctx, 3*time.Second, &clients) })
			sleepFor(ctx, listHoldTime/2)
			inject()
			sleepFor(ctx, takeoverTime)
			w.writeBurst(ctx, 300*time.Millisecond, &clients)
			c.sendSignal(c.workers[len(c.workers)-1], syscall.SIGKILL)
			return nil
		}}
	}
	signalWorkers := func(signals ...syscall.Signal) func() {
		return func() {
			for index, signal := range signals {
				c.sendSignal(c.workers[index], signal)
			}
		}
	}
	return []fault{
		{"LIST faults from now on", c.addListFaults, 36 * time.Second, nil},
		newFault("kill a worker", 6*time.Second, signalWorkers(syscall.SIGKILL)),
		newFault("kill two workers", 13*time.Second, signalWorkers(syscall.SIGKILL, syscall.SIGKILL)),
		newFault("terminate two workers", 6*time.Second, signalWorkers(syscall.SIGTERM, syscall.SIGTERM)),
		newFault("kill a worker and pause another", 9*time.Second, func() { c.killWorkers(1); c.pauseProcess(ctx, c.workers[1], 4*time.Second) }),
		newFault("terminate a worker and kill another", 6*time.Second, signalWorkers(syscall.SIGTERM, syscall.SIGKILL)),
		newFault("kill three workers", 13*time.Second, signalWorkers(syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL)),
	}
}
