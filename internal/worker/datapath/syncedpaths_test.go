package datapath

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// expiringMetadata syncs a path of a testCluster.
type expiringMetadata struct {
	native.MetadataService
	cluster *testCluster
}

func (m expiringMetadata) Sync(_ context.Context, path object.Path, _ bool) error {
	m.cluster.expireEntry(path)
	return nil
}

func TestReadAfterASyncTakesOneRequestForANewVersion(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, 100)
	metadata := c.getBlockOwner(path, 0).WrapMetadata(expiringMetadata{cluster: c})
	c.expectRead(path, object.Range{}, 1)
	c.expectRequests("the first read", 1, 0)

	c.put("object", 2, 100)
	_ = metadata.Sync(t.Context(), path, false)
	c.expectRead(path, object.Range{}, 2)
	c.expectRequests("a read of a changed path", 1, 0)

	c.expireEntry(path)
	c.expectRead(path, object.Range{}, 2)
	c.expectRequests("a later revalidation", 0, 1)

	bytesServed := c.Control.GetStats().BytesServed
	_ = metadata.Sync(t.Context(), path, false)
	c.expectRead(path, object.Range{}, 2)
	c.expectRequests("a read of an unchanged path", 1, 1)
	if c.Control.GetStats().BytesServed != bytesServed {
		t.Error("the bytes of an unchanged path were fetched again")
	}
}
