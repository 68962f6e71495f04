package rebalance

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// provisionalOwner accepts every handover, and has served provisional attributes.
type provisionalOwner struct {
	Owner
	served object.Attributes
}

func (provisionalOwner) CanImportAttributes(object.Path, coherence.Handover, clock.Time, clock.Time) bool {
	return true
}

func (provisionalOwner) GetSyncEndTime(object.Path) clock.Time { return 0 }

func (provisionalOwner) HasFinalAttributes(object.Path, object.Fingerprint) bool { return false }

func (o provisionalOwner) HasOtherAttributes(_ object.Path, info object.Info) bool {
	return info.Attributes != o.served
}

func TestLatePullDoesNotReplaceProvisionalAttributes(t *testing.T) {
	const served object.Attributes = "x-amz-meta-version: new\r\n"
	service := startServices(t, nativetest.Start(t, 1))[0]
	service.Connect(provisionalOwner{served: served}, provisionalOwner{served: served})
	version := object.Fingerprint{ETag: object.ParseETag("a"), Size: 1}
	for path, pulled := range map[object.Path]object.Attributes{"test/equal": served, "test/older": "x-amz-meta-version: old\r\n"} {
		block := blockcache.Block{Key: blockcache.Key{Path: path}, Info: object.Info{Fingerprint: version, Attributes: pulled}, Data: []byte("x")}
		service.importBlock(&movedBlock{Block: block, Handover: &coherence.Handover{}}, clock.Now(), true)
		_, hasBytes := service.Cache.Peek(block.Key)
		if _, requestedAt := service.Cache.PeekAttributes(block.Key, version); !hasBytes || (requestedAt != 0) != (pulled == served) {
			t.Errorf("%s: hasBytes is %t and requestedAt %d, expected the bytes, and the attributes only if they equal %q", path, hasBytes, requestedAt, served)
		}
	}
}
