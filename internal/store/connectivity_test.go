package store

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestFailedDialsButNoTimeoutsAreALackOfConnections(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{ReadTimeout: time.Second}, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "unanswered") {
			<-request.Context().Done()
			panic(http.ErrAbortHandler)
		}
		sendObjectHeaders(response)
	})
	var isExhausted atomic.Bool
	dial := client.transport.DialContext
	client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isExhausted.Load() {
			return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.EMFILE}
		}
		return dial(ctx, network, address)
	}
	expectLack := func(step string, expected bool) {
		t.Helper()
		if actual := client.LacksConnections(); actual != expected {
			t.Fatalf("after %s, LacksConnections is %t, expected %t", step, actual, expected)
		}
	}
	// The first attempt times out, and the second ends with its context.
	hangContext, endHang := context.WithTimeout(t.Context(), 2*time.Second)
	defer endHang()
	if _, err := client.Head(hangContext, amazonPath+"unanswered"); err == nil {
		t.Fatal("a HEAD without a response succeeded")
	}
	expectLack("timeouts on established connections", false)

	isExhausted.Store(true)
	if _, err := client.Head(t.Context(), amazonPath); err == nil {
		t.Fatal("a HEAD without a connection succeeded")
	}
	expectLack("failed dials", true)

	isExhausted.Store(false)
	if _, err := client.Head(t.Context(), amazonPath); err != nil {
		t.Fatal(err)
	}
	expectLack("a response", false)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, shouldFail := range []bool{false, true} {
		isExhausted.Store(shouldFail)
		if err := client.HeadOnNewConnection(ctx, amazonPath); (err != nil) != shouldFail {
			t.Fatalf("with failing dials %t and an idle connection, HeadOnNewConnection returned %v", shouldFail, err)
		}
	}
}

func TestReadIsRetriedOnlyWhileEveryNewConnectionIsClosed(t *testing.T) {
	isolateConfiguration(t)
	for name, test := range map[string]struct {
		period           time.Duration
		isProbeAnswered  bool
		expectedError    error
		expectedAttempts int32
	}{
		"Outage":         {time.Hour, false, nil, maxFailedAttempts + 1},
		"PeriodHasEnded": {time.Nanosecond, false, object.ErrUnavailable, maxFailedAttempts},
		"OnlyThisPath":   {time.Hour, true, object.ErrUnavailable, maxFailedAttempts},
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int32
			var shared atomic.Pointer[Client]
			client := connectToMock(t, Config{ReconnectPeriod: test.period}, func(response http.ResponseWriter, request *http.Request) {
				if !strings.HasSuffix(request.URL.Path, "closed") || attemptCount.Add(1) > maxFailedAttempts {
					sendObjectHeaders(response)
					return
				}
				if attemptCount.Load() == 2 && !shared.Load().LacksConnections() {
					t.Error("after a closed connection, LacksConnections is false, expected true")
				}
				if test.isProbeAnswered {
					if err := shared.Load().HeadOnNewConnection(request.Context(), amazonPath); err != nil {
						t.Error(err)
					}
				}
				panic(http.ErrAbortHandler)
			})
			shared.Store(client)
			_, err := client.Head(t.Context(), amazonPath+"closed")
			if !errors.Is(err, test.expectedError) || attemptCount.Load() != test.expectedAttempts {
				t.Errorf("HEAD returned %v after %d attempts, expected %v after %d", err, attemptCount.Load(), test.expectedError, test.expectedAttempts)
			}
		})
	}
}
