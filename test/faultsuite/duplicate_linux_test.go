package faultsuite

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// minRemovalStall is the ring's silence timeout of 1.2 s, less a heartbeat interval and the interval of watchStalls.
const minRemovalStall = 950 * time.Millisecond

// contender is one of two processes with the same worker ID.
type contender struct {
	*localcluster.Worker
	countStalls func() int
	// lossCount is how often it has lost the ID, and errorCount how many of its logged errors have been checked.
	lossCount, errorCount int
}

// startDuplicate runs a second worker with the fault target's ID, until one of the two has kept the ID while the other
// reported the conflict in its log and its status. Each loss of the ID needs a stall of the worker that had it.
func (h *harness) startDuplicate(faultTarget *localcluster.Worker) {
	duplicate := &localcluster.Worker{}
	arguments := slices.Concat(faultTarget.Arguments, []string{"--data-dir", h.t.TempDir(), "--advertise-host", "127.0.0.1"})
	for _, flag := range []string{"--s3-listen", "--admin-listen", "--native-listen"} {
		address, err := h.ReserveAddress()
		h.check(err)
		arguments, duplicate.NativeAddress = append(arguments, flag, address), address
		if flag == "--admin-listen" {
			duplicate.AdminEndpoint = "http://" + address
		}
	}
	duplicate.Process = clustertest.NewProcess(h.t, h.Cluster, "duplicate-"+duplicate.NativeAddress, arguments...)
	ctx, stopWatches := context.WithCancel(h.t.Context())
	defer stopWatches()
	first := &contender{Worker: faultTarget, countStalls: watchStalls(ctx, faultTarget)}
	second := &contender{Worker: duplicate, countStalls: watchStalls(ctx, duplicate)}
	member := h.waitForMember(faultTarget.Name)
	h.check(duplicate.Start())
	defer duplicate.Kill()
	for ; ; member = h.waitForMember(faultTarget.Name) {
		idOwner, refused := first, second
		if member.Address == duplicate.NativeAddress {
			idOwner, refused = second, first
		}
		if h.checkConflictReport(member, idOwner, refused) {
			return
		}
		idOwner.lossCount++
		if stallCount := idOwner.countStalls(); stallCount < idOwner.lossCount {
			h.t.Errorf("%s has lost its ID %d times, in %d stalls of at least %v", idOwner.Name, idOwner.lossCount, stallCount, minRemovalStall)
			return
		}
		h.t.Logf("%s stalled, so it has rightly lost its ID", idOwner.Name)
	}
}

// waitForMember returns the entry of id in the ring document, once it has one.
func (h *harness) waitForMember(id string) (member ring.Member) {
	h.waitUntil("a member with the ID "+id, func() bool {
		document, err := h.readDocument()
		index := slices.IndexFunc(document.Members, func(m ring.Member) bool { return m.ID == id })
		if err != nil || index < 0 {
			return false
		}
		member = document.Members[index]
		return true
	})
	return member
}

// checkConflictReport checks the error and the status of refused, unless member, which is idOwner, loses its ID meanwhile.
func (h *harness) checkConflictReport(member ring.Member, idOwner, refused *contender) (isIDKept bool) {
	isReplaced := func() bool { return h.readIncarnations()[member.ID] != member.Incarnation }
	countErrors := func() int {
		return strings.Count(refused.ReadLogTail(maxLogSize), "is in use by the running worker at "+member.Address)
	}
	h.waitUntil("the error of "+refused.Name, func() bool { return countErrors() > refused.errorCount || isReplaced() })
	status, err := clustertest.NewCommand(h.t, h.Cluster, "status", "--endpoints", refused.NativeAddress+","+idOwner.NativeAddress).Output()
	time.Sleep(time.Second)
	if refused.errorCount = countErrors(); isReplaced() {
		return false
	}
	expected := fmt.Sprintf("%s cannot join the ring: worker ID %q is in use", refused.NativeAddress, member.ID)
	if err != nil || !strings.Contains(string(status), expected) {
		h.t.Errorf("the status has the error %v, and is:\n%s\nexpected it to contain: %s", err, status, expected)
	}
	return true
}

// watchStalls polls worker until ctx ends. countStalls awaits the current poll, and returns how many have waited for
// minRemovalStall. The status and the error of a response do not count, since the loss of the worker's ID could cause them.
// A stall of the test's own process counts, because its proxies carry the worker's heartbeats.
func watchStalls(ctx context.Context, worker *localcluster.Worker) (countStalls func() int) {
	var mutex sync.Mutex
	stallCount, client := 0, http.Client{Timeout: recoveryTimeout}
	go func() {
		for polledAt := time.Now(); clock.Sleep(ctx, 20*time.Millisecond) == nil; {
			mutex.Lock()
			if response, err := client.Get(worker.AdminEndpoint + "/healthz"); err == nil {
				_ = response.Body.Close()
			}
			if time.Since(polledAt) >= minRemovalStall+20*time.Millisecond {
				stallCount++
			}
			polledAt = time.Now()
			mutex.Unlock()
		}
	}()
	return func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return stallCount
	}
}
