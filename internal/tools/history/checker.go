// Package history checks what clients sent and received against the cache's promises, as it happens.
//
// A client calls Begin before it sends a request, and an End method after the reply. The checker knows only that each
// request took effect between the two calls, so it needs no access to the store or the workers, allows concurrent
// writes and repeated versions, and reports nothing that some legal order of events explains. It keeps a version only
// while a request can still serve it, so its memory does not grow with the number of operations.
package history

import (
	"container/list"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// maxViolationCount bounds the violations that are kept. All are counted.
const maxViolationCount = 20

// Version identifies the content of a write. Equal content may be written again.
type Version uint64

// Absent is the version of a path that does not exist, which every path has at first.
const Absent Version = 0

// Present is the version in an answer that reports only that a path exists, as a mount's listing does. No write has it.
const Present Version = 1<<64 - 1

func (v Version) String() string {
	switch v {
	case Absent:
		return "absent"
	case Present:
		return "present"
	}
	return fmt.Sprintf("v%d", uint64(v))
}

// Config is the configuration of a Checker.
type Config struct {
	// StalenessBound is the longest that a direct write may stay invisible, unless the path has a rule.
	StalenessBound time.Duration
	// Markers recognizes the commit markers. If it is nil, no path is one.
	Markers *object.Markers
	// SkipsPublication leaves out the check that a commit marker publishes its directory.
	SkipsPublication bool
	// Now returns the time since the start of the run, real or simulated. Calls with equal times are ordered as made.
	Now func() time.Duration
}

// Checker checks one history. It is safe for concurrent use.
type Checker struct {
	config Config

	mutex    sync.Mutex
	lastTime time.Duration
	policies policyHistory
	paths    map[object.Path]*pathHistory
	// sortedPaths is the keys of paths, in byte order.
	sortedPaths []object.Path
	// openRequests holds the start time of each request in progress, oldest first.
	openRequests   list.List
	violations     []Violation
	violationCount int
	checkedCount   int64
}

// NewChecker returns a checker for a history in which every path starts absent and without a rule.
func NewChecker(config Config) *Checker {
	policies := policyHistory{stalenessBound: config.StalenessBound, periods: []policyPeriod{{end: never}}}
	return &Checker{config: config, policies: policies, paths: map[object.Path]*pathHistory{}}
}

// Violations returns the first violations, and the count of all.
func (c *Checker) Violations() (first []Violation, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.violations), c.violationCount
}

// CheckedCount returns how many requests have ended with a result. A listing page is one request.
func (c *Checker) CheckedCount() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkedCount
}

// ReportViolation records a violation that the caller found, such as bytes that do not match their fingerprint.
func (c *Checker) ReportViolation(promise Promise, path object.Path, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportLocked(Violation{Promise: promise, Path: path.Clone(), Summary: fmt.Sprintf(format, arguments...)})
}

func (c *Checker) reportLocked(violation Violation) {
	c.violationCount++
	if len(c.violations) < maxViolationCount {
		c.violations = append(c.violations, violation)
	}
}

// tickLocked returns a time later than every earlier result.
func (c *Checker) tickLocked() time.Duration {
	c.lastTime = max(c.config.Now(), c.lastTime+1)
	return c.lastTime
}

func (c *Checker) getPathLocked(path object.Path) *pathHistory {
	history := c.paths[path]
	if history == nil {
		history = newPathHistory(path.Clone(), &c.policies)
		_, history.isMarker = c.config.Markers.MatchKey(path.Key())
		index, _ := slices.BinarySearch(c.sortedPaths, path)
		c.paths[history.path], c.sortedPaths = history, slices.Insert(c.sortedPaths, index, history.path)
	}
	return history
}

// getPathsUnderLocked returns the known paths that start with prefix and are not less than first.
func (c *Checker) getPathsUnderLocked(prefix, first object.Path) []object.Path {
	start, _ := slices.BinarySearch(c.sortedPaths, max(prefix, first))
	count, _ := slices.BinarySearchFunc(c.sortedPaths[start:], prefix, func(path, prefix object.Path) int {
		if path.HasPrefix(prefix) {
			return -1
		}
		return 1
	})
	return c.sortedPaths[start : start+count]
}

// recordServedLocked checks that a request may serve its version, and records what follows from that.
func (c *Checker) recordServedLocked(path object.Path, served Event) {
	check := c.getPathLocked(path).recordServed
	if served.Version == Present {
		check = c.getPathLocked(path).checkPresence
	}
	violation := check(served)
	if violation == nil && served.IsStrict {
		violation = c.getPathLocked(path).checkStrict(served)
	}
	if violation != nil {
		c.reportLocked(*violation)
	}
}

// Request is a read or sync in progress. Exactly one of its methods is called.
type Request struct {
	checker *Checker
	event   Event
	open    *list.Element
}

// Begin starts a read or a sync. client names the sender in timelines.
func (c *Checker) Begin(client string) Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.beginLocked(client)
}

func (c *Checker) beginLocked(client string) Request {
	start := c.tickLocked()
	return Request{checker: c, event: Event{Client: client, Start: start}, open: c.openRequests.PushBack(start)}
}

func (r Request) end(kind Kind, version Version, apply func(Event)) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	r.event.Kind, r.event.Version, r.event.End = kind, version, r.checker.tickLocked()
	r.checker.checkedCount++
	apply(r.event)
	r.checker.openRequests.Remove(r.open)
}

// Abandon ends a request that failed, and so served and promised nothing.
func (r Request) Abandon() {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	r.checker.openRequests.Remove(r.open)
}

// EndRead ends a stat or read through the cache that served version.
func (r Request) EndRead(path object.Path, version Version) {
	r.end(KindRead, version, func(event Event) {
		r.checker.recordServedLocked(path, event)
		r.checker.publishLocked(path, event)
	})
}

// EndStoreRead ends a read straight from the store, which must hold every acknowledged write.
func (r Request) EndStoreRead(path object.Path, version Version) {
	r.end(KindStoreRead, version, func(event Event) { r.checker.recordServedLocked(path, event) })
}

// EndSync ends a successful sync of one path.
func (r Request) EndSync(path object.Path) {
	r.end(KindSync, Absent, func(event Event) { r.checker.getPathLocked(path).sync(event) })
}

// EndPrefixSync ends a successful sync of a prefix.
func (r Request) EndPrefixSync(prefix object.Path) {
	r.end(KindPrefixSync, Absent, func(event Event) {
		for _, path := range r.checker.getPathsUnderLocked(prefix, "") {
			r.checker.paths[path].sync(event)
		}
	})
}

// Outcome is what a writer learned.
type Outcome int

// The outcomes of a write.
const (
	// Acknowledged is a success.
	Acknowledged Outcome = iota
	// Rejected is an error that proves that the write was not applied.
	Rejected
	// Unknown is any other error. The write may be applied at any later time.
	Unknown
)

// Write is a put or delete in progress.
type Write struct {
	checker *Checker
	history *pathHistory
	state   *versionState
}

// BeginWrite starts a write through the cache or, if isDirect is true, straight to the store.
func (c *Checker) BeginWrite(client string, path object.Path, version Version, isDirect bool) Write {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	event := Event{Client: client, Kind: KindWrite, Version: version, Start: c.tickLocked(), End: never}
	if isDirect {
		event.Kind = KindDirectWrite
	}
	oldestStart := event.Start
	if oldest := c.openRequests.Front(); oldest != nil {
		oldestStart = oldest.Value.(time.Duration)
	}
	history := c.getPathLocked(path)
	history.prune(oldestStart)
	return Write{checker: c, history: history, state: history.addVersion(event)}
}

// End records the outcome.
func (w Write) End(outcome Outcome) {
	if outcome == Unknown {
		return
	}
	w.checker.mutex.Lock()
	defer w.checker.mutex.Unlock()
	w.state.write.End = w.checker.tickLocked()
	w.checker.checkedCount++
	if outcome == Acknowledged {
		w.history.acknowledge(w.state)
		if w.state.write.Kind == KindWrite {
			if violation := w.history.checkImmutability(w.state); violation != nil {
				w.checker.reportLocked(*violation)
			}
			w.checker.publishLocked(w.history.path, w.state.write)
		}
	} else if violation := w.history.reject(w.state); violation != nil {
		w.checker.reportLocked(*violation)
	}
}

// RecordStoreWrite records that the store applies a mutation now.
func (c *Checker) RecordStoreWrite(client string, path object.Path, version Version) {
	c.BeginWrite(client, path, version, true).End(Acknowledged)
}
