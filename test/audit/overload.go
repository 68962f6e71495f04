package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"syscall"
	"time"
)

const (
	// The request rates are per prefix of the store. normalRequestRate is the emulator's default.
	normalRequestRate, throttledRequestRate = 3500, 100
	// refusalMessage is in the error of a call that admission has refused, and refusedWriteCounter counts such writes.
	refusalMessage, refusedWriteCounter = "more requests than it can serve", "write refused by admission"
)

// newOverloadGroups has open-loop writers that exceed throttledRequestRate, abandoned writes, and readers and listers,
// half of the readers with a short timeout. The writers of programs/ also overload the mount and the CLI.
func newOverloadGroups() []*group {
	return addKeys([]*group{
		{prefix: "excess0/", keyCount: 20_000, minSize: 16, maxSize: 2000, readDelay: 2 * time.Millisecond, avoidsPrograms: true, runJob: (*job).writeAndRead},
		{prefix: "excess1/", keyCount: 4000, minSize: 16, maxSize: 2000, readDelay: 2 * time.Millisecond, avoidsPrograms: true, runJob: (*job).writeAndRead},
		{prefix: "programs/", keyCount: 4000, minSize: 16, maxSize: 2000, readDelay: 2 * time.Millisecond, runJob: (*job).writeAndRead},
		{prefix: "abandoned/", keyCount: 20_000, minSize: 16, maxSize: 2000, readDelay: 10 * time.Millisecond, abandonsWrites: true, avoidsPrograms: true, runJob: (*job).abandonWrites},
		{prefix: "served/", keyCount: 3000, minSize: 16, maxSize: 2000, readerCount: 6, writerCount: 2, readDelay: 5 * time.Millisecond, listDelay: time.Second, pageSize: 1000},
		{prefix: "tree/", keyCount: 120, minSize: 16, maxSize: 2000, readerCount: 2, writerCount: 1, readDelay: 10 * time.Millisecond, listDelay: 100 * time.Millisecond, pageSize: 40},
	})
}

// writeAndRead reads each key after its write, so that it sees a refused write that was applied.
func (j *job) writeAndRead(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		k := j.getKey(index)
		if name, e := j.chooseEndpoint(); index%10 == 0 {
			j.changeKey(loadContext, ctx, k)
		} else {
			j.writeKey(ctx, j.group, k, name, e, []string{"put", "put", "delete"}[rand.N(3)])
		}
		j.observeKey(ctx, k)
	})
}

func (c *cluster) setRequestRate(rate int) error {
	return c.sendControlRequest(http.MethodPut, "settings", fmt.Sprintf(`{"request_rate": %d}`, rate))
}

// newOverloadFaults throttles the store, and fails a worker once the others have calls that wait for admission.
func newOverloadFaults(ctx context.Context, c *cluster, _ *workload) []fault {
	newFault := func(name string, inject func()) fault {
		return fault{name: "throttle the store, " + name, recoveryTime: 8 * time.Second, inject: func() error {
			err := c.setRequestRate(throttledRequestRate)
			sleepFor(ctx, 10*time.Second)
			c.collectEventCounts()
			inject()
			sleepFor(ctx, 12*time.Second)
			return errors.Join(err, c.setRequestRate(normalRequestRate))
		}}
	}
	return []fault{
		{"none", func() error { return nil }, 10 * time.Second, []string{"native read", "native list", "native write"}},
		newFault("and fail no worker", func() {}),
		newFault("then kill a worker", func() { c.killWorkers(1) }),
		newFault("then pause a worker", func() { c.pauseProcess(ctx, c.workers[0], 2500*time.Millisecond) }),
		newFault("then terminate a worker", func() { c.sendSignal(c.workers[0], syscall.SIGTERM) }),
		newFault("then kill two workers", func() { c.killWorkers(2) }),
		{"none", func() error { return nil }, 20 * time.Second, nil},
	}
}
