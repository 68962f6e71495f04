package readguard

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// listRepeatedly lists the bucket more often than the table has room for, while another file keeps changing.
func (s *script) listRepeatedly() {
	for index := range 200 {
		var page object.ListPage
		if s.cached.Exists() {
			page.Entries = page.Entries.Append(testPath.Key(), s.cached.Fingerprint)
		}
		page.Entries = page.Entries.Append("other", object.Fingerprint{ETag: object.ETag{Digest: md5.Sum(fmt.Append(nil, index)), Form: 1}})
		s.guard.NoteListing(&s.request, &object.ListRequest{Prefix: "bucket/"}, &page)
	}
}

func TestDeletesAfterRepeatedListings(t *testing.T) {
	const omitted = "remove, direct 10, list-repeatedly, discover, list-repeatedly, "
	runScripts(t, false, map[string]string{
		"of a recent file that all have shown":         "direct 10, discover, list-repeatedly, delete",
		"of a file that was written between them":      "list-repeatedly, sleep 5, direct 12, discover, list-repeatedly, delete",
		"of a file that was written through the cache": "list-repeatedly, through 12, list-repeatedly, delete",
		"of an omitted file":                           omitted + "delete!, sleep 800, list-repeatedly, delete!, sleep 101, delete",
		"of an overwritten file":                       "direct 12, list, discover, list-repeatedly, delete!",
		"of an undeleted write through the cache":      "list-repeatedly, remove, undelete, list-repeatedly, discover, list-repeatedly, delete!",
		"of a file that only replaced pages show":      "list-repeatedly, remove, undelete, list-repeatedly, delete!",
		"after a read":                                 omitted + "get, delete",
		"after their eviction":                         omitted + "sleep 60, list-repeatedly, list-directories, list, delete!",
	})
}

// listRandomly returns the pages of a listing of versionByKey, with a random query, start and page size. It can stop early.
func listRandomly(random *rand.Rand, keys []string, versionByKey map[string]object.Fingerprint) (requests []object.ListRequest, pages []object.ListPage) {
	request := object.ListRequest{Prefix: []object.Path{"bucket/", "bucket/1"}[random.IntN(2)], Delimiter: []string{"", "/"}[random.IntN(2)]}
	if random.IntN(4) == 0 {
		request.StartAfter = keys[random.IntN(len(keys))]
	}
	page, pageSize, lastName := object.ListPage{}, 1+random.IntN(12), request.StartAfter
	for _, key := range keys {
		version, exists := versionByKey[key]
		if !exists || request.Prefix != "bucket/" && key[0] != '1' {
			continue
		}
		name, isPrefix := request.GetQuery().GetName(key)
		if name <= lastName {
			continue
		}
		if page.Count == pageSize {
			page.NextToken = object.Cursor{After: lastName}.EncodeToken()
			if requests, pages = append(requests, request), append(pages, page); random.IntN(8) == 0 {
				return requests, pages
			}
			request.Token, page = page.NextToken, object.ListPage{}
		}
		if isPrefix {
			version = object.Fingerprint{}
		}
		page.Entries, page.Count, lastName = page.Entries.Append(name, version), page.Count+1, name
	}
	return append(requests, request), append(pages, page)
}

// findLatestOmission returns when the latest page of g that omitted version was requested, and whether one can have shown it.
func findLatestOmission(g *Guard, request *Request, version *object.Fingerprint) (omittedAt timestamp, canBeShown bool) {
	pages, _ := g.pages.findPages(request)
	versionHash := object.HashVersion(request.Path, version.ETag)
	for _, page := range pages {
		canBeShown = canBeShown || page.shows(request.Path, versionHash) || page.hasReplacedPageOf(request.Path)
		if o := page.findOmission(request.Path, versionHash); mayFollowWrite(o.shownAt, version) && !isExpired(o.shownAt, toTimestamp(request.Now)) {
			omittedAt = max(omittedAt, o.requestedAt)
		}
	}
	return omittedAt, canBeShown
}

func TestReplacingPagesOmitWhatAllPagesOmit(t *testing.T) {
	var keys []string
	for index := range 30 {
		keys = append(keys, fmt.Sprintf("%02d%s", index, []string{"", "/a"}[index%2]), fmt.Sprintf("%02d/b", index))
	}
	slices.Sort(keys)
	for seed := range uint64(2) {
		random, now := rand.New(rand.NewPCG(seed, 2)), time.Unix(1e9, 0)
		complete, replacing := New(nil, nil, 0), New(nil, nil, 0)
		complete.pages, replacing.pages = newPageTable(1<<30), newPageTable(1<<20)
		replacing.pages.add(0, &listedPage{section: object.Section{Query: object.Query{Prefix: "other/"}}, hashes: make([]uint32, 1<<15)}, nil)
		stored, cached := map[string]object.Fingerprint{}, map[string]object.Fingerprint{}
		for step := range 400 {
			now = now.Add(time.Duration(random.Int64N(int64(10 * time.Second))))
			if key := keys[random.IntN(len(keys))]; random.IntN(4) == 0 {
				delete(stored, key)
				delete(cached, key)
			} else {
				stored[key] = object.Fingerprint{ETag: object.ETag{Digest: md5.Sum(fmt.Append(nil, step)), Form: 1}, LastModified: now.Unix()}
			}
			for _, key := range keys {
				if version, exists := stored[key]; exists && random.IntN(2) == 0 {
					cached[key] = version
				}
			}
			requests, pages := listRandomly(random, keys, cached)
			for index := range pages {
				request := Request{Path: requests[index].Prefix, ReceivedAt: now.Add(-time.Duration(random.Int64N(int64(4 * time.Second)))), Now: now}
				complete.NoteListing(&request, &requests[index], &pages[index])
				replacing.NoteListing(&request, &requests[index], &pages[index])
			}
			if step%4 != 0 {
				continue
			}
			for key, version := range stored {
				request := Request{Path: object.NewPath("bucket", key), Now: now}
				expectedAt, isShown := findLatestOmission(complete, &request, &version)
				actualAt, canBeShown := findLatestOmission(replacing, &request, &version)
				if actualAt < expectedAt || actualAt != 0 && expectedAt == 0 || isShown && !canBeShown {
					t.Fatalf("seed %d, step %d: %s has omittedAt=%d and canBeShown=%t, expected %d and %t", seed, step, key, actualAt, canBeShown, expectedAt, isShown)
				}
			}
		}
		client, size := replacing.pages.clients[0], clientOverhead
		for _, pages := range client.directories {
			for _, page := range pages {
				size += page.getSize()
			}
		}
		if size != replacing.pages.size || client.evicted.lastShownAt != 0 || size-4<<15 > complete.pages.size/4 {
			t.Errorf("seed %d: the table has %d bytes, counts %d and has evicted %+v; all pages take %d", seed, size, replacing.pages.size, client.evicted, complete.pages.size)
		}
	}
}
