package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/parquet"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// Many readers of Parquet wait for one column chunk after another. While such reads are cold, the router finds in the footer
// which columns they select, and prefetches the same ones in the row group that is being read and in the next ones.
const (
	// coldPeriod is how long columns are followed after a read has waited for the store.
	coldPeriod                   = 2 * time.Second
	maxFooterSize, maxChunkCount = 2 << 20, 8 << 10
	tablesPerGeneration          = 32
	// maxFooterLoads is the most footers in memory.
	maxFooterLoads = 8
	// maxEarlyReads is the number of reads of a file that are kept until its footer has been parsed.
	maxEarlyReads  = 64
	maxGroupsAhead = 4
	// Each prefetch of a column's chunk is charged to that column, and each read earns it a quarter more than it has cost. So
	// pruned row groups and the end of a query waste at most a quarter of what is read, and maxColumnCredit.
	chunkCost, readReward                = 4, 1
	initialColumnCredit, maxColumnCredit = 6 * chunkCost, 32 * chunkCost
)

// tableFile is the column reads of one version.
type tableFile struct {
	isLoaded   bool
	earlyReads []parquet.Chunk
	layout     parquet.Layout
	chunks     []chunkState
	// firstGroup is 1 + the row group that was read first.
	firstGroup int
}

type chunkState struct {
	readCount            int64
	isRead, isPrefetched bool
}

// projection is what the readers of the files with one schema select.
type projection struct {
	usedAt time.Time
	// credits has the columns that have been read.
	credits map[int]int
	// spansGroups is false for readers that each take one row group of a file.
	spansGroups bool
}

type columnPredictor struct {
	coldUntil atomic.Int64 // in Unix nanoseconds
	loads     taskCounter

	mutex       sync.Mutex
	files       *recentmap.Map[uint64, *tableFile]
	projections *recentmap.Map[uint64, *projection]
}

// followColumns records a read of a columnar file, and prefetches the chunks that it predicts.
func (r *Router) followColumns(selected *span, now time.Time) {
	p := &r.predictor.columns
	if now.UnixNano() >= p.coldUntil.Load() || selected.end == selected.version.Size {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.files == nil {
		p.files, p.projections = recentmap.New[uint64, *tableFile](tablesPerGeneration), recentmap.New[uint64, *projection](tablesPerGeneration)
	}
	file, read := p.files.Get(selected.hashVersion()), parquet.Chunk{Start: selected.start, End: selected.end}
	if file == nil {
		if !p.loads.tryEnter(maxFooterLoads) {
			return
		}
		file = new(tableFile)
		go r.loadTableFile(span{path: selected.path.Clone(), version: selected.version}, file)
	}
	p.files.Set(selected.hashVersion(), file)
	if file.isLoaded {
		r.prefetchChunks(*selected, p.recordReadLocked(file, read, now))
	} else if len(file.earlyReads) < maxEarlyReads {
		file.earlyReads = append(file.earlyReads, read)
	}
}

func (r *Router) loadTableFile(whole span, file *tableFile) {
	p := &r.predictor.columns
	defer p.loads.leave()
	layout := r.readLayout(whole)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file.isLoaded, file.layout, file.chunks = true, layout, make([]chunkState, len(layout.Chunks))
	for _, read := range file.earlyReads {
		r.prefetchChunks(whole, p.recordReadLocked(file, read, time.Now()))
	}
	file.earlyReads = nil
}

// readLayout returns no chunks after any failure, which costs only the prefetches.
func (r *Router) readLayout(file span) parquet.Layout {
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	var trailer [parquet.TrailerSize]byte
	file.start, file.end = file.version.Size-parquet.TrailerSize, file.version.Size
	if r.readBlocksOfSpan(ctx, file, file.start, trailer[:]) != nil {
		return parquet.Layout{}
	}
	length := parquet.GetFooterLength(trailer)
	if length == 0 || length > min(maxFooterSize, file.start) {
		return parquet.Layout{}
	}
	footer := make([]byte, length)
	file.start, file.end = file.start-length, file.start
	if r.readBlocksOfSpan(ctx, file, file.start, footer) != nil {
		return parquet.Layout{}
	}
	layout, _ := parquet.ParseFooter(footer, file.version.Size, maxChunkCount)
	return layout
}

// recordReadLocked returns the chunks to prefetch. A chunk counts as read once half of it has been. If its column is selected
// already, its first read starts the prefetch, since some readers request one data page after another.
func (p *columnPredictor) recordReadLocked(file *tableFile, read parquet.Chunk, now time.Time) []parquet.Chunk {
	layout := &file.layout
	selection := p.projections.Get(layout.SchemaHash)
	if selection == nil || now.Sub(selection.usedAt) > patternLifetime {
		selection = &projection{credits: map[int]int{}}
	}
	selection.usedAt = now
	p.projections.Set(layout.SchemaHash, selection)
	lastGroup := -1
	index, _ := slices.BinarySearchFunc(layout.Chunks, read.Start+1, func(c parquet.Chunk, end int64) int { return cmp.Compare(c.End, end) })
	for ; index < len(layout.Chunks) && layout.Chunks[index].Start < read.End; index++ {
		chunk, state := layout.Chunks[index], &file.chunks[index]
		if _, isSelected := selection.credits[index%layout.ColumnCount]; isSelected && state.readCount == 0 {
			lastGroup = index / layout.ColumnCount
		}
		state.readCount += min(chunk.End, read.End) - max(chunk.Start, read.Start)
		if state.isRead || 2*state.readCount < chunk.End-chunk.Start {
			continue
		}
		state.isRead, lastGroup = true, index/layout.ColumnCount
		selection.reward(index%layout.ColumnCount, state.isPrefetched)
		file.firstGroup = cmp.Or(file.firstGroup, 1+lastGroup)
		selection.spansGroups = selection.spansGroups || file.firstGroup != 1+lastGroup
	}
	if lastGroup < 0 {
		return nil
	}
	return selection.takeNextChunks(file, lastGroup)
}

func (p *projection) reward(column int, wasPrefetched bool) {
	credit, isKnown := p.credits[column]
	if !isKnown {
		credit = initialColumnCredit
	} else if wasPrefetched {
		credit += chunkCost
	}
	p.credits[column] = min(credit+readReward, maxColumnCredit)
}

// takeNextChunks charges the selected chunks from group on, within an initial window, that have been neither read nor prefetched.
func (p *projection) takeNextChunks(file *tableFile, group int) (chunks []parquet.Chunk) {
	groupCount, columnCount := 1, file.layout.ColumnCount
	if p.spansGroups {
		groupCount += maxGroupsAhead
	}
	var windowSize int64
	for index := group * columnCount; index < min((group+groupCount)*columnCount, len(file.chunks)); index++ {
		chunk, state := file.layout.Chunks[index], &file.chunks[index]
		credit, isSelected := p.credits[index%columnCount]
		if !isSelected || state.isRead {
			continue
		}
		if windowSize += chunk.End - chunk.Start; windowSize > native.InitialWindowSize {
			break
		}
		if !state.isPrefetched && credit >= chunkCost {
			state.isPrefetched, p.credits[index%columnCount] = true, credit-chunkCost
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}

// prefetchChunks sends a request for each block, because the first and the last are fetched as pages.
func (r *Router) prefetchChunks(file span, chunks []parquet.Chunk) {
	for index := 0; index < len(chunks); index++ {
		file.start, file.end, file.lookahead = chunks[index].Start, chunks[index].End, 0
		for ; index+1 < len(chunks) && chunks[index+1].Start-file.end < native.PageSize; index++ {
			file.end = chunks[index+1].End
		}
		for offset := file.start; offset < file.end; offset += native.BlockSize - offset%native.BlockSize {
			r.startPrefetch(r.ctx, file.newRequest(offset, 0))
		}
	}
}
