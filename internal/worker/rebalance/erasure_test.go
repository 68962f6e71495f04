package rebalance

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestNoErasedBlockIsImported(t *testing.T) {
	services := startServices(t, nativetest.Start(t, 2))
	source, recipient, key := services[0], services[1], blockcache.Key{Path: "test/erased"}
	version := object.Fingerprint{ETag: object.ParseETag("a"), Size: 1}
	source.Cache.Put(&blockcache.Block{Key: key, Info: object.Info{Fingerprint: version}, Data: []byte("x")}, blockcache.AdmitAlways, nil)
	expectImport := func(situation string, expected bool) {
		t.Helper()
		must.Get(recipient.pullBatch(t.Context(), &offer{TransferSource: source.Self, Keys: []blockcache.Key{key}}, time.Minute))
		if _, isCached := recipient.Cache.Peek(key); isCached != expected {
			t.Fatalf("%s, the recipient has the block: %t, expected %t", situation, isCached, expected)
		}
	}
	refusal := must.Get(recipient.Cache.Refuse(t.Context(), func(blockcache.Key) bool { return true }, time.Hour))
	expectImport("during an erasure", false)
	recipient.Cache.SetErasureCount(t.Context(), 1, "id")
	refusal.End()
	expectImport("after an erasure that the source has missed", false)
	source.Cache.SetErasureCount(t.Context(), 1, "id")
	expectImport("once both have applied it", true)
}
