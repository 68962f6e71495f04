package simulation

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// ListObjects (version 1) continues with a start-after, and a preload's listing is internal.
func TestKnownIssueListingsWithoutReadAhead(t *testing.T) {
	const pageCount = 8
	for name, hasReadAhead := range map[string]func(s *script, request object.ListRequest) bool{
		"StartAfter": func(s *script, request object.ListRequest) bool {
			for range pageCount {
				request.StartAfter = s.readPage(newListingPosition(request)).lastName
			}
			return s.branchCounts["section_read_ahead"] > 0
		},
		"Internal": func(s *script, request object.ListRequest) bool {
			request.IsInternal = true
			s.list(request)
			return s.branchCounts["section_read_ahead"] > 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.addFiles("d/f", pageCount*object.StorePageSize)
			request := newQuery("d/", "")
			request.MaxKeys = object.StorePageSize
			isFixed := hasReadAhead(s, request)
			s.addFiles("e/f", pageCount*object.StorePageSize)
			request.Prefix = newQuery("e/", "").Prefix
			s.list(request)
			s.expectBranch("section_read_ahead") // A client's listing with tokens has it.
			knownissue.Check(t, isFixed, "a listing of many pages gets read-ahead")
		})
	}
}
