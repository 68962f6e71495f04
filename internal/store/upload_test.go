package store

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// countingReader returns any number of bytes, and counts them.
type countingReader struct{ count atomic.Int64 }

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.count.Add(int64(len(buffer)))
	return len(buffer), nil
}

// The watchdog of an upload sees no progress while the bytes that the kernel has taken drain to a slow store.
func TestUploadIsNotReadFarAheadOfTheStore(t *testing.T) {
	isolateConfiguration(t)
	const maxLead = 1536 << 10
	ctx, cancel := context.WithCancel(t.Context())
	var source countingReader
	leads := make(chan int64, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		leads <- source.count.Load()
		cancel()
	}))
	defer server.Close()
	client, err := New(ctx, Config{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret", Region: "us-east-1"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, err = client.Put(ctx, "bucket/key", object.Body{Reader: &source, Size: 1 << 30}, object.PutOptions{})
	select {
	case lead := <-leads:
		if lead > maxLead {
			t.Errorf("the upload was read %d bytes ahead of the store, expected at most %d", lead, maxLead)
		}
	default:
		t.Fatalf("Put returned %v before its request had reached the store", err)
	}
}
