package coherence

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// Another worker can be the home by then, and have received another version.
func TestHomeWithoutLeasesReportsNoConfirmation(t *testing.T) {
	const path = "bucket/d/_SUCCESS"
	e, host := newIsolatedEngine()
	record := e.home.addMarkerRecord(path)
	record.setVersion(object.Fingerprint{ETag: object.ParseETag("a")}, host.Now())
	record.isConfirmed = true
	for _, hasLeases := range []bool{true, false} {
		host.leaseExpiry = host.Now()
		if hasLeases {
			host.leaseExpiry = host.Now().Add(time.Second)
		}
		if reports := e.home.reportMarkers(span.Set{span.OfPath(path)}); len(reports) != 1 || reports[0].IsConfirmed != hasLeases {
			t.Errorf("with hasLeases = %t the reports are %+v, expected one with IsConfirmed = %t", hasLeases, reports, hasLeases)
		}
	}
}
