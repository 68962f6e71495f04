package history

import (
	"fmt"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// MarkStrict returns r as a strict read, whose staleness bound is zero.
func (r Request) MarkStrict() Request {
	r.event.IsStrict = true
	return r
}

// MarkStrict declares that the requests for all pages of l are strict.
func (l *Listing) MarkStrict() { l.isStrict = true }

// checkStrict requires that the store can have held the version of a strict request during that request.
func (h *pathHistory) checkStrict(served Event) *Violation {
	write, isReplaced := h.findReplacement(served, served.Start)
	if !isReplaced {
		return nil
	}
	summary := fmt.Sprintf("a strict %s served %v, which the store had replaced before the request", served.Kind, served.Version)
	return &Violation{Promise: P3, Path: h.path, Summary: summary, Timeline: []Event{write, served}}
}

// checkStrictDirectoryLocked requires that the store can have held a file under a directory during the page that lists it.
func (c *Checker) checkStrictDirectoryLocked(directory object.Path, page Event) {
	canHaveExisted := func(state *versionState) bool {
		return state.write.Version != Absent && state.overwritten.at >= page.Start
	}
	for _, path := range c.getPathsUnderLocked(directory, "") {
		if slices.ContainsFunc(c.paths[path].versions, canHaveExisted) {
			return
		}
	}
	page.Kind = kindListedDirectory
	summary := "a strict listing had the directory, whose files the store had removed before the request"
	c.reportLocked(Violation{Promise: P3, Path: directory, Summary: summary, Timeline: []Event{page}})
}
