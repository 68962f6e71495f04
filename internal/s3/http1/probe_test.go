package http1

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestProbesLeaveTheResponseIntact(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		client := startServer(t, func(exchange *Exchange) {
			probeCount, err := strconv.Atoi(exchange.Target[1:])
			for range probeCount {
				err = errors.Join(err, exchange.ProbeClient())
			}
			sendText(exchange, 412, fmt.Sprint(err))
		}, transport).sendRequest("")
		for probeCount, result := range map[int]string{0: "<nil>", 1: "<nil>", 7: "<nil>", 8: errProbeLimit.Error()} {
			client.sendText(fmt.Sprintf("DELETE /%d HTTP/1.1\r\nHost: h\r\n\r\n", probeCount))
			client.expectResponse(412, result)
		}
		for probeCount, interimCount := range map[int]int{0: 0, 1: 0, 4: 0, 5: 1, 13: 1, 18: 2} {
			client.sendText(fmt.Sprintf("DELETE /%d HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n\r\n", probeCount))
			for range 1 + interimCount {
				client.expectResponse(100, "")
			}
			client.expectResponse(412, "<nil>")
		}
		client.sendText("DELETE /8 HTTP/1.0\r\nHost: h\r\n\r\n")
		client.expectResponse(412, errProbeLimit.Error())
	})
}

func TestProbeOfAClosedSocketFails(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		closed, results := make(chan struct{}), make(chan error)
		client := startServer(t, func(exchange *Exchange) {
			results <- exchange.ProbeClient()
			<-closed
			results <- exchange.ProbeClient()
		}, transport).sendRequest("DELETE / HTTP/1.1\r\nHost: h\r\n\r\n")
		requireNoError(t, receiveValue(t, results)) // although the client does not read
		client.Close()
		close(closed)
		if receiveValue(t, results) == nil {
			t.Error("the probe succeeded after the client had closed its socket")
		}
	})
}

func TestKnownIssueCrashAfterAProbeCutsTheStatusLine(t *testing.T) {
	client := startServer(t, func(exchange *Exchange) {
		_ = exchange.ProbeClient()
		exchange.Abort()
	}).sendRequest("DELETE / HTTP/1.1\r\nHost: h\r\n\r\n")
	received, _ := io.ReadAll(client)
	knownissue.Check(t, len(received) == 0, "a connection that ends before its response has no part of a status line")
}
