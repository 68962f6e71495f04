package writecache

import (
	"net"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// workersWithRemote reaches remote at every address.
type workersWithRemote struct {
	Workers
	remote *native.Remote
}

func (w workersWithRemote) GetRemote(string) *native.Remote { return w.remote }

// The handshake with a paused worker fails before readTimeout.
func TestSilentWorkerEndsTheAssemblyOfItsParts(t *testing.T) {
	const blockCount = 512
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts connections, and nothing reads them.
	defer listener.Close()
	remote := native.NewRemote(listener.Addr().String(), rpc.DialConfig{})
	defer remote.Close()
	f := newFixture(t)
	f.config.Workers = workersWithRemote{f.config.Workers, remote}
	version := object.Fingerprint{ETag: newETag(1), Size: blockCount * native.BlockSize}
	must.Get(f.serveLayout(t.Context(), layout{
		Write: writeRecord{Path: upload.Path, Version: version}, Extents: []extent{{Address: "paused", Length: version.Size}},
	}))
	f.WaitForBlock(t.Context(), blockcache.Key{Path: upload.Path}, version)
	if f.IsPending(blockcache.Key{Path: upload.Path, Index: blockCount - 1}, version) {
		t.Error("the last block is pending after the first has failed, so its reader would wait for the same worker")
	}
}
