package datapath

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestQueuedFetchIsDroppedWithItsLastWaiter(t *testing.T) {
	c := startCluster(t, 1)
	var err error
	c.Client, err = store.New(t.Context(), store.Config{
		Endpoint: c.server.Endpoint, AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.LimitBodyMemory(100, 100)
	path, version := c.put("object", 1, 100)
	unread, err := c.Get(t.Context(), path, object.GetOptions{}) // Its body has all of the memory.
	if err != nil {
		t.Fatal(err)
	}
	c.expectRequests("the first GET", 1, 0)
	startRead := func(ctx context.Context) func() (native.Buffer, error) {
		wait := storetest.Start(func() (native.Buffer, error) {
			return c.getBlockOwner(path, 0).ReadBlock(ctx, native.BlockRequest{Path: path, Version: version, Length: 100})
		})
		storetest.WaitUntil(t, "the fetch is queued", func() bool { return c.Stats().Queued == 1 })
		return wait
	}
	abandonRead := func() {
		ctx, cancel := context.WithCancel(t.Context())
		wait := startRead(ctx)
		cancel()
		if _, err := wait(); !errors.Is(err, context.Canceled) {
			t.Errorf("the abandoned read returned %v, expected context.Canceled", err)
		}
	}
	abandonRead()
	if count := c.Stats().Queued; count != 0 {
		t.Errorf("%d requests are queued without a waiter, expected none", count)
	}
	waitForRead := startRead(t.Context())
	abandonRead()
	c.expectRequests("reads without memory", 0, 0)
	_ = unread.Body.Close()
	if data, err := waitForRead(); err != nil || len(data.Bytes) != 100 {
		t.Errorf("the remaining read returned %d bytes and %v, expected 100", len(data.Bytes), err)
	}
	c.expectRequests("the remaining read", 1, 0)
}
