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
