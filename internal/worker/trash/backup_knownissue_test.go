package trash

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueBackupOfTrashReordersCopies(t *testing.T) {
	f := newFixture(t)
	f.putAndDelete(testPath, "older")
	f.putAndDelete(testPath, "newer")
	original := f.list(testPath)
	directory, _ := getShard(testControl, native.GetTrashShard(testPath)).getDirectory(testPath)

	// A backup tool uploads in parallel, so a larger and older copy can get the later Last-Modified.
	f.putDirectly(directory+object.Path(original[1].ID), "newer")
	waitForNextSecond()
	f.putDirectly(directory+object.Path(original[0].ID), "older")
	knownissue.Check(t, f.list(testPath)[1].ID == original[1].ID, "the newest copy stays the newest after the trash is restored from a backup")
}
