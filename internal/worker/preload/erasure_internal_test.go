package preload

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestErasureWhoseRefusalHasEndedIsRepeated(t *testing.T) {
	cache := must.Get(blockcache.Open(blockcache.Config{MemoryLimit: 32 << 20}))
	defer cache.Close()
	state := erasureState{pending: map[string]pendingErasure{}}
	state.addPending("lapsed", must.Get(cache.Refuse(t.Context(), matchAll, 0)))
	state.addPending("open", must.Get(cache.Refuse(t.Context(), matchAll, time.Hour)))
	missed, lapsed, refusals := state.classify([]loggedErasure{{ID: "missed"}, {ID: "lapsed"}, {ID: "open"}})
	if len(missed) != 1 || missed[0].ID != "missed" || len(lapsed) != 1 || lapsed[0].ID != "lapsed" || len(refusals) != 1 {
		t.Errorf("got the missed %v, the lapsed %v and %d open refusals, expected one of each", missed, lapsed, len(refusals))
	}
}
