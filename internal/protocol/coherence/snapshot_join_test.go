package coherence

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestSnapshotDoesNotDependOnThePreviousOne(t *testing.T) {
	markers, err := object.ParseMarkers("_SUCCESS")
	if err != nil {
		t.Fatal(err)
	}
	section, random := object.Section{Query: object.Query{Prefix: "bucket/d/"}}, rand.New(rand.NewPCG(1, 2))
	modifiedAt, date := make([]int64, 200), int64(1_000_000)
	var previous *snapshot
	for step := range 500 {
		isChanged := step%3 > 0
		if isChanged {
			modifiedAt[random.IntN(len(modifiedAt))] = date * random.Int64N(2)
		}
		date += random.Int64N(int64(youngFileAge/time.Second)/4) - 50
		pages := []object.ListPage{{Date: date}}
		for index, lastModified := range modifiedAt {
			if page := &pages[len(pages)-1]; lastModified != 0 {
				key := fmt.Sprintf("d/%03d/%s", index, []string{"a", "b", "_SUCCESS"}[index%3])
				page.Entries = page.Entries.Append(key, object.Fingerprint{ETag: object.ParseETag("a"), LastModified: lastModified})
				page.Count++
			}
			if random.IntN(30) == 0 {
				pages = append(pages, object.ListPage{Date: date})
			}
		}
		expected, _ := newSnapshot(section, pages, nil, markers)
		joined, err := newSnapshot(section, pages, previous, markers)
		if err != nil || !reflect.DeepEqual(joined, expected) {
			t.Fatalf("step %d: the snapshot is %+v with the error %v, expected %+v", step, joined, err, expected)
		}
		if !isChanged && previous != nil && &joined.offsets[0] != &previous.offsets[0] {
			t.Fatalf("step %d: an unchanged listing was copied", step)
		}
		previous = joined
	}
}

func TestRunsFollowTheirEntriesIntoTheSnapshot(t *testing.T) {
	// Each page has the runs of keys 0 to 3 and 4 to 7, and then key 8.
	newPage := func(directory string) (page object.ListPage) {
		for ; page.Count < 9; page.Count++ {
			start := uint32(len(page.Entries))
			page.Entries = page.Entries.Append(fmt.Sprint(directory, page.Count), object.Fingerprint{ETag: object.ParseETag("a")})
			if page.Count%4 == 3 {
				size := uint32(len(page.Entries)) - start
				page.Runs = append(page.Runs, object.EntryRun{Start: start - 3*size, LastStart: start, End: start + size, Count: 4})
			}
		}
		return page
	}
	subranges := []*subrange{{end: "a/5"}, {start: "a/5"}}
	subranges[0].addPage(newPage("a/"))
	subranges[1].addPage(newPage("b/"))
	s, err := newSnapshot(object.Section{Query: object.Query{Prefix: "bucket/"}}, (&lister{subranges: subranges}).takePages(), nil, nil)
	if err != nil || s.countEntries() != 15 {
		t.Fatalf("the snapshot is %+v with the error %v, expected 15 entries", s, err)
	}
	for startAfter, expected := range map[string][]string{"": {"a/0-a/3", "b/0-b/3", "b/4-b/7"}, "b/0": {"b/4-b/7"}} {
		var ranges []string
		known := s.getKnownPage(startAfter, 10)
		for _, run := range known.Runs {
			ranges = append(ranges, known.Entries[run.Start:].GetFirstKey()+"-"+known.Entries[run.LastStart:run.End].GetFirstKey())
		}
		if !slices.Equal(ranges, expected) {
			t.Errorf("the runs after %q are %v, expected %v", startAfter, ranges, expected)
		}
	}
}
