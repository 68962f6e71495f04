package faultsuite

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssueRepeatedPurgeOmitsItsFirstDeletes(t *testing.T) {
	f := newRepetitionFixture(t)
	path := f.direct.Path("d/file")
	f.deleteDirectWrite(path.Key())
	var copyCount int64
	fault := emulator.Fault{Operations: []string{"DeleteObject"}, Prefix: trashPrefix}
	_, err := f.interruptCall(f.findOwner(native.GetTrashShardKey(native.GetTrashShard(path))), fault, 1, func() (err error) {
		copyCount, _, err = f.client.PurgeTrash(t.Context(), path)
		return err
	})
	f.check(err)
	knownissue.CheckRace(t, copyCount == 1, "a purge counts every copy that it has deleted")
}
