package coherence

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

func TestPagesThatAreOutOfOrderAreRejected(t *testing.T) {
	section := object.Section{Query: object.Query{Prefix: "bucket/d/"}, Start: "d/b"}
	for name, keys := range map[string][]string{
		"repeated": {"d/c", "d/c"}, "descending": {"d/e", "d/c"}, "not after the start": {"d/b"}, "outside the prefix": {"d/c", "e"},
	} {
		var pages []object.ListPage
		for _, key := range keys {
			pages = append(pages, object.ListPage{Entries: object.Entries{}.Append(key, object.Fingerprint{ETag: object.ParseETag("a")}), Count: 1})
		}
		if _, err := newSnapshot(section, pages, nil, nil); !errors.Is(err, object.ErrInternal) {
			t.Errorf("a key that is %s gives the error %v, expected %v", name, err, object.ErrInternal)
		}
	}
}

func TestOwnerIndexFollowsRingsAndRefreshes(t *testing.T) {
	newRing := func(first, end int) *ring.Ring {
		var document ring.Document
		for index := first; index < end; index++ {
			document.Members = append(document.Members, ring.Member{ID: fmt.Sprint(index), Weight: 1 + index%2})
		}
		return ring.New(document)
	}
	newListing := func(step int) *snapshot {
		var entries object.Entries
		for index := 0; index < 6000; index += step {
			entries = entries.Append(fmt.Sprintf("%04d", index), object.Fingerprint{ETag: object.ParseETag("a")})
		}
		return indexEntries("bucket/", entries)
	}
	previous, s := newListing(3), newListing(2)
	_, owners := compareSnapshots(previous, s, ownerIndex{}.moveTo(newRing(0, 300), previous))
	for _, placement := range []*ring.Ring{owners.ring, newRing(100, 300), newRing(50, 600), newRing(0, 3)} {
		owners = owners.moveTo(placement, s)
		expected := make([][]int, len(placement.Members))
		for index := 10; index < s.countEntries(); index++ {
			owner := placement.GetOwnerIndex((s.root + object.Path(s.getKey(index))).Hash())
			expected[owner] = append(expected[owner], index)
		}
		for owner := range expected {
			if found := owners.findEntries(owner, 10, s.countEntries()); !slices.Equal(found, expected[owner]) {
				t.Fatalf("member %d of %d has the entries %v, expected %v", owner, len(expected), found, expected[owner])
			}
		}
	}
}
