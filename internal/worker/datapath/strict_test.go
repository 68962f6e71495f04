package datapath

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A store can change final attributes without a write, as a lifecycle rule or a restore does.
func TestStrictReadBypassesFinalAttributesAndKeepsTheBlock(t *testing.T) {
	c := startCluster(t, 1)
	c.replaceAttributes(newAttributes(1))
	path, _ := c.put("object", 1, 100)
	c.expectAttributes("the first read", path, newAttributes(1))
	c.expectRequests("the first read", 1, 0)
	service := c.getBlockOwner(path, 0)
	request := native.StatRequest{Path: path, NeedsAttributes: true, Caller: object.Caller{IsStrict: true}}
	_, isStatHit := service.TryStat(request, clock.Now())
	if _, isReadHit := service.TryRead(native.ReadRequest{StatRequest: request}, clock.Now()); isStatHit || isReadHit {
		t.Errorf("a strict stat is a hit: %t, and a strict read: %t; expected neither", isStatHit, isReadHit)
	}

	c.replaceAttributes(newAttributes(2))
	result, err := service.Read(t.Context(), native.ReadRequest{StatRequest: request})
	if err != nil || result.Attributes != newAttributes(2) || len(result.Data.Bytes) != 100 {
		t.Fatalf("a strict read has %q and %d bytes (%v), expected the new attributes and 100", result.Attributes, len(result.Data.Bytes), err)
	}
	result.Data.Release()
	c.expectRequests("the strict read", 0, 1)
	c.expectAttributes("after the strict read", path, newAttributes(2))
}
