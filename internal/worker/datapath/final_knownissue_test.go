package datapath

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The store applies a write of equal bytes with an equal Last-Modified after the attributes have become final.
func TestKnownIssueLateRewriteKeepsOldAttributes(t *testing.T) {
	c := startCluster(t, 1)
	c.replaceAttributes(newAttributes(1))
	path, version := c.put("object", 1, 100)
	c.expectAttributes("the first read", path, newAttributes(1))
	c.replaceAttributes(newAttributes(2))
	c.setVersion(path, version) // The staleness bound, and then a listing.
	stat, err := c.getBlockOwner(path, 0).Stat(t.Context(), native.StatRequest{Path: path, NeedsAttributes: true})
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Check(t, stat.Attributes == newAttributes(2), "a direct change of attributes shows within the staleness bound")
}
