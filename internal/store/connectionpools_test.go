package store

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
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

// Whichever kind of request has opened a connection, every other kind uses it while it is idle.
func TestRequestsOfAllKindsShareOneConnection(t *testing.T) {
	isolateConfiguration(t)
	requests := map[string]func(*Client) error{
		"HEAD": func(client *Client) error {
			_, err := client.Head(t.Context(), amazonPath)
			return err
		},
		"GET": func(client *Client) error {
			result, err := client.Get(t.Context(), amazonPath, object.GetOptions{})
			if err == nil {
				_, err = io.Copy(io.Discard, result.Body)
				result.Body.Close()
			}
			return err
		},
		"PUT": func(client *Client) error { return putText(t.Context(), client, amazonPath, "") },
	}
	for firstName, first := range requests {
		for secondName, second := range requests {
			client := connectToMock(t, Config{IsSingleAttempt: true}, func(response http.ResponseWriter, _ *http.Request) { sendObjectHeaders(response) })
			if err := first(client); err != nil {
				t.Fatal(err)
			}
			client.transport.DialContext = func(_ context.Context, network, _ string) (net.Conn, error) {
				return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
			}
			refusedAt := clock.Now()
			if err := errors.Join(second(client), first(client)); err != nil {
				t.Errorf("%s after %s: the error is %v while the store refuses new connections, expected none", secondName, firstName, err)
			}
			if client.counters.connectivity.hasDialedSince(refusedAt) {
				t.Errorf("%s after %s: the connection counts as new, expected it to count as reused", secondName, firstName)
			}
		}
	}
}

// The first HEAD holds the only connection until the second has begun a dial that never completes.
func TestDialingHeadTakesIdleConnection(t *testing.T) {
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
	if err != nil {
		t.Errorf("the second HEAD returned %v, expected it to take the connection of the first", err)
	}
}
