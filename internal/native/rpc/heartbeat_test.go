package rpc_test

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// Heartbeats come after about 0.5, 1, 2, 4, 6 and 8 s. A slow machine only lowers their count.
func TestHeldCallGetsFewerHeartbeatsAndStillTimesOutInSilence(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const holdDuration, maxHeartbeatCount = 9 * time.Second, 9
	_, address := startServer(t, rpc.ServerConfig{})
	proxy := nativetest.StartProxy(t, address)
	client, result := newClient(t, proxy.Address, user), make(chan error, 1)
	go func() { result <- callMethod(t.Context(), client, methodHold, nil) }()

	connection, err := rpc.DialRaw(t.Context(), address, user)
	check(t, err)
	defer connection.Close()
	check(t, connection.SetDeadline(time.Now().Add(holdDuration)))
	_, err = connection.Write(rpc.AppendRequest(nil, 1, methodHold, nil))
	check(t, err)
	received, err := io.ReadAll(connection)
	if count := len(received) / len(rpc.HeartbeatFrame); !errors.Is(err, os.ErrDeadlineExceeded) || count == 0 || count > maxHeartbeatCount {
		t.Errorf("received %d heartbeats and %v, expected 1 to %d until the deadline", count, err, maxHeartbeatCount)
	}
	if len(result) > 0 {
		t.Fatalf("the held call returned %v, expected it to wait", <-result)
	}
	proxy.SetSilent(true)
	if err := <-result; !errors.Is(err, rpc.ErrTimeout) {
		t.Errorf("the held call returned %v after the server went silent, expected ErrTimeout", err)
	}
}
