package coherence

import (
	"cmp"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// Plan divides a section into subranges, which are listed in parallel.
type Plan struct {
	object.Section
	// SplitKeys are ascending keys inside the section. Each ends one subrange and starts the next.
	SplitKeys []string
	// A subrange that has more entries than its limit ends the view. LastLimit is that of the last subrange.
	InnerLimit, LastLimit int
	// ExpectedCount is the probable number of entries.
	ExpectedCount int
}

// lister reads the pages of a Plan.
type lister struct {
	host     Host
	pageSize int
	plan     Plan
	priority scheduler.Priority
	// previous is the view's latest snapshot, or nil.
	previous  *snapshot
	subranges []*subrange
	done      func(error)
	// startedAt is the earliest start of a LIST (R4).
	startedAt    clock.Time
	requestCount int
	// A store returns short and empty pages over deleted versions. hasShortPages means that it has. After shortPageTimeout,
	// such a page ends the view if its subrange has an entry, which sets isCutShort.
	shortPageTimeout          time.Duration
	hasShortPages, isCutShort bool
}

type subrange struct {
	start, end, lastKey string
	remainingCount      int
	pages               []object.ListPage
	// request is nil once the subrange is complete.
	request scheduler.Handle
}

// start lists the plan, and calls done once unless the lister is cancelled. By then plan.End is the end of the pages.
func (l *lister) start(done func(error)) {
	l.done = done
	start := l.plan.Start
	for _, key := range l.plan.SplitKeys {
		if key > start && object.IsEarlierEnd(key, l.plan.End) {
			l.subranges, start = append(l.subranges, &subrange{start: start, end: key, remainingCount: l.plan.InnerLimit}), key
		}
	}
	l.subranges = append(l.subranges, &subrange{start: start, end: l.plan.End, remainingCount: l.plan.LastLimit})
	for index := range l.subranges {
		l.requestPage(index, "")
	}
}

func (l *lister) requestPage(index int, token string) {
	s := l.subranges[index]
	request := object.ListRequest{
		Prefix: l.plan.Prefix, Delimiter: l.plan.Delimiter, StartAfter: s.start, Token: token,
		MaxKeys: min(max(s.remainingCount, 1), l.pageSize), Known: l.previous.getKnownPage(cmp.Or(s.lastKey, s.start), l.pageSize),
	}
	l.requestCount++
	s.request = l.host.SubmitList(request, l.priority, func(result scheduler.ListResult, err error) {
		if s.request == nil {
			return
		}
		s.request = nil
		if err != nil {
			l.cancelFrom(0)
			l.done(err)
			return
		}
		if l.startedAt == 0 || result.StartedAt < l.startedAt {
			l.startedAt = result.StartedAt
		}
		hasReachedEnd := s.addPage(result.Page)
		isShort := !hasReachedEnd && result.Page.Count < request.MaxKeys
		isTimedOut := isShort && result.StartedAt.Sub(l.startedAt) > l.shortPageTimeout
		l.hasShortPages = l.hasShortPages || isShort
		switch {
		case hasReachedEnd:
		case (s.remainingCount > 0 && !isTimedOut) || s.lastKey == "":
			l.requestPage(index, result.Page.NextToken)
		default:
			l.plan.End, l.isCutShort = strings.Clone(s.lastKey), isTimedOut
			l.cancelFrom(index + 1)
		}
		for _, other := range l.subranges {
			if other.request != nil {
				return
			}
		}
		l.done(nil)
	})
}

// addPage keeps the entries of page that are in the subrange.
func (s *subrange) addPage(page object.ListPage) (hasReachedEnd bool) {
	var decoded object.Entry
	// Some stores list the common prefix that contains start-after.
	if rest, ok := page.Entries.DecodeFirst(&decoded); ok && decoded.IsPrefix() && strings.HasPrefix(s.start, decoded.Key) {
		page.Entries, page.Runs = rest, nil
	}
	contains := func(entries object.Entries) bool { return s.end == "" || entries.GetFirstKey() <= s.end }
	unread, runs := page.Entries, page.Runs
	for page.Count = 0; len(unread) > 0 && contains(unread); page.Count++ {
		if len(runs) > 0 && int(runs[0].Start) == len(page.Entries)-len(unread) && contains(page.Entries[runs[0].LastStart:]) {
			unread, page.Count, runs = page.Entries[runs[0].LastStart:], page.Count+int(runs[0].Count)-1, runs[1:]
		}
		unread, _ = unread.DecodeFirst(&decoded)
		s.lastKey = decoded.Key
	}
	page.Entries, page.Runs = page.Entries[:len(page.Entries)-len(unread)], page.Runs[:len(page.Runs)-len(runs)]
	s.pages, s.remainingCount = append(s.pages, page), s.remainingCount-page.Count
	return page.NextToken == "" || len(unread) > 0 || (s.end != "" && s.lastKey == s.end)
}

// cancelFrom drops the subranges from index on.
func (l *lister) cancelFrom(index int) {
	for _, s := range l.subranges[index:] {
		if request := s.request; request != nil {
			s.request = nil
			request.Cancel()
		}
	}
	l.subranges = l.subranges[:index]
}

func (l *lister) setPriority(priority scheduler.Priority) {
	l.priority = priority
	for _, s := range l.subranges {
		if s.request != nil {
			s.request.SetPriority(priority)
		}
	}
}

// takePages returns the pages of a lister that is done.
func (l *lister) takePages() (pages []object.ListPage) {
	for _, s := range l.subranges {
		pages = append(pages, s.pages...)
	}
	l.subranges = nil
	return pages
}
