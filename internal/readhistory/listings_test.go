package readhistory

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// listRandomly returns the pages of a listing of versionByKey, with a random query, start and page size. It can stop early.
func listRandomly(random *rand.Rand, keys []string, versionByKey map[string]object.Fingerprint) (requests []object.ListRequest, pages []object.ListPage) {
	request := object.ListRequest{Prefix: []object.Path{"bucket/", "bucket/1"}[random.IntN(2)], Delimiter: []string{"", "/"}[random.IntN(2)]}
	if random.IntN(4) == 0 {
		request.StartAfter = keys[random.IntN(len(keys))]
	}
	page, pageSize, lastName := object.ListPage{}, 1+random.IntN(12), request.StartAfter
	for _, key := range keys {
		version, exists := versionByKey[key]
		if !exists || (request.Prefix != "bucket/" && key[0] != '1') {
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

// addPage records the response to request as an S3 endpoint does, and returns a copy that has replaced no page.
func addPage(listings *Listings, request *object.ListRequest, response *object.ListPage, requestedAt, servedAt Time) *Page {
	start, _ := request.ParseCursor()
	end, _ := (&object.ListRequest{Token: response.NextToken}).ParseCursor()
	page := Page{Section: object.Section{Query: request.GetQuery(), Start: start.After, End: end.After}, RequestedAt: requestedAt, ServedAt: servedAt}
	var entry object.Entry
	for rest, ok := response.Entries.DecodeFirst(&entry); ok; rest, ok = rest.DecodeFirst(&entry) {
		page.hashes = append(page.hashes, HashEntry(page.Section.GetPath(entry.Key), entry.ETag))
	}
	listings.Add(0, new(page), page.hashes, response.Entries)
	slices.Sort(page.hashes)
	return &page
}

func findLatestOmission(pages Pages, path object.Path, etag object.ETag) (latest Record) {
	for _, omission := range pages.FindOmissions(path, object.HashVersion(path, etag)) {
		latest.RequestedAt, latest.ServedAt = max(latest.RequestedAt, omission.RequestedAt), max(latest.ServedAt, omission.ServedAt)
	}
	return latest
}

func checkSize(t *testing.T, listings *Listings) {
	t.Helper()
	size := len(listings.clients) * clientOverhead
	for _, client := range listings.clients {
		for _, pages := range client.directories {
			size += sumSizes(pages)
		}
	}
	if size != listings.size || size > listings.sizeLimit {
		t.Fatalf("the pages take %d bytes and count as %d, with a limit of %d", size, listings.size, listings.sizeLimit)
	}
}

func TestReplacingPagesOmitWhatAllPagesOmit(t *testing.T) {
	var keys []string
	for index := range 30 {
		keys = append(keys, fmt.Sprintf("%02d%s", index, []string{"", "/a"}[index%2]), fmt.Sprintf("%02d/b", index))
	}
	slices.Sort(keys)
	for seed := range uint64(2) {
		random, now, listings := rand.New(rand.NewPCG(seed, 2)), Time(time.Hour), NewListings(1<<20, 0)
		var allPages Pages
		stored, cached := map[string]object.Fingerprint{}, map[string]object.Fingerprint{}
		for step := range 400 {
			now += Time(random.Int64N(int64(10 * time.Second)))
			if key := keys[random.IntN(len(keys))]; random.IntN(4) == 0 {
				delete(stored, key)
				delete(cached, key)
			} else {
				stored[key] = object.Fingerprint{ETag: object.ETag{Digest: md5.Sum(fmt.Append(nil, step)), Form: 1}, LastModified: 1}
			}
			for _, key := range keys {
				if version, exists := stored[key]; exists && random.IntN(2) == 0 {
					cached[key] = version
				}
			}
			requests, responses := listRandomly(random, keys, cached)
			for index := range responses {
				requestedAt := now - Time(random.Int64N(int64(4*time.Second)))
				allPages = append(allPages, addPage(listings, &requests[index], &responses[index], requestedAt, now))
			}
			if step%4 != 0 {
				continue
			}
			for key, version := range stored {
				path := object.NewPath("bucket", key)
				covering := slices.DeleteFunc(slices.Clone(allPages), func(page *Page) bool { return !page.covers(path) })
				expected, actual := findLatestOmission(covering, path, version.ETag), findLatestOmission(listings.Find(0, path), path, version.ETag)
				if actual != expected {
					t.Fatalf("seed %d, step %d: the latest omission of %s is %+v, expected %+v", seed, step, key, actual, expected)
				}
			}
		}
		if checkSize(t, listings); listings.size > sumSizes(allPages)/4 {
			t.Errorf("seed %d: the pages take %d bytes, and %d without replacement", seed, listings.size, sumSizes(allPages))
		}
	}
}

func TestListingsStayWithinTheirLimit(t *testing.T) {
	random, listings := rand.New(rand.NewPCG(1, 2)), NewListings(0, 15*time.Minute)
	for index := range 20_000 {
		prefix := object.Path(fmt.Sprint("bucket/", random.IntN(50), "/", random.IntN(50)))
		page := &Page{Section: object.Section{Query: object.Query{Prefix: prefix}}, ServedAt: Time(time.Hour + time.Duration(index/3)*time.Second)}
		listings.Add(random.Uint64N(uint64(1+index/20)), page, make([]uint32, random.IntN(100)), nil)
		checkSize(t, listings)
	}
}
