package coherence

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// pageBuilder joins slices into a page that has no gap (R12).
type pageBuilder struct {
	query   object.Query
	maxKeys int
	// minCount is the entries from which the page may end. A page without a token is filled as far as the store would fill
	// it, because many clients read no other.
	minCount int
	hasToken bool
	// isStrict means that no cached view answers the page, and that it causes no read-ahead (R18).
	isStrict bool
	entries  object.Entries
	count    int
	// position is the end of the slices so far. cursor is at or before it, and no name exists between the two.
	position object.Path
	cursor   object.Cursor
	// gapEnd, if it is after position, is where a view that lacks the names at position continues.
	gapEnd object.Path
}

func (pr *pageReader) newPageBuilder(request *object.ListRequest) (pageBuilder, error) {
	cursor, err := request.ParseCursor()
	query := request.GetQuery()
	position := span.GetPositionAfter(query, cursor.After)
	b := pageBuilder{
		query: query, maxKeys: max(request.MaxKeys, 1), minCount: 1, hasToken: request.Token != "", position: position,
		cursor: cursor, isStrict: request.Caller.IsStrict || pr.rules.FindRule(query.Prefix).IsStrict(),
	}
	if !b.hasToken {
		b.minCount = min(b.maxKeys, pr.config.PageSize)
	}
	return b, err
}

func (b *pageBuilder) getKey() pageKey { return pageKey{b.query, b.position} }

func (b *pageBuilder) newSliceRequest(sequence uint64, isRepeated bool) sliceRequest {
	return sliceRequest{
		Sequence: sequence, Query: b.query, Position: b.position, MaxKeys: b.maxKeys - b.count, IsRepeated: isRepeated,
	}
}

// continuesIn reports whether the previous page came from the view of w, which has therefore passed R13.
func (b *pageBuilder) continuesIn(w *watch) bool {
	return b.cursor.SectionStart == w.Start && w.Start < b.cursor.After
}

// addSlice appends a slice without dirty names.
func (b *pageBuilder) addSlice(found *slice) {
	if b.count == 0 {
		b.entries = found.Entries
	} else {
		b.entries = append(slices.Clip(b.entries), found.Entries...)
	}
	b.count, b.position, b.gapEnd = b.count+found.Count, found.End, cmp.Or(found.GapEnd, b.gapEnd)
	switch {
	case b.isLast():
	case found.ViewEnd > found.LastName && found.ViewEnd > b.cursor.After &&
		span.GetPositionAfter(b.query, found.ViewEnd) == found.End,
		found.ViewEnd != "" && found.ViewEnd == found.LastName:
		b.cursor = object.Cursor{SectionStart: found.ViewEnd, After: found.ViewEnd}
	case found.LastName != "":
		b.cursor = object.Cursor{SectionStart: min(found.ViewStart, found.LastName), After: found.LastName}
	}
}

func (b *pageBuilder) isLast() bool { return !b.position.HasPrefix(b.query.Prefix) }

// isComplete reports whether the page may be returned. Only the last page can be empty.
func (b *pageBuilder) isComplete() bool {
	return b.isLast() || b.count >= b.minCount
}

func (b *pageBuilder) getPage() object.ListPage {
	page := object.ListPage{Entries: b.entries, Count: b.count}
	if !b.isLast() {
		page.NextToken = b.cursor.EncodeToken()
	}
	return page
}

// findSource returns the watch that is likeliest to have the names at b's position, or nil.
func (pr *pageReader) findSource(b *pageBuilder, excluded []*watch) (best *watch) {
	getRank := func(w *watch) int {
		if w.belongsTo(b.query) {
			return len(w.Prefix) + 1
		}
		return len(w.Prefix)
	}
	for w := range pr.sharer.findWatchesAt(b.position) {
		isWiderOrInGap := b.query.Prefix.HasPrefix(w.Prefix) || b.position < b.gapEnd
		canAnswer := w.Query == b.query || (isWiderOrInGap && w.extent.Contains(b.position))
		if !canAnswer || !pr.isLive(w) || slices.Contains(excluded, w) {
			continue
		}
		if best == nil || getRank(w) > getRank(best) || (getRank(w) == getRank(best) && w.recordedAt > best.recordedAt) {
			best = w
		}
	}
	return best
}
