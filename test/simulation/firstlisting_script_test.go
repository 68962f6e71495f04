package simulation

import (
	"testing"
	"time"
)

func TestScriptInternalListingIsNotTheFirstListing(t *testing.T) {
	for _, delimiter := range []string{"", "/"} {
		s := newScript(t, 3)
		s.putDirectly(s.addKey("d/a"))
		internal := newQuery("d/", "")
		internal.IsInternal = true
		s.list(internal)
		s.list(internal)
		s.putDirectly(s.addKey("d/b"))
		s.wait(time.Millisecond)
		s.list(newQuery("d/", delimiter))
		if count := s.branchCounts["first_listing_checked"]; count != 1 {
			t.Errorf("the oracle checked %d first listings, expected 1", count)
		}
	}
}

// The internal listing waits for the home of the bucket's root, and its hedge reads the store as well.
func TestScriptHedgeOfInternalListingIsNotTheFirstListing(t *testing.T) {
	s := newScript(t, 4)
	home, directory := s.findHome("", s.workers...), "d/"
	for s.findHome(directory, s.workers...) == home {
		directory = "d" + directory
	}
	s.putDirectly(s.addKey(directory + "a"))
	internal := newQuery(directory, "/")
	internal.IsInternal = true
	s.crash(true, home)
	s.list(internal)
	s.expectBranch("page_hedged")
	s.putDirectly(s.addKey(directory + "b"))
	s.wait(time.Millisecond)
	s.list(newQuery(directory, "/"))
	s.expectBranch("first_listing_checked")
}
