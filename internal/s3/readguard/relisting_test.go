package readguard

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// listRepeatedly lists the bucket many times, while another file keeps changing.
func (s *script) listRepeatedly() {
	for index := range 200 {
		var page object.ListPage
		if s.cached.Exists() {
			page.Entries = page.Entries.Append(testPath.Key(), s.cached.Fingerprint)
		}
		page.Entries = page.Entries.Append("other", object.Fingerprint{ETag: object.ETag{Digest: md5.Sum(fmt.Append(nil, index)), Form: 1}})
		s.guard.RecordListing(&s.request, &object.ListRequest{Prefix: "bucket/"}, &page)
	}
}

func TestDeletesAfterRepeatedListings(t *testing.T) {
	const omitted = "remove, direct 10, list-repeatedly, discover, list-repeatedly, "
	runScripts(t, false, map[string]string{
		"of a recent file that all have served":        "direct 10, discover, list-repeatedly, delete",
		"of a file that was written between them":      "list-repeatedly, sleep 5, direct 12, discover, list-repeatedly, delete",
		"of a file that was written through the cache": "list-repeatedly, through 12, list-repeatedly, delete",
		"of an omitted file":                           omitted + "delete!, sleep 800, list-repeatedly, delete!, sleep 101, delete missed",
		"of an overwritten file":                       "direct 12, list, discover, list-repeatedly, delete!",
		"of an undeleted write through the cache":      "list-repeatedly, remove, undelete, list-repeatedly, discover, list-repeatedly, delete!",
		"of a file that only replaced pages return":    "list-repeatedly, remove, undelete, list-repeatedly, delete!",
		"after a read":                                 omitted + "get, delete",
	})
}
