//go:build !race

package s3server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// staticBackend answers one connection without allocating.
type staticBackend struct {
	recordingBackend
	bytes.Reader
	content []byte
}

func (b *staticBackend) Close() error { return nil }

func (b *staticBackend) Get(context.Context, object.Path, object.GetOptions) (object.GetResult, error) {
	b.Reset(b.content)
	return object.GetResult{Info: testInfo, Length: int64(len(b.content)), Body: b}, nil
}

// newRoundTrip returns a function that sends a signed request and reads the response, which must end in suffix.
func newRoundTrip(t testing.TB, backend object.Backend, requestLine, suffix string, headers ...string) func() {
	server := startServer(t, Config{Backend: backend, Guard: readguard.New(nil, nil, 1<<20)})
	var request bytes.Buffer
	must.Get(0, server.newRequest(adminKey, requestLine, "", headers...).Write(&request))
	connection, response := must.Get(net.Dial("tcp", server.address)), make([]byte, 1<<20)
	t.Cleanup(func() { connection.Close() })
	return func() {
		must.Get(connection.Write(request.Bytes()))
		for size := 0; size < len(suffix) || string(response[size-len(suffix):size]) != suffix; {
			size += must.Get(connection.Read(response[size:]))
			if !bytes.HasPrefix(response, []byte("HTTP/1.1 20")) {
				t.Fatalf("%s returned %s", requestLine, response[:size])
			}
		}
	}
}

func TestSignedReadsDoNotAllocate(t *testing.T) {
	backend := &staticBackend{content: append(make([]byte, 4093), "end"...)}
	for name, roundTrip := range map[string]func(){
		"HEAD":        newRoundTrip(t, backend, "HEAD /bucket/day%3D1/part", "\r\n\r\n"),
		"GET":         newRoundTrip(t, backend, "GET /bucket/day%3D1/part?x-id=GetObject", "end", "x-amz-checksum-mode: ENABLED"),
		"guarded GET": newRoundTrip(t, backend, "GET /bucket/key", "end", "Range: bytes=0-4095"),
		"ranged GET":  newRoundTrip(t, backend, "GET /bucket/key", "end", "Range: bytes=0-4095", "If-Match: "+testInfo.ETag.Quoted()),
	} {
		if allocationCount := testing.AllocsPerRun(1000, roundTrip); allocationCount != 0 {
			t.Errorf("%s allocates %v times", name, allocationCount)
		}
	}
}

func BenchmarkListObjectsV2(b *testing.B) {
	page := object.ListPage{Count: object.StorePageSize}
	for i := range page.Count {
		version := testInfo.Fingerprint
		version.LastModified, version.Size = version.LastModified+int64(i)*7919, int64(i)*104729
		page.Entries = page.Entries.Append(fmt.Sprintf("datasets/images/train/shard-%05d/sample-%014d.jpeg", i/100, i), version)
	}
	backend := &recordingBackend{pages: map[string]object.ListPage{"": page}}
	roundTrip := newRoundTrip(b, backend, "GET /bucket?list-type=2&encoding-type=url", "\r\n0\r\n\r\n")
	for b.Loop() {
		roundTrip()
	}
	b.ReportMetric(float64(b.N*page.Count)/b.Elapsed().Seconds(), "entries/s")
}
