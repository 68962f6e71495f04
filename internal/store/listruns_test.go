package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// formatObjects returns the Contents elements of count keys under "d/".
func formatObjects(count int) (objects []string) {
	for index := range count {
		objects = append(objects, formatContents(fmt.Sprintf("d/images/train/shard-0001/sample+%016d.jpg", 10*index)))
	}
	return objects
}

func parseObjects(objects []string, known *object.ListPage) (object.ListPage, error) {
	request := object.ListRequest{Prefix: "b/d/", MaxKeys: object.StorePageSize, Known: known}
	return parseListPage([]byte(formatPage(strings.Join(objects, ""))), request)
}

func mustParseObjects(t testing.TB, objects []string, known *object.ListPage) object.ListPage {
	t.Helper()
	page, err := parseObjects(objects, known)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestKnownRunsNeverChangeTheEntries(t *testing.T) {
	random, objects, known := rand.New(rand.NewPCG(1, 2)), formatObjects(600), new(object.ListPage)
	for step := range 300 {
		index := random.IntN(len(objects))
		switch random.IntN(4) {
		case 0:
			objects = slices.Delete(objects, index, index+1)
		case 1:
			objects = slices.Insert(objects, index+1, strings.Replace(objects[index], "</Key>", "~</Key>", 1))
			objects = slices.CompactFunc(objects, func(a, b string) bool { return hashFirstKey(a) == hashFirstKey(b) })
		case 2: // The length of the text stays the same.
			objects[index] = strings.Replace(objects[index], "<Size>7", fmt.Sprint("<Size>", random.IntN(10)), 1)
		}
		listed := objects[random.IntN(40) : len(objects)-random.IntN(40)]
		page, expected := mustParseObjects(t, listed, known), mustParseObjects(t, listed, nil)
		if !bytes.Equal(page.Entries, expected.Entries) || page.Count != expected.Count {
			t.Fatalf("step %d: the page has %d entries that differ from the %d of a full parse", step, page.Count, expected.Count)
		}
		if len(page.Runs) > page.Count/minRunLength/2 {
			t.Fatalf("step %d: %d entries have %d runs, expected short runs not to accumulate", step, page.Count, len(page.Runs))
		}
		known = &page
	}
}

func TestUnchangedTextIsNotParsedOrCopied(t *testing.T) {
	objects := formatObjects(500)
	known := mustParseObjects(t, objects, new(object.ListPage))
	page := mustParseObjects(t, objects[100:450], &known)
	if lastByte := &page.Entries[len(page.Entries)-1]; lastByte != &known.Entries[len(known.Entries)/500*450-1] {
		t.Error("the page has a copy of the known entries, expected an alias")
	}
	// Only a parser that skips the text returns an entry that the text does not have.
	known.Entries = bytes.Replace(known.Entries, []byte("2000.jpg"), []byte("2000.png"), 1)
	if page = mustParseObjects(t, objects[100:450], &known); !bytes.Contains(page.Entries, []byte("2000.png")) {
		t.Error("the text of a known run was parsed")
	}
}

func TestKnownRunsAreCheckedLikeOtherEntries(t *testing.T) {
	objects := formatObjects(3 * maxRunLength)
	known := mustParseObjects(t, objects, new(object.ListPage))
	for name, listed := range map[string][]string{
		"a later key precedes a run":   slices.Concat(objects[70:71], objects[:maxRunLength]),
		"an earlier key follows a run": slices.Concat(objects[:maxRunLength], objects[5:6]),
	} {
		if _, err := parseObjects(listed, &known); !errors.Is(err, errListOrder) {
			t.Errorf("%s: the error is %v, expected %v", name, err, errListOrder)
		}
	}
	document := formatPage(strings.Join(objects, ""))
	request := object.ListRequest{Prefix: "b/d/", Delimiter: "|", MaxKeys: object.StorePageSize}
	for name, document := range map[string]string{
		"keys without URL encoding":    strings.Replace(document, "<EncodingType>url</EncodingType>", "", 1),
		"a common prefix inside a run": formatPage(strings.Join(objects, "") + formatPrefix("d/images/train/shard-0001/sample+0000000000000020|")),
	} {
		request.Known = nil
		expected, expectedErr := parseListPage([]byte(document), request)
		request.Known = &known
		if page, err := parseListPage([]byte(document), request); errors.Join(err, expectedErr) != nil || !bytes.Equal(page.Entries, expected.Entries) {
			t.Errorf("%s: the entries differ from those of a full parse, with the errors %v and %v", name, err, expectedErr)
		}
	}
	request.StartAfter = known.Entries.GetFirstKey()
	if _, err := parseListPage([]byte(document), request); !errors.Is(err, errListOrder) {
		t.Errorf("a run that starts at start-after gives the error %v, expected %v", err, errListOrder)
	}
}

func BenchmarkParseRefreshedPage(b *testing.B) {
	objects := formatObjects(object.StorePageSize)
	document, known := []byte(formatPage(strings.Join(objects, ""))), mustParseObjects(b, objects, new(object.ListPage))
	for name, known := range map[string]*object.ListPage{"without-runs": nil, "first": {}, "unchanged": &known} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(document)))
			for b.Loop() {
				if _, err := parseListPage(document, object.ListRequest{Prefix: "b/d/", MaxKeys: object.StorePageSize, Known: known}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
