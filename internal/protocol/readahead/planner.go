// Package readahead decides which ranges of a large listing to list in parallel, ahead of its clients. The store has
// no call that splits a key range, so the planner guesses split keys from the keys that it has seen.
package readahead

import (
	"slices"
	"sort"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// initialTaskLimit is the number of tasks that may run before any has shown whether LISTs are queueing.
	initialTaskLimit = 16
	// maxShortTaskCount is the number of tasks from which larger views gain more than further splits do.
	maxShortTaskCount = 160
	// minSplitWindow is the window from which a listing is long enough to be worth the LISTs that find nothing.
	minSplitWindow = 8
	// stallInterval is the longest time from the end of a stall to the next one, for a client that is limited by the store.
	stallInterval = time.Second
)

// Config is the configuration of a Planner.
type Config struct {
	// Lifetime is the age from which a listed range is listed again.
	Lifetime time.Duration
	// Lead is how far ahead of the clients a range is listed, in reading time, unless the store is slow. The rest
	// of a view's life is left to the clients that follow the first.
	Lead time.Duration
	// SectionPages is the number of store pages that a task lists, or up to half as many again to finish a span.
	SectionPages int
}

// Task asks for a view from Start to End, of at most PageLimit store pages. An empty End is unbounded.
type Task struct {
	Start, End string
	PageLimit  int
}

// Result describes the view that a Task has produced.
type Result struct {
	End       string
	PageCount int
	// SampledPages is the store pages from the first sample key to the last, without rounding.
	SampledPages float64
	// SampleKeys are evenly spaced keys of the view, from its first to its last.
	SampleKeys []string
	// Age is the time since the view's first LIST.
	Age time.Duration
}

type spanState int

const (
	unlisted spanState = iota
	opening
	listed
)

// span is the keys from start to the start of the next span.
type span struct {
	start               string
	state               spanState
	pageCount           int
	listedAt, reachedAt clock.Time
	// run is the run that the span's first keys are expected to continue. canSplit is true if they are known to.
	run      run
	canSplit bool
}

// Planner is the read-ahead of one listing. It is not safe for concurrent use.
type Planner struct {
	config Config
	spans  []*span // sorted, and contiguous up to the end of the key space
	splitter
	// position is the section that a client reached last.
	position string
	// isStalled is true while that client waits. stalledAt is the latest time at which a client was waiting.
	isStalled bool
	stalledAt clock.Time
	window    window

	// taskLimit follows the capacity that the store schedulers have for the listing. See adjustTaskLimit.
	taskCount, taskLimit int
}

// NewPlanner returns a Planner that plans nothing until a client stalls.
func NewPlanner(config Config) *Planner {
	return &Planner{
		config: config, spans: []*span{{}}, window: window{minLead: config.Lead, maxLead: config.Lifetime / 2},
		taskLimit: initialTaskLimit,
	}
}

func (p *Planner) findIndex(key string) int {
	return sort.Search(len(p.spans), func(i int) bool { return p.spans[i].start > key }) - 1
}

func (p *Planner) getEnd(index int) string {
	if index+1 < len(p.spans) {
		return p.spans[index+1].start
	}
	return ""
}

// RecordProgress records that a client has reached the section at start, and whether it waits for its view.
func (p *Planner) RecordProgress(start string, isStalled bool, now clock.Time) {
	index := p.findIndex(start)
	s := p.spans[index]
	switch {
	case s.state == opening, s.state == listed && !isStalled:
	case s.start != start:
		s = &span{start: start}
		p.spans = slices.Insert(p.spans, index+1, s)
	case now.Sub(s.listedAt) > stallInterval: // the view is probably gone, as opposed to this report being late
		s.state = unlisted
	}
	if p.isStalled {
		p.window.recordWaiting(now)
	}
	// When sections are listed again, every client among them reports one, which is no progress of the listing.
	pageCount := 0
	if s.reachedAt == 0 || now.Sub(s.reachedAt) > p.config.Lifetime {
		if pageCount = 1; s.state == listed {
			pageCount = s.pageCount
		}
		s.reachedAt = now
	}
	p.window.recordReading(pageCount, now)
	if p.position, p.isStalled = start, isStalled; isStalled {
		p.stalledAt = now
	}
}

// PlanTasks returns the tasks to start now. The caller reports each with RecordResult or RecordFailure.
func (p *Planner) PlanTasks(now clock.Time) (tasks []Task) {
	first, window := p.findIndex(p.position), p.window.getPageCount()
	spareCount := p.taskLimit - p.taskCount - p.expireSpans(first, window, now)
	for index, pageCount := first, 0; index < len(p.spans) && pageCount < window && p.taskCount < p.taskLimit; index++ {
		s := p.spans[index]
		if s.state == unlisted {
			if s.canSplit && spareCount > 0 && window >= minSplitWindow {
				spareCount -= p.splitSpan(index, spareCount)
			}
			task := Task{Start: s.start, End: p.getEnd(index), PageLimit: p.choosePageLimit(index, pageCount, window, now)}
			s.state, s.canSplit, s.pageCount, s.listedAt = opening, false, task.PageLimit, now
			p.taskCount++
			tasks = append(tasks, task)
		}
		if index > first {
			pageCount += s.pageCount
		}
	}
	return tasks
}

// choosePageLimit returns the page limit of a task for the span at index, which is distance pages ahead of the clients.
func (p *Planner) choosePageLimit(index, distance, window int, now clock.Time) int {
	s, minSplitPages := p.spans[index], getMinSplitPages(p.config.SectionPages)
	switch {
	case distance >= minSplitPages && p.isShorterThan(s.run, s.start, p.getEnd(index), minSplitPages):
		// A page ends with its view, so fewer views take fewer requests to read.
		return minSplitPages
	case (p.isStalled || now.Sub(p.stalledAt) < stallInterval) && p.taskCount < min(p.taskLimit/2, maxShortTaskCount):
		// While clients wait and tasks are few, short tasks return their span sooner, to be split again.
		return 1
	}
	return min(p.config.SectionPages, window)
}

// expireSpans marks the expired spans in the window as unlisted, and returns the number of unlisted spans there.
func (p *Planner) expireSpans(first, window int, now clock.Time) (unlistedCount int) {
	pageCount := -max(p.spans[first].pageCount, 1)
	for _, s := range p.spans[first:] {
		if s.state == listed && now.Sub(s.listedAt) > p.config.Lifetime {
			s.state = unlisted
		}
		if s.state == unlisted {
			unlistedCount++
		}
		if pageCount += max(s.pageCount, 1); pageCount >= window {
			break
		}
	}
	return unlistedCount
}

// splitSpan divides an unlisted span at up to limit keys, and returns their number.
func (p *Planner) splitSpan(index, limit int) int {
	s := p.spans[index]
	keys := p.chooseSplitKeys(s.run, s.start, p.getEnd(index), p.config.SectionPages)
	keys = keys[max(0, len(keys)-limit):]
	for i, key := range keys {
		p.spans = slices.Insert(p.spans, index+1+i, &span{start: key, run: s.run})
	}
	return len(keys)
}

// RecordFailure returns the range of task to the plan.
func (p *Planner) RecordFailure(task Task) {
	p.taskCount--
	p.spans[p.findIndex(task.Start)].state = unlisted
}

// adjustTaskLimit keeps the tasks' wait for their first LIST near half of its latency. Further tasks would only wait in
// a store scheduler, where they hold memory and are not ordered by their distance from the clients.
func (p *Planner) adjustTaskLimit(queueDelay time.Duration) {
	const minDelayDivisor = 32 // of the lead
	if queueDelay > max(p.window.pageLatency/2, p.config.Lead/minDelayDivisor) {
		p.taskLimit = max(min(p.taskLimit-1, p.taskCount), 1)
	} else {
		p.taskLimit++
	}
}

// RecordResult records the view of task.
func (p *Planner) RecordResult(task Task, result Result, now clock.Time) {
	p.taskCount--
	index := p.findIndex(task.Start)
	s := p.spans[index]
	// A view can be older than its task, and a delayed task is older than its view.
	p.window.recordPageLatency(min(result.Age, now.Sub(s.listedAt)) / time.Duration(max(result.PageCount, 1)))
	p.adjustTaskLimit(now.Sub(s.listedAt) - result.Age)
	if s.state, s.pageCount, s.listedAt = listed, result.PageCount, now.Add(-result.Age); p.isStalled &&
		task.Start == p.position {
		p.isStalled, p.stalledAt = false, now
		p.window.recordWaiting(now)
	}
	continued := p.learnResult(s.run, task.Start, result)
	// A view that its server had already can pass the task's end.
	for index+1 < len(p.spans) && p.spans[index+1].state != opening && !object.IsEarlierEnd(result.End, p.getEnd(index+1)) {
		p.spans = slices.Delete(p.spans, index+1, index+2)
	}
	if object.IsEarlierEnd(result.End, p.getEnd(index)) {
		p.spans = slices.Insert(p.spans, index+1, &span{start: result.End, run: continued, canSplit: continued.firstKey != ""})
	}
}
