package datapath

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

func TestProvisionalAttributesContradictOnlyOtherAttributesOfTheirVersion(t *testing.T) {
	const path object.Path = "bucket/file"
	service := &Service{}
	served := object.Info{Fingerprint: object.Fingerprint{ETag: object.ParseETag("a"), Size: 1}, Attributes: "x-amz-meta-version: new\r\n"}
	service.provisional.recordResponse(path, &response{info: served, timing: store.Timing{StartedAt: clock.Now()}})
	for info, expected := range map[object.Info]bool{served: false, {Fingerprint: served.Fingerprint}: true, {}: false} {
		if actual := service.HasOtherAttributes(path, info); actual != expected {
			t.Errorf("HasOtherAttributes(%+v) is %t, expected %t", info, actual, expected)
		}
	}
}
