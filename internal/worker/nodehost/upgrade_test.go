package nodehost

import (
	"context"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

func TestPreviousFormatIsAcceptedOnceItsWorkersHaveStopped(t *testing.T) {
	runningFormats := map[string]int{"old:1": 1, "old:2": 2, "old:3": 3, "new:1": ring.FormatVersion}
	documents := &DocumentStore{GetMemberRing: func(_ context.Context, address string) (ring.Document, error) {
		if runningFormats[address] == 0 {
			return ring.Document{}, object.ErrUnavailable
		}
		return ring.Document{FormatVersion: runningFormats[address]}, nil
	}}
	for _, test := range []struct {
		format                     int
		lastAddress, expectedError string
	}{
		{1, "new:1", ""},
		{2, "new:1", ""},
		{2, "old:2", "at old:2 runs an earlier release"},
		{3, "new:1", ""},
		{3, "old:3", "at old:3 runs an earlier release"},
		{0, "new:1", "format_version is 0"},
		{1, "old:1", "at old:1 runs an earlier release"},
		{ring.FormatVersion, "old:1", ""},
		{ring.FormatVersion + 1, "new:1", "format_version is 5"},
	} {
		members := []ring.Member{{Address: "stopped:1"}, {Address: test.lastAddress}}
		err := documents.checkFormat(t.Context(), ring.Document{FormatVersion: test.format, Members: members})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: checkFormat returned %v", test, err)
		}
	}
}
