package datapath

import (
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// The store refuses the GET of an archived object, and answers its HEAD.
func TestStatDoesNotShareTheGetOfAProbe(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 2*block)
	c.setVersion(path, version)
	held := c.holdResponse("GetObject")
	waitForRead := storetest.Start(func() (object.Info, error) {
		info, _, err := c.read(t.Context(), path, newRange(block, 1))
		return info, err
	})
	held.Wait(1)
	_, err := c.getBlockOwner(path, 0).Stat(t.Context(), native.StatRequest{Path: path, NeedsAttributes: true})
	if headCount := c.Control.GetStats().Requests["HeadObject"]; err != nil || headCount == 0 {
		t.Errorf("the stat returned %v after %d HEADs, expected a HEAD of its own", err, headCount)
	}
	held.Remove()
	if _, err := waitForRead(); err != nil {
		t.Error(err)
	}
}

// The store can return to a fingerprint. Its attributes are then those of a later write than the owner's version.
func TestAttributesAreNotServedForAVersionThatTheOwnerHasLeft(t *testing.T) {
	for _, operation := range []string{"HeadObject", "GetObject"} {
		c := startCluster(t, 1)
		c.dateOffset.Store(0)
		path, version := c.put("object", 1, 100)
		c.setVersion(path, version)
		service, stat := c.getBlockOwner(path, 0), native.StatRequest{Path: path, NeedsAttributes: true}
		held := c.holdResponse(operation)
		waitForInfo := storetest.Start(func() (object.Info, error) {
			if operation == "HeadObject" {
				return service.Stat(t.Context(), stat)
			}
			info, _, err := c.read(t.Context(), path, object.Range{})
			return info, err
		})
		held.Wait(1)
		_, later := c.put("object", 2, 100)
		c.setVersion(path, later)
		held.Remove()
		if info, err := waitForInfo(); err != nil || info.Fingerprint != later || info.Attributes != newAttributes(2) {
			t.Errorf("after a held %s the answer is %+v, %v, expected the owner's version %+v", operation, info, err, later)
		}
	}
}

// The owner applies an older response while the watermarks are being set.
func TestAttributesAreNotServedBeforeOlderResponsesAreExcluded(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(0)
	path, version := c.put("object", 1, 100)
	c.setVersion(path, version)
	service, stat := c.getBlockOwner(path, 0), native.StatRequest{Path: path, NeedsAttributes: true}
	if _, err := service.observeByHead(t.Context(), nil, path); err != nil { // as a renewal in the background does
		t.Fatal(err)
	}
	if info, ok := service.TryStat(stat, clock.Now()); ok {
		t.Errorf("a hit served %+v before the watermarks were set", info)
	}
	_, other := c.put("object", 2, 100)
	c.beforeWatermarks.Store(new(sync.OnceFunc(func() { c.setVersion(path, other) })))
	if info, err := service.Stat(t.Context(), stat); err != nil || info.Fingerprint != other {
		t.Errorf("the answer is %+v, %v, expected the owner's version %+v", info, err, other)
	}
	if _, ok := service.TryStat(stat, clock.Now()); !ok {
		t.Error("confirmed attributes are no hit")
	}
}

func TestHitIgnoresAttributesThatFollowItsLookup(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(0)
	path, _ := c.put("object", 1, 100)
	arrivedAt := clock.Now()
	c.expectRead(path, object.Range{}, 1)
	if _, ok := c.getBlockOwner(path, 0).TryStat(native.StatRequest{Path: path, NeedsAttributes: true}, arrivedAt); ok {
		t.Error("a hit served attributes that can have arrived after the owner had left their version")
	}
}
