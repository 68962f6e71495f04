package fuse

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestHistory(t *testing.T) {
	const path = "b/d/new/file"
	storedAt := time.Unix(1e9, 0)
	old, current := object.ParseETag("old"), object.ParseETag("current")
	list := func(h *readHistory, delay time.Duration, directory object.Path, etag object.ETag, names ...object.Path) {
		var entries []uint64
		for _, name := range names {
			entries = append(entries, hashEntry(directory+name, etag))
		}
		h.recordListing(directory, entries, 0, storedAt.Add(delay))
	}
	evict := func(h *readHistory) {
		for index := range 20 {
			directory := object.Path(fmt.Sprintf("other/%d/", index))
			list(h, time.Minute, directory, old, "file")
			h.recordRead(directory+"file", old, 0, storedAt.Add(time.Minute))
		}
	}
	for _, test := range []struct {
		name       string
		record     func(h *readHistory)
		delay      time.Duration
		isUncopied bool
	}{
		{"nothing was shown", evict, time.Minute, false},
		{"listed in every listing", func(h *readHistory) { list(h, 0, "b/d/new/", current, "file") }, time.Minute, false},
		{"listed before the write", func(h *readHistory) { list(h, -time.Minute, "b/d/new/", old, "other") }, time.Minute, false},
		{"listed as another version", func(h *readHistory) { list(h, 0, "b/d/new/", old, "file") }, time.Minute, true},
		{"parent omitted", func(h *readHistory) { list(h, 0, "b/d/", old, "other") }, time.Minute, true},
		{"omitted by a poller long ago", func(h *readHistory) {
			list(h, 0, "b/d/", old, "other")
			list(h, time.Minute, "b/d/", old, "other", "new/")
			list(h, time.Hour, "b/d/", old, "other", "new/")
		}, time.Hour, false},
		{"omitted by the last listing, long ago", func(h *readHistory) { list(h, 0, "b/d/", old, "other") }, time.Hour, true},
		{"omitted long ago, and first listed by the removal", func(h *readHistory) {
			list(h, 0, "b/d/", old, "other")
			list(h, time.Hour, "b/d/", old, "other", "new/")
		}, time.Hour, true},
		{"empty listing long ago", func(h *readHistory) { list(h, 0, "b/d/", old) }, time.Hour, true},
		{"omitted by a copy days ago, and listed since", func(h *readHistory) {
			list(h, 0, "b/d/", old, "other")
			h.recordRead("b/d/other", old, 0, storedAt.Add(time.Second))
			list(h, time.Minute, "b/d/", old, "other", "new/")
			list(h, time.Hour, "b/d/", old, "other", "new/")
		}, 100 * time.Hour, true},
		{"omitted, then opened", func(h *readHistory) {
			list(h, 0, "b/d/", old, "other")
			h.recordRead(path, current, 0, storedAt.Add(time.Second))
		}, time.Minute, false},
		{"omitted after an open of equal bytes", func(h *readHistory) {
			h.recordRead(path, current, 0, storedAt.Add(-time.Hour))
			list(h, 0, "b/d/", old, "other")
		}, time.Minute, true},
		{"omitted after a write of another version", func(h *readHistory) {
			h.recordWrite(path, old)
			list(h, 0, "b/d/", old, "other")
		}, time.Minute, true},
		{"omitted, and written by the mount", func(h *readHistory) {
			list(h, 0, "b/d/", old, "other")
			h.recordWrite(path, current)
		}, time.Minute, false},
		{"evicted open of another version", func(h *readHistory) { h.recordRead(path, old, 0, storedAt); evict(h) }, time.Hour, true},
		{"evicted listing", func(h *readHistory) { list(h, 0, "b/d/", old, "other"); evict(h) }, time.Hour, true},
		{"evicted open long after the write", func(h *readHistory) {
			h.recordRead(path, current, 0, storedAt.Add(time.Hour))
			evict(h)
		}, 2 * time.Hour, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newReadHistory(4, 100)
			test.record(h)
			version := object.Fingerprint{ETag: current, LastModified: storedAt.Unix()}
			if actual := h.isUncopied(path, version, storedAt.Add(test.delay)); actual != test.isUncopied {
				t.Fatalf("isUncopied is %v, expected %v", actual, test.isUncopied)
			}
		})
	}
}

func TestMissedWriteOnStoreWhoseClockIsAhead(t *testing.T) {
	const path = "b/d/missed"
	for _, lead := range []time.Duration{0, 5 * time.Second, time.Hour} {
		for listingAge, expected := range map[time.Duration]bool{0: true, time.Minute: false} {
			f := &fileSystem{history: newReadHistory(4, 100), Config: Config{
				Timeout:           time.Minute,
				WasWrittenThrough: func(context.Context, object.Path, object.Fingerprint, time.Time) bool { return false },
				ProbeStore: func(context.Context, object.Path) (client.PrefixProbe, error) {
					return client.PrefixProbe{Date: time.Now().Add(lead).Unix()}, nil
				},
			}}
			version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: time.Now().Add(lead).Unix()}
			f.history.recordListing("b/d/", nil, 0, time.Now().Add(-listingAge))
			if actual := f.isUncopiedDirectWrite(path, version); actual != expected {
				t.Errorf("with a lead of %v and a listing %v before the write, the result is %v, expected %v", lead, listingAge, actual, expected)
			}
		}
	}
}

func TestWriteThroughTheCacheExplainsOnlyAListingThatBeganBeforeIt(t *testing.T) {
	writtenAt := time.Now().Add(-time.Minute)
	version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: writtenAt.Unix()}
	for _, directory := range []object.Path{"b/", "b/d/"} {
		for duration, expected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
			f := &fileSystem{history: newReadHistory(4, 100), Config: Config{
				Timeout: time.Minute,
				WasWrittenThrough: func(_ context.Context, _ object.Path, _ object.Fingerprint, since time.Time) bool {
					return writtenAt.After(since)
				},
				ProbeStore: func(context.Context, object.Path) (client.PrefixProbe, error) {
					return client.PrefixProbe{Date: time.Now().Unix()}, nil
				},
			}}
			f.history.recordListing(directory, nil, duration, writtenAt.Add(10*time.Second))
			if actual := f.isUncopiedDirectWrite("b/d/undeleted", version); actual != expected {
				t.Errorf("after an empty listing of %s that took %v, the result is %v, expected %v", directory, duration, actual, expected)
			}
		}
	}
}

func TestOwnWriteExplainsOnlyAListingThatBeganBeforeIt(t *testing.T) {
	for duration, expected := range map[time.Duration]bool{time.Second: true, 2 * time.Hour: false} {
		h, listedAt := newReadHistory(4, 100), time.Now().Add(time.Hour)
		version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: time.Now().Unix()}
		h.recordWrite("b/d/restored", version.ETag)
		h.recordListing("b/d/", nil, duration, listedAt)
		if actual := h.isUncopied("b/d/restored", version, listedAt); actual != expected {
			t.Errorf("after an empty listing that took %v, isUncopied is %v, expected %v", duration, actual, expected)
		}
	}
}

func TestKnownIssueOldListingOnlyCopyIsForgotten(t *testing.T) {
	h, storedAt := newReadHistory(4, 100), time.Unix(1e9, 0)
	version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: storedAt.Unix()}
	copied := hashEntry("b/d/copied", object.ParseETag("old"))
	h.recordListing("b/d/", []uint64{copied}, 0, storedAt.Add(time.Second))
	h.recordListing("b/d/", []uint64{copied, hashEntry("b/d/missed", version.ETag)}, 0, storedAt.Add(time.Minute))
	knownissue.Check(t, h.isUncopied("b/d/missed", version, storedAt.Add(time.Hour)),
		"a removal keeps a direct write that an incremental copy missed an hour before, and that a listing has shown since")
}

func TestEachListingHasItsOwnStart(t *testing.T) {
	h, now := newReadHistory(4, 100), time.Now()
	version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: now.Unix()}
	h.recordListing("b/d/", nil, time.Hour, now)
	h.recordWrite("b/d/restored", version.ETag)
	h.recordListing("b/d/", nil, time.Second, now.Add(time.Minute))
	if !h.isUncopied("b/d/restored", version, now.Add(time.Minute)) {
		t.Error("isUncopied is false, expected true: a listing that began after the write has omitted the file")
	}
}

// A slow listing begins before the mount writes a file, and ends after a later listing.
func TestOverlappingListingsKeepTheLatestOmissionOfEachEntry(t *testing.T) {
	const path = "b/d/file"
	version := object.Fingerprint{ETag: object.ParseETag("current"), LastModified: time.Now().Unix()}
	type listing struct{ isSlow, hasFile bool }
	slowOmission, laterOmission, laterHit := listing{isSlow: true}, listing{}, listing{hasFile: true}
	for name, test := range map[string]struct {
		listings   []listing
		isUncopied bool
	}{
		"omitted by both":                  {[]listing{laterOmission, slowOmission}, true},
		"omitted by both, then shown":      {[]listing{laterOmission, slowOmission, laterHit}, true},
		"shown between the omissions":      {[]listing{laterOmission, laterHit, slowOmission, slowOmission}, true},
		"omitted by the slow one":          {[]listing{laterHit, slowOmission}, false},
		"omitted by two slow ones":         {[]listing{laterHit, slowOmission, slowOmission, laterHit}, false},
		"omitted again after the slow one": {[]listing{laterHit, slowOmission, laterOmission}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, now := newReadHistory(4, 100), time.Now()
			h.recordWrite(path, version.ETag)
			for _, next := range test.listings {
				entries, duration := []uint64{hashEntry("b/d/other", version.ETag)}, time.Second
				if next.hasFile {
					entries = append(entries, hashEntry(path, version.ETag))
				}
				if next.isSlow {
					duration = time.Hour
				}
				now = now.Add(time.Minute)
				h.recordListing("b/d/", entries, duration, now)
			}
			if actual := h.isUncopied(path, version, now); actual != test.isUncopied {
				t.Errorf("isUncopied is %v, expected %v", actual, test.isUncopied)
			}
		})
	}
}
