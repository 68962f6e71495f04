package s3server

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

var testChecksum = object.Checksum{Algorithm: object.ChecksumCRC32, Type: "FULL_OBJECT", Value: "AAAAAQ=="}

// checksumBackend has testChecksum for every key. The name of a key selects another version or a failure.
type checksumBackend struct{ argumentBackend }

func (b checksumBackend) ReadChecksum(_ context.Context, path object.Path) (object.VersionChecksum, error) {
	stored := object.VersionChecksum{Version: testInfo.Fingerprint, Checksum: testChecksum}
	_ = b.recordCall("ReadChecksum")
	if path.Key() == "replaced" {
		stored.Version.LastModified++
	}
	return stored, map[string]error{"denied": object.ErrAccessDenied, "unavailable": object.ErrUnavailable}[path.Key()]
}

func (b checksumBackend) Copy(ctx context.Context, path object.Path, _ object.CopySource, _ object.CopyOptions) (object.Fingerprint, error) {
	reported := testInfo.ETag
	if path.Key() == "replaced" {
		reported.Digest[0]++
	}
	object.ReportChecksum(ctx, reported, testChecksum)
	return testInfo.Fingerprint, nil
}

func TestChecksumIsReturnedOnlyWithItsVersion(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: checksumBackend{argumentBackend{backend}}})
	const mode, strict = "x-amz-checksum-mode: ENABLED", "cache-control: no-cache"
	present, absent := testChecksum.Value, "!"+testChecksum.Value
	for _, method := range []string{"HEAD", "GET"} {
		for _, test := range []struct {
			key                    string
			headers                []string
			status, checksum, call string
		}{
			{"key", []string{mode, strict}, "status 200", present, "ReadChecksum"},
			{"replaced", []string{mode, strict}, "status 200", absent, "ReadChecksum"},
			{"denied", []string{mode, strict}, "status 200", absent, "ReadChecksum"},
			{"unavailable", []string{mode, strict}, "status 503", absent, "ReadChecksum"},
			{"key", []string{mode}, "status 200", absent, "!ReadChecksum"},
			{"key", []string{strict}, "status 200", absent, "!ReadChecksum"},
			{"key", []string{mode, strict, "range: bytes=1-2"}, "status 206", absent, "!ReadChecksum"},
		} {
			requestLine := method + " /bucket/" + test.key
			expectText(t, requestLine, server.sendRequest(adminKey, requestLine, "", test.headers...), test.status, test.checksum)
			expectText(t, "the calls of "+requestLine, backend.takeCalls(), test.call)
		}
	}
	for key, expected := range map[string]string{"key": present, "replaced": absent} {
		response := server.sendRequest(adminKey, "PUT /bucket/"+key, "", "x-amz-copy-source: bucket/source")
		expectText(t, "a copy to "+key, response, "status 200", expected)
	}
}
