package nodehost

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestKnownIssuePreviousReleaseHasTheSameRingFormat(t *testing.T) {
	const previousRingFormat, previousProtocolVersion = 6, 5 // those of 0.2.0
	members := []ring.Member{{Address: nativetest.StartWorkerOfVersion(t, previousProtocolVersion)}}
	documents := &DocumentStore{Dial: nativetest.Peer}
	err := documents.checkFormat(t.Context(), ring.Document{FormatVersion: previousRingFormat, Members: members})
	knownissue.Check(t, err != nil, "a worker recognizes the ring of 0.2.0 as that of an earlier release")
}
