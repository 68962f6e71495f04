package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

// burstKeyCount is the number of keys of a quiet group that are written before a fault, and again during it.
const burstKeyCount = 200

// newTakeoverGroups has range-synced keys, the same under listings, pages that repeat often
// enough for the XML cache, and keys whose HEAD, PUT and DELETE requests fail at the store.
func newTakeoverGroups() []*group {
	return addKeys([]*group{
		{prefix: "synced/", keyCount: 10_000, minSize: 16, maxSize: 500, readerCount: 8, readDelay: 4 * time.Millisecond, isQuiet: true},
		{prefix: "served/", keyCount: 4000, minSize: 16, maxSize: 500, readerCount: 4, readDelay: 4 * time.Millisecond, listDelay: time.Second, pageSize: 1000, isQuiet: true},
		{prefix: "pages/", keyCount: 900, minSize: 16, maxSize: 500, readerCount: 1, writerCount: 1, readDelay: 100 * time.Millisecond, listDelay: 50 * time.Millisecond, pageSize: 300},
		{prefix: "faulty/", keyCount: 2000, minSize: 16, maxSize: 500, readerCount: 2, writerCount: 2, readDelay: 5 * time.Millisecond, listDelay: time.Second, pageSize: 1000, hasStoreFaults: true},
	})
}

// addStoreFaults has no apply-late fault: the documents allow a late write once its key is absent again, and the checker does not.
func (c *cluster) addStoreFaults() (err error) {
	for _, fields := range []string{
		`"kind": "error-in-body", "operations": ["PutObject", "DeleteObject"]`,
		`"kind": "error", "operations": ["HeadObject", "PutObject", "DeleteObject"]`,
		`"kind": "error", "status": 503, "code": "SlowDown", "operations": ["HeadObject", "PutObject", "DeleteObject"]`,
		`"kind": "drop-request", "operations": ["HeadObject", "PutObject", "DeleteObject"]`,
		`"kind": "lose-response", "operations": ["HeadObject", "PutObject", "DeleteObject"]`,
		`"kind": "hold-response", "delay_ns": 400000000, "operations": ["HeadObject"]`,
	} {
		err = errors.Join(err, c.sendFaultRequest(http.MethodPost, fmt.Sprintf(`{%s, "prefix": "%s/faulty/", "probability": 0.02}`, fields, bucket)))
	}
	return err
}

// drainWorker runs `ringcache drain`, and then terminates the worker so that it is restarted.
func (c *cluster) drainWorker(ctx context.Context, processID string) error {
	index := slices.Index(c.getList("RINGCACHE_WORKER_PIDS"), processID)
	c.markFaulted(index)
	workerID := fmt.Sprintf("worker-%d", index)
	command := exec.CommandContext(ctx, c.binary, "drain", workerID)
	command.Env = c.getClientEnvironment("")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ringcache drain %s: %w: %s", workerID, err, output)
	}
	c.sendSignal(processID, syscall.SIGTERM)
	return nil
}

func (w *workload) chooseEndpoint() (string, endpoint) {
	name := slices.Collect(maps.Keys(w.endpoints))[rand.N(len(w.endpoints))]
	return name, w.endpoints[name]
}

// writeBurst changes random keys of the quiet groups, each after a delay of up to maxDelay: through the cache, or in
// the store with a sync of the path or of a prefix. It then starts a reader of each key in readers. A third of the
// readers start at once, and the others leave the first request to the path's new owner.
func (w *workload) writeBurst(ctx context.Context, maxDelay time.Duration, readers *sync.WaitGroup) {
	var writers sync.WaitGroup
	for _, g := range w.groups {
		for index := 0; g.isQuiet && index < burstKeyCount; index++ {
			k, operation := g.keys[rand.N(len(g.keys))], []string{"put", "delete"}[rand.N(2)]
			writers.Go(func() {
				sleepFor(ctx, rand.N(maxDelay))
				requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
				defer cancel()
				switch name, e := w.chooseEndpoint(); {
				case index%100 == 0:
					w.writeKey(requestContext, g, k, "store", w.store, operation)
					w.syncPrefix(requestContext, g, k.name[:len(g.prefix)+3])
				case index%3 == 0:
					w.writeKey(requestContext, g, k, "store", w.store, operation)
					w.syncPath(requestContext, k)
				default:
					w.writeKey(requestContext, g, k, name, e, operation)
				}
				readers.Go(func() { w.readRepeatedly(ctx, g, k, []time.Duration{0, time.Second, 5 * time.Second}[rand.N(3)]) })
			})
		}
	}
	writers.Wait()
}

// readRepeatedly reads k from firstDelay on until 6 s have passed, which spans a takeover and the rejoin.
func (w *workload) readRepeatedly(ctx context.Context, g *group, k *key, firstDelay time.Duration) {
	deadline := getTime() + 6*time.Second
	for sleepFor(ctx, firstDelay); ctx.Err() == nil && getTime() < deadline; sleepFor(ctx, rand.N(400*time.Millisecond)) {
		requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
		name, e := w.chooseEndpoint()
		_ = w.readKey(requestContext, g, k, &name, e) // readKey records the error
		cancel()
	}
}

// newTakeoverFaults has faults of one worker at a time, each between two bursts of writes.
func newTakeoverFaults(ctx context.Context, c *cluster, w *workload) []fault {
	reads := []string{"native read", "native list"}
	all := append([]string{"native write"}, reads...)
	newFault := func(name string, unaffected []string, inject func() error) fault {
		return fault{name: name, unaffected: unaffected, recoveryTime: 6 * time.Second, inject: func() error {
			var clients sync.WaitGroup
			defer clients.Wait()
			w.writeBurst(ctx, 300*time.Millisecond, &clients)
			clients.Go(func() { w.writeBurst(ctx, 3*time.Second, &clients) })
			return inject()
		}}
	}
	sendSignal := func(signal syscall.Signal) func() error {
		return func() error { c.sendSignal(c.workers[0], signal); return nil }
	}
	pauseWorker := func(count int, duration time.Duration) func() error {
		return func() error {
			for range count {
				c.pauseProcess(ctx, c.workers[0], duration)
				sleepFor(ctx, 3*time.Millisecond)
			}
			return nil
		}
	}
	kill := newFault("kill a worker", reads, sendSignal(syscall.SIGKILL))
	return []fault{
		{"store faults under faulty/ from now on", c.addStoreFaults, 20 * time.Second, all},
		kill,
		newFault("terminate a worker", all, sendSignal(syscall.SIGTERM)),
		newFault("pause a worker past its peer lease", reads, pauseWorker(1, 2500*time.Millisecond)),
		newFault("drain a worker", all, func() error { return c.drainWorker(ctx, c.workers[0]) }),
		newFault("pause a worker for about its peer lease", reads, pauseWorker(1, 500*time.Millisecond+rand.N(700*time.Millisecond))),
		kill,
		newFault("starve a worker of CPU", nil, pauseWorker(160, 120*time.Millisecond)),
		newFault("kill a worker, and another once the first has rejoined", nil, func() error {
			c.killWorkers(1)
			sleepFor(ctx, 4*time.Second)
			c.sendSignal(c.workers[1], syscall.SIGKILL)
			return nil
		}),
		{"none", func() error { return nil }, 20 * time.Second, nil},
	}
}
