package faultsuite

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestKnownIssueWriteAtCutOffWorkerWaitsForThePartition(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	h := startHarness(t, harnessOptions{workerCount: 3, stalenessBound: 30 * time.Second})
	cutOff := h.Workers[1]
	backend := storetest.Dial(t, cutOff.S3Endpoint, h.AccessKeyID, h.Secret)
	defer h.network.Partition(func(from, to int) bool {
		return from >= 0 && to >= 0 && (from == cutOff.Index || to == cutOff.Index)
	})()
	ctx, cancel := context.WithTimeout(t.Context(), 2*silenceDelayLimit)
	defer cancel()
	session := storetest.Session{T: t, Backend: backend, Bucket: h.Bucket}.WithContext(ctx)
	var writes errgroup.Group
	for index := range 9 {
		writes.Go(func() error {
			_, err := session.TryPut(fmt.Sprint("d/", index), "content", object.WriteConditions{})
			return err
		})
	}
	t.Logf("the first error is %v", writes.Wait())
	knownissue.Check(t, ctx.Err() == nil, "a write at a worker that is cut off from its peers succeeds or fails within 6 s")
}
