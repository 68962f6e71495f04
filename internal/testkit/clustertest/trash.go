package clustertest

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// ListTrash returns the copies of the key prefix and of the directory of that name, by path and from the oldest to the newest.
func ListTrash(t testing.TB, cluster *localcluster.Cluster, prefix object.Path) []client.TrashEntry {
	t.Helper()
	entries, err := Dial(t, cluster).ListTrash(t.Context(), prefix)
	if err != nil {
		t.Fatalf("list the trash under %s: %v", prefix, err)
	}
	return entries
}

// RequireRetained restores the copies of path to new keys under "restored/", newest first, and returns the first that has
// the bytes expected. It fails the test if there is none.
func RequireRetained(t testing.TB, cluster *localcluster.Cluster, path object.Path, expected []byte) client.TrashEntry {
	t.Helper()
	c, entries := Dial(t, cluster), ListTrash(t, cluster, path)
	for _, entry := range slices.Backward(entries) {
		if entry.Path != path || entry.Size != int64(len(expected)) {
			continue
		}
		destination := object.NewPath(path.Bucket(), "restored/"+rand.Text())
		if _, err := c.RestoreFromTrash(t.Context(), path, client.RestoreOptions{ID: entry.ID, Destination: destination}); err != nil {
			t.Fatalf("restore copy %s of %s: %v", entry.ID, path, err)
		}
		restored, err := c.ReadFile(t.Context(), destination)
		if err != nil {
			t.Fatalf("read the restored copy %s of %s: %v", entry.ID, path, err)
		}
		if bytes.Equal(restored, expected) {
			return entry
		}
	}
	t.Fatalf("the trash has no copy of %s with the %d bytes %.40q; its entries are %+v", path, len(expected), expected, entries)
	return client.TrashEntry{}
}
