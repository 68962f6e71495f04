package writethrough

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// A filter takes 8 MiB. With a million requests, under one in 6,000 other versions is a false positive.
const overflowBitCount, overflowHashCount = 1 << 26, 4

// overflowFilters has the requests that a full requestTable has evicted, in at most two Bloom filters. A false positive makes a
// write change its ETag needlessly. The zero value is empty.
type overflowFilters []*overflowFilter

type overflowFilter struct {
	words []uint64
	// The filter takes requests until closesAt. The last of them expires at expiresAt.
	closesAt, expiresAt clock.Time
}

var overflowSeed, wildcardETag = maphash.MakeSeed(), object.ParseETag("*")

func computeBitIndexes(path object.Path, etag object.ETag) (indexes [overflowHashCount]uint32) {
	hash := maphash.Comparable(overflowSeed, path) ^ maphash.Comparable(overflowSeed, etag)
	for index := range indexes {
		indexes[index] = (uint32(hash) + uint32(index)*uint32(hash>>32)) % overflowBitCount
	}
	return indexes
}

// add takes requests in the order of expiresAt.
func (f *overflowFilters) add(request *storeRequest) {
	if len(*f) == 0 || (*f)[len(*f)-1].closesAt < clock.Now() {
		*f = append(*f, &overflowFilter{words: make([]uint64, overflowBitCount/64), closesAt: clock.Now().Add(unknownOutcomeLifetime)})
	}
	filter, etags := (*f)[len(*f)-1], []object.ETag{{}}
	filter.expiresAt = request.expiresAt
	for candidate := range strings.SplitSeq(request.ifMatch, ",") {
		etags = append(etags, object.ParseETag(strings.TrimSpace(candidate)))
	}
	for _, etag := range etags {
		for _, index := range computeBitIndexes(request.path, etag) {
			filter.words[index/64] |= 1 << (index % 64)
		}
	}
}

func (f *overflowFilters) removeExpired() {
	*f = slices.DeleteFunc(*f, func(filter *overflowFilter) bool { return filter.expiresAt < clock.Now() })
}

// mayContain reports whether a request of path may match etag, or exist at all if that is zero.
func (f overflowFilters) mayContain(path object.Path, etag object.ETag) bool {
	return slices.ContainsFunc(f, func(filter *overflowFilter) bool {
		hasBits := func(etag object.ETag) bool {
			indexes := computeBitIndexes(path, etag)
			return !slices.ContainsFunc(indexes[:], func(index uint32) bool { return filter.words[index/64]&(1<<(index%64)) == 0 })
		}
		return hasBits(object.ETag{}) && (hasBits(etag) || hasBits(wildcardETag))
	})
}
