package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/client"
)

const (
	// writeAheadTime is how far ahead of a job its keys are changed, in the job's time. Range sync lists 3 s ahead.
	writeAheadTime = 5 * time.Second
	// maxJobRequestCount bounds the requests of one job that wait for a paused worker.
	maxJobRequestCount = 2000
)

// newOrderedGroups has a job that reads unlisted keys in order, one that overwrites them in order, and jobs that start
// one after another, list their keys once and then read them for longer than the staleness bound.
func newOrderedGroups() []*group {
	groups := []*group{
		{prefix: "scan/", keyCount: 110_000, minSize: 16, maxSize: 200, readDelay: 1500 * time.Microsecond, runJob: (*job).readInOrder},
		{prefix: "rewrite/", keyCount: 35_000, minSize: 16, maxSize: 200, readDelay: 5 * time.Millisecond, runJob: (*job).overwriteInOrder},
	}
	for index := range 4 {
		groups = append(groups, &group{
			prefix: fmt.Sprintf("listed%d/", index), keyCount: 4000, minSize: 16, maxSize: 200, readDelay: 4 * time.Millisecond, pageSize: 1000,
			runJob: func(j *job, ctx context.Context) {
				sleepFor(ctx, time.Duration(index)*(*stalenessBound))
				j.listThenRead(ctx)
			},
		})
	}
	return addKeys(groups)
}

// newPrefixGroups has too many top-level prefixes for a coordinator each, so that views span the bucket. An ordinary
// dataset lies between the two jobs, where those views overlap its own.
func newPrefixGroups() []*group {
	return addKeys([]*group{
		{prefix: "sample", keyCount: 30_000, minSize: 16, maxSize: 200, readDelay: time.Millisecond, runJob: (*job).readShuffled},
		{prefix: "served/", keyCount: 2000, minSize: 16, maxSize: 200, readerCount: 2, writerCount: 1, readDelay: 10 * time.Millisecond, listDelay: 2 * time.Second, pageSize: 1000},
		{prefix: "shard", keyCount: 90_000, minSize: 16, maxSize: 200, readDelay: 2 * time.Millisecond, runJob: (*job).readInOrder},
	})
}

// job is the only traffic of its group, because random reads would keep the whole group range-synced.
type job struct {
	*workload
	*group
	// rechecks are the reads that wait for the staleness bound of a direct write.
	rechecks sync.WaitGroup
}

// runSteps starts step with the indexes 0, 1, 2 and so on, one per readDelay, until ctx ends.
func (j *job) runSteps(ctx context.Context, step func(requestContext context.Context, index int)) {
	var steps sync.WaitGroup
	slots, start := make(chan struct{}, maxJobRequestCount), getTime()
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(start + time.Duration(index)*j.readDelay - getTime())
		slots <- struct{}{}
		steps.Go(func() {
			requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer func() { cancel(); <-slots }()
			step(requestContext, index)
		})
	}
	steps.Wait()
	j.rechecks.Wait()
}

func (j *job) chooseEndpoint() (string, endpoint) {
	for {
		if name, e := j.workload.chooseEndpoint(); !j.avoidsPrograms || minDelays[name] == 0 {
			return name, e
		}
	}
}

func (j *job) getKey(index int) *key { return j.keys[index%len(j.keys)] }

// chooseKeyAhead returns a key that the job reaches within writeAheadTime of the step at index. Near keys are likelier.
func (j *job) chooseKeyAhead(index int) *key {
	return j.getKey(index + rand.N(1+rand.N(int(writeAheadTime/j.readDelay))))
}

// observeKey mostly uses a native stat, which a LIST alone answers. A HEAD or a GET would repair a stale entry.
func (j *job) observeKey(ctx context.Context, k *key) {
	if name, e := j.chooseEndpoint(); rand.N(8) == 0 {
		_ = j.readKey(ctx, j.group, k, &name, e) // readKey records the error
		return
	}
	source, start := "native stat", getTime()
	versions, err := j.native.StatBatch(ctx, []client.Path{client.NewPath(bucket, k.name)})
	o := observation{interval: interval{start, getTime()}, source: &source}
	j.recordLatency(j.group, "native read", start, err)
	j.countRequest(source, err)
	if err == nil {
		a := newAnswer(versions[0])
		j.recordAnswer(k, o, &a)
	}
}

// changeKey writes or deletes k, through the cache or directly. Unless loadContext ends first, it reads a directly
// written key again when the staleness bound has just passed, or in its last quarter, which shows the check's sensitivity.
func (j *job) changeKey(loadContext, ctx context.Context, k *key) {
	operation := []string{"put", "put", "delete"}[rand.N(3)]
	if name, e := j.chooseEndpoint(); rand.N(2) == 0 {
		j.writeKey(ctx, j.group, k, name, e, operation)
		return
	}
	j.writeKey(ctx, j.group, k, "store", j.store, operation)
	if rand.N(200) == 0 {
		j.syncPrefix(ctx, j.group, k.name[:len(j.prefix)+3])
	}
	j.rechecks.Go(func() {
		sleepFor(loadContext, *stalenessBound-time.Duration(rand.N(2))*rand.N(*stalenessBound/4))
		if loadContext.Err() == nil {
			requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			j.observeKey(requestContext, k)
		}
	})
}

func (j *job) readInOrder(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		j.observeKey(ctx, j.getKey(index))
		if index%10 == 0 {
			j.changeKey(loadContext, ctx, j.chooseKeyAhead(index))
		}
	})
}

// overwriteInOrder reads too few keys for range sync to follow the reads. The direct writes ahead of it make the
// conditions stale that the workers take from range sync.
func (j *job) overwriteInOrder(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		name, e := j.chooseEndpoint()
		j.writeKey(ctx, j.group, j.getKey(index), name, e, "put")
		if index%10 == 0 {
			j.observeKey(ctx, j.getKey(index))
			j.changeKey(loadContext, ctx, j.chooseKeyAhead(index))
		}
	})
}

func (j *job) listThenRead(loadContext context.Context) {
	loadContext, cancel := context.WithTimeout(loadContext, *stalenessBound*5/2)
	defer cancel()
	if loadContext.Err() != nil {
		return
	}
	listContext, cancelList := context.WithTimeout(context.Background(), requestTimeout)
	defer cancelList()
	name, e := j.chooseEndpoint()
	j.listGroup(listContext, j.group, &name, e)
	j.readShuffled(loadContext)
}

func (j *job) readShuffled(loadContext context.Context) {
	order := rand.Perm(len(j.keys))
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		j.observeKey(ctx, j.keys[order[index%len(order)]])
		if index%20 == 0 {
			j.changeKey(loadContext, ctx, j.keys[order[(index+rand.N(100))%len(order)]])
		}
	})
}

// newOrderedFaults has many faults of one worker, so that some hit the coordinator of each prefix. A third of the LIST
// responses are held, so that writes and takeovers come between a LIST and its round.
func newOrderedFaults(ctx context.Context, c *cluster, _ *workload) []fault {
	reads := []string{"native read"}
	newFault := func(name string, recoveryTime time.Duration, inject func()) fault {
		return fault{name, func() error { inject(); return nil }, recoveryTime, reads}
	}
	newPause := func(duration time.Duration) fault {
		return newFault(fmt.Sprintf("pause a worker for %v", duration), 7*time.Second, func() { c.pauseProcess(ctx, c.workers[0], duration) })
	}
	holdLists := func() error {
		return c.sendFaultRequest(http.MethodPost, `{"kind": "hold-response", "delay_ns": 500000000, "probability": 0.33, "operations": ["ListObjectsV2"]}`)
	}
	kill := newFault("kill a worker", 10*time.Second, func() { c.killWorkers(1) })
	return []fault{
		{"held LIST responses from now on", holdLists, 40 * time.Second, reads},
		kill,
		newPause(2500 * time.Millisecond),
		kill,
		newFault("terminate a worker", 10*time.Second, func() { c.sendSignal(c.workers[0], syscall.SIGTERM) }),
		newPause(time.Second),
		kill,
		newPause(12 * time.Second),
		kill,
		newFault("kill two workers", 24*time.Second, func() { c.killWorkers(2) }),
		kill,
		newPause(2500 * time.Millisecond),
	}
}
