package history

import (
	"fmt"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// Entry is a key or common prefix in a page.
type Entry struct {
	// Name is without the bucket.
	Name string
	// Version is Absent for a common prefix.
	Version Version
}

// Listing is a paged listing through the cache.
//
// A page serves every path that it omits between two of its entries as absent, and so every path under an omitted
// common prefix. A path omitted between two pages may have been served absent by either request.
type Listing struct {
	checker   *Checker
	client    string
	prefix    object.Path
	delimiter string
	// lastName is the last name listed so far, and previous the request that listed it.
	lastName          string
	previous, current Request
	// isFirst is true until the first page of a first listing has ended. publications are those of the current page.
	isFirst      bool
	publications []publication
	isStrict     bool
}

// BeginListing starts a listing and the request for its first page. The caller must call Close.
func (c *Checker) BeginListing(client string, prefix object.Path, delimiter, startAfter string) *Listing {
	return &Listing{
		checker: c, client: client, prefix: prefix, delimiter: delimiter, lastName: startAfter, current: c.Begin(client),
	}
}

// BeginPage starts the request for a later page, or again for a page that failed.
func (l *Listing) BeginPage() {
	l.checker.mutex.Lock()
	defer l.checker.mutex.Unlock()
	l.releaseLocked(&l.current)
	l.current = l.checker.beginLocked(l.client)
}

// Close ends the listing, complete or not.
func (l *Listing) Close() {
	l.checker.mutex.Lock()
	defer l.checker.mutex.Unlock()
	l.releaseLocked(&l.previous)
	l.releaseLocked(&l.current)
}

func (l *Listing) releaseLocked(request *Request) {
	if request.open != nil {
		l.checker.openRequests.Remove(request.open)
	}
	*request = Request{}
}

// getListedName returns the name that key is listed under, and whether that is a common prefix.
func (l *Listing) getListedName(key string) (name string, isPrefix bool) {
	start := len(l.prefix.Key())
	if index := strings.Index(key[start:], l.delimiter); l.delimiter != "" && index >= 0 {
		return key[:start+index+len(l.delimiter)], true
	}
	return key, false
}

// EndPage checks a page. isLast says that the page ends the listing.
func (l *Listing) EndPage(entries []Entry, isLast bool) {
	c := l.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := l.current.event
	page.Kind, page.End, page.IsStrict = KindList, c.tickLocked(), l.isStrict
	c.checkedCount++
	if l.checkNamesLocked(entries, page) {
		l.publishMarkersLocked(entries, page)
		l.checkOmittedPathsLocked(entries, isLast, page)
		for _, entry := range entries {
			path, served := object.NewPath(l.prefix.Bucket(), entry.Name), page
			switch served.Version = entry.Version; entry.Version {
			case Absent:
				l.checkDirectoryLocked(path, page)
			case Present:
				l.checkOrderLocked(path, served)
				c.recordServedLocked(path, served)
			default:
				l.checkOrderLocked(path, served)
				c.recordServedLocked(path, served)
			}
		}
	}
	l.isFirst = false
	if len(entries) > 0 || l.previous.open == nil {
		l.releaseLocked(&l.previous)
		l.previous, l.current = l.current, Request{}
	}
	if len(entries) > 0 {
		l.lastName = strings.Clone(entries[len(entries)-1].Name)
	}
}

func (l *Listing) checkNamesLocked(entries []Entry, page Event) (isValid bool) {
	previousName := l.lastName
	for _, entry := range entries {
		isValid = entry.Name > previousName && strings.HasPrefix(entry.Name, l.prefix.Key())
		if isValid {
			name, isPrefix := l.getListedName(entry.Name)
			isValid = name == entry.Name && isPrefix == (entry.Version == Absent)
		}
		if !isValid {
			summary := fmt.Sprintf("the listing with delimiter %q has %q (%v) after %q",
				l.delimiter, entry.Name, entry.Version, previousName)
			l.checker.reportLocked(Violation{Promise: P5, Path: l.prefix, Summary: summary, Timeline: []Event{page}})
			return false
		}
		previousName = entry.Name
	}
	return true
}

func (l *Listing) checkOmittedPathsLocked(entries []Entry, isLast bool, page Event) {
	omitted := page
	if l.previous.open != nil {
		omitted.Start = l.previous.event.Start
	}
	for _, path := range l.checker.getPathsUnderLocked(l.prefix, object.NewPath(l.prefix.Bucket(), l.lastName)) {
		name, isPrefix := l.getListedName(path.Key())
		for len(entries) > 0 && entries[0].Name < name {
			entries, omitted = entries[1:], page
		}
		switch {
		case len(entries) == 0 && !isLast:
			return
		case name > l.lastName && (len(entries) == 0 || entries[0].Name != name):
			if omitted == page {
				l.checkOrderLocked(path, omitted)
			}
			served := omitted
			if isPrefix {
				served.commonPrefix = object.NewPath(path.Bucket(), name)
			}
			l.checker.recordServedLocked(path, served)
		}
	}
}

// checkDirectoryLocked requires a file under a listed directory whose removal was not yet acknowledged, synced or due.
func (l *Listing) checkDirectoryLocked(directory object.Path, page Event) {
	c := l.checker
	paths := c.getPathsUnderLocked(directory, "")
	page.commonPrefix = directory
	if slices.ContainsFunc(paths, func(path object.Path) bool { return c.paths[path].canExist(page) }) {
		if page.IsStrict {
			c.checkStrictDirectoryLocked(directory, page)
		}
		return
	}
	violation := Violation{
		Promise: P5, Path: directory, Summary: "the directory was listed, although no file was written under it",
	}
	var last *versionState
	for _, path := range paths {
		history := c.paths[path]
		for _, state := range history.versions {
			if state.write.Version != Absent && (last == nil || history.getExpiry(state, page) > history.getExpiry(last, page)) {
				last, violation.Summary = state, fmt.Sprintf("the directory was listed after its last file, %q, was removed", path)
			}
		}
	}
	if last != nil {
		violation.Promise, violation.Timeline = P3, []Event{last.write, last.overwritten.proof}
		if proof := last.retired.proof; last.retired.at < page.Start {
			switch proof.Kind {
			case KindWrite:
				violation.Promise = P2
			case KindMarker:
				violation.Promise = P6
			}
			violation.Timeline = slices.Compact(append(violation.Timeline, proof))
		}
	}
	page.Kind = kindListedDirectory
	violation.Timeline = append(violation.Timeline, page)
	c.reportLocked(violation)
}
