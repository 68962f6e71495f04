package datapath

import (
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/parquet"
	"github.com/loxbridge/ringcache/internal/object"
)

// Pages save bytes for a table that is read once, but take a store request for each column of each version. So each repeated
// read of a column earns its table a credit, with which one miss fetches a whole extent. See journal/query-streams.md.
const (
	// extentSize is the length and the alignment of an extent, which takes one store request.
	extentSize = maxUnsplitBlocks * native.BlockSize
	// maxExtentCredit bounds the extents that a table's past queries add to a later one.
	maxExtentCredit = 64
	// Most of an extent may never be read. So extents are fetched only into the first 1/extentSpaceDivisor of the cache, and
	// the rest stays free for pages. See journal/bugs/extents-evict-queried-columns.md.
	extentSpaceDivisor = 3
)

// extentCredits is lossy: a collision forgets a read, or merges two tables.
type extentCredits struct {
	readHashes [1 << 14]atomic.Uint64
	byTable    [1 << 10]atomic.Int32
}

// getTableDirectory returns the directory of path without its partition directories, such as "day=1" or "2030/01".
func getTableDirectory(path object.Path) object.Path {
	for directory := string(path); ; {
		directory = directory[:max(strings.LastIndexByte(directory, '/'), 0)]
		parentEnd := strings.LastIndexByte(directory, '/')
		name := directory[parentEnd+1:]
		if isPartition := strings.Contains(name, "=") || !strings.ContainsFunc(name, unicode.IsLetter); parentEnd < 0 || !isPartition {
			return object.Path(directory)
		}
	}
}

func (c *extentCredits) findCredit(path object.Path) *atomic.Int32 {
	return &c.byTable[getTableDirectory(path).Hash()%uint64(len(c.byTable))]
}

// addCredit returns false if the credit of the table of path would leave its bounds.
func (c *extentCredits) addCredit(path object.Path, count int32) bool {
	for credit := c.findCredit(path); ; {
		old := credit.Load()
		if old+count < 0 || old+count > maxExtentCredit {
			return false
		}
		if credit.CompareAndSwap(old, old+count) {
			return true
		}
	}
}

// recordRead ignores footers, which one query and its router can read several times.
func (c *extentCredits) recordRead(request *native.BlockRequest) {
	if !native.HasPages(request.Path, request.Version.Size) {
		return
	}
	if _, end := getReadExtent(request); end >= request.Version.Size-parquet.TrailerSize {
		return
	}
	hash := hashBlockVersion(request.Path, request.Version, request.Offset*native.BlockSize+request.Length)
	if slot := &c.readHashes[hash>>50]; slot.Load() == hash {
		c.addCredit(request.Path, 1)
	} else {
		slot.Store(hash)
	}
}

// canFetchExtent reports whether the miss of request, whose file has pages, is to fetch its extent. A longer read keeps its own parts.
func (s *Service) canFetchExtent(request *native.BlockRequest) bool {
	start, end := getReadExtent(request)
	return end-start <= extentSize && s.extents.findCredit(request.Path).Load() > 0 &&
		!s.speculation.isPaused(s.cache.FindQuotaIndex(request.Path)) && !s.cache.ExceedsFraction(request.Path, extentSpaceDivisor)
}

// widenToExtent spends a credit, if it can, to make request read its extent.
func (s *Service) widenToExtent(request *native.BlockRequest) {
	if s.canFetchExtent(request) && s.extents.addCredit(request.Path, -1) {
		request.ReadBehind = request.Offset % extentSize
		request.ReadAhead = extentSize - request.ReadBehind - request.Length
	}
}
