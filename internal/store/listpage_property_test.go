package store

import (
	"encoding/xml"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawKey(random *rand.Rand) (key string) {
	for range 1 + random.IntN(6) {
		key += chooseOne(random, "a", "shard-0001", "0", "%41", "%", "+", " ", "&", "<", `"`, "'", "é", "\t", "\r", "&amp;", "</Key>")
	}
	return key
}

// drawObjectTail returns the elements that follow a key. Most objects have the usual forms.
func drawObjectTail(random *rand.Rand, quote string) string {
	modifiedAt := time.Unix(1704067200+random.Int64N(200_000), random.Int64N(1e9)).UTC()
	etag, size, layout := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()), random.Int64N(1<<20), listTimeLayout
	extra := ""
	switch random.IntN(30) {
	case 0:
		etag += chooseOne(random, "-1", "-10000", "-0", "-01", "-", "-65535", "-99999999", "0", "-1x")
	case 1:
		etag = chooseOne(random, strings.ToUpper(etag), etag[:31], "opaque", etag[:31]+"g")
	case 2:
		size = chooseOne[int64](random, 0, 1<<63-1, 1<<62)
	case 3:
		modifiedAt, layout = modifiedAt.In(time.FixedZone("", 3600*random.IntN(2))), chooseOne(random, time.RFC3339, time.RFC3339Nano)
	case 4:
		extra = chooseOne(random, checksumElements, "\n ", "<Owner><ID>1</ID><Size>3</Size></Owner>", "<Owner/>")
	}
	elements := []string{
		"<LastModified>" + modifiedAt.Format(layout) + "</LastModified>", "<ETag>" + quote + etag + quote + "</ETag>",
		extra, fmt.Sprint("<Size>", size, "</Size>"),
	}
	if random.IntN(30) == 0 {
		slices.Reverse(elements)
	}
	return strings.Join(elements, "")
}

func formatListing(tailsByKey map[string]string, isURLEncoded bool) []byte {
	var elements strings.Builder
	for _, key := range slices.Sorted(maps.Keys(tailsByKey)) {
		elements.WriteString("<Contents><Key>")
		if isURLEncoded {
			elements.WriteString(url.QueryEscape(key))
		} else {
			_ = xml.EscapeText(&elements, []byte(key)) // A Builder returns no error.
		}
		elements.WriteString("</Key>" + tailsByKey[key] + "</Contents>")
	}
	document := formatPage(elements.String())
	if !isURLEncoded {
		document = strings.Replace(document, "<EncodingType>url</EncodingType>", "", 1)
	}
	return []byte(document)
}

// Each listing is parsed with the runs of the previous one, and its buffer is then reused.
func TestSuccessiveListingsAgreeWithTheStandardLibrary(t *testing.T) {
	for seed := range uint64(20) {
		random, tailsByKey, known := rand.New(rand.NewPCG(seed, 0)), map[string]string{}, new(object.ListPage)
		quote, isURLEncoded := chooseOne(random, "&quot;", "&#34;", `"`, ""), random.IntN(2) == 0
		for step := range 6 {
			for range chooseOne(random, 1, 2, 60) {
				tailsByKey[drawKey(random)] = drawObjectTail(random, quote)
			}
			isURLEncoded = isURLEncoded != (random.IntN(6) == 0)
			document := formatListing(tailsByKey, isURLEncoded)
			request := object.ListRequest{Prefix: "b/", MaxKeys: object.StorePageSize, Known: known}
			if length := random.IntN(len(document)); !isRejected(document[:length], request) {
				t.Fatalf("seed %d, step %d: the first %d of %d bytes were accepted", seed, step, length, len(document))
			}
			expected, expectedErr := parseWithStandardLibrary(document)
			page, err := parseListPage(document, request)
			clear(document)
			if err != nil || expectedErr != nil || page.Count != len(tailsByKey) || !slices.Equal(getEntries(page), expected) {
				t.Fatalf("seed %d, step %d: entries are %v with error %v, expected %v with %v", seed, step, getEntries(page), err, expected, expectedErr)
			}
			known = &page
		}
	}
}

func isRejected(document []byte, request object.ListRequest) bool {
	_, err := parseListPage(document, request)
	return err != nil
}
