package store

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The first HEAD holds the only connection until the second has begun a dial that never completes.
func TestKnownIssueDialingHeadIgnoresIdleConnection(t *testing.T) {
	isolateConfiguration(t)
	firstArrived, dialStarted := make(chan struct{}), make(chan struct{})
	var hasRequest atomic.Bool
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if !hasRequest.Swap(true) {
			close(firstArrived)
			select {
			case <-dialStarted:
			case <-request.Context().Done():
			}
		}
		sendObjectHeaders(response)
	})
	dial, reportDial := client.transport.DialContext, sync.OnceFunc(func() { close(dialStarted) })
	client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !hasRequest.Load() {
			return dial(ctx, network, address)
		}
		reportDial()
		select {
		case <-ctx.Done():
		case <-t.Context().Done():
		}
		return nil, &net.OpError{Op: "dial", Net: network, Err: context.DeadlineExceeded}
	}
	firstResult := make(chan error, 1)
	go func() {
		_, err := client.Head(t.Context(), amazonPath)
		firstResult <- err
	}()
	select {
	case <-firstArrived:
	case err := <-firstResult:
		t.Fatalf("the first HEAD returned %v, expected it to wait for the second", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*defaultReadTimeout) // includes a retry
	defer cancel()
	_, err := client.Head(ctx, amazonPath)
	if firstErr := <-firstResult; firstErr != nil {
		t.Fatal(firstErr)
	}
	t.Logf("the second HEAD returned %v", err)
	knownissue.Check(t, err == nil, "a HEAD whose dial hangs takes a connection that becomes idle")
}
