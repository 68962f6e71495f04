package nodehost

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestPreviousFormatIsAcceptedOnceItsWorkersHaveStopped(t *testing.T) {
	earlier, current := nativetest.StartWorkerOfVersion(t, 2), nativetest.Start(t, 1).GetAddresses()[0]
	previous := nativetest.StartWorkerOfVersion(t, 5) // 0.2.0
	stopped := nativetest.Listen(t)
	nativetest.Check(t, stopped.Close())
	documents := &DocumentStore{Dial: nativetest.Peer}
	for _, test := range []struct {
		format                     int
		lastAddress, expectedError string
	}{
		{1, current, ""},
		{2, current, ""},
		{3, current, ""},
		{4, current, ""},
		{5, current, ""},
		{6, current, ""},
		{1, earlier, "runs an earlier release"},
		{2, earlier, "runs an earlier release"},
		{3, earlier, "runs an earlier release"},
		{4, earlier, earlier + " runs an earlier release (ring format 4 and protocol version 2, expected 7 and 6)"},
		{6, previous, previous + " runs an earlier release (ring format 6 and protocol version 5, expected 7 and 6)"},
		{0, current, "format_version is 0"},
		{ring.FormatVersion, earlier, ""},
		{ring.FormatVersion + 1, current, fmt.Sprint("format_version is ", ring.FormatVersion+1)},
	} {
		members := []ring.Member{{Address: stopped.Addr().String()}, {Address: test.lastAddress}}
		err := documents.checkFormat(t.Context(), ring.Document{FormatVersion: test.format, Members: members})
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: checkFormat returned %v", test, err)
		}
	}
}

// A worker of an earlier protocol would otherwise accept the ring document, and could exclude the upgraded workers.
func TestRingFormatChangesWithTheProtocol(t *testing.T) {
	firstRingFormats := map[int]int{5: 6, 6: 7} // by protocol version
	if expected, ok := firstRingFormats[rpc.FormatVersion]; !ok || ring.FormatVersion < expected {
		t.Errorf("protocol version %d has ring format %d, expected a new format and its entry in %v", rpc.FormatVersion, ring.FormatVersion, firstRingFormats)
	}
}

// The files were written by workers of those formats.
func TestDocumentOfEachEarlierFormatIsDecoded(t *testing.T) {
	for format := 1; format < ring.FormatVersion; format++ {
		content, err := os.ReadFile(fmt.Sprintf("testdata/ring-format-%d.json", format))
		nativetest.Check(t, err)
		var document ring.Document
		nativetest.Check(t, json.Unmarshal(content, &document))
		if document.FormatVersion != format || len(document.ClusterID) != 32 || document.Epoch != 2 ||
			len(document.Members) != 2 || min(document.Members[0].ID, document.Members[1].ID) != "worker-0" || document.Members[1].Address == "" {
			t.Errorf("the document of format %d is %+v, expected its cluster ID, epoch 2 and two members", format, document)
		}
	}
}
