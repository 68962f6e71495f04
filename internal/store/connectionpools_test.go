package store

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestHeadUsesIdleConnectionOfGets(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) { sendObjectHeaders(response) })
	var isRefused atomic.Bool
	dial := client.transport.DialContext
	client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isRefused.Load() {
			return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
		}
		return dial(ctx, network, address)
	}
	result, err := client.Get(t.Context(), amazonPath, object.GetOptions{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(io.Discard, result.Body); err != nil {
		t.Fatal(err)
	}
	result.Body.Close()

	isRefused.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := client.Head(ctx, amazonPath); err != nil {
		t.Errorf("HEAD returned %v while the store refuses new connections, expected it to use that of the GET", err)
	}
}
