package store

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestOnlyFailedDialsAreALackOfConnections(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "unanswered") {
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
	if _, err := client.Head(t.Context(), amazonPath+"unanswered"); err == nil {
		t.Fatal("a HEAD without a response succeeded")
	}
	expectLack("unanswered requests on established connections", false)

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
