package rpc_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/system/overload"
)

func TestOverloadRefusesOnlySheddableMethods(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	for _, configs := range [][2]*tls.Config{{}, {serverTLS, clientTLS}} {
		// With a negative bound every request is late.
		server, address := startServer(t, rpc.ServerConfig{TLS: configs[0], Overload: overload.NewController(-1), SheddableMethods: []uint8{methodEchoInline}})
		dial := user
		dial.TLS = configs[1]
		client := newClient(t, address, dial)
		waitUntil(t, "a hit is refused", func() bool {
			err := callMethod(t.Context(), client, methodEchoInline, []byte("hit"))
			if err != nil && !errors.Is(err, rpc.ErrOverloaded) {
				t.Fatalf("error is %v, expected nil or ErrOverloaded", err)
			}
			return err != nil
		})
		for range 200 {
			check(t, callMethod(t.Context(), client, methodEcho, []byte("other")))
		}
		if shedCount := server.GetStats().ShedCalls; shedCount != 1 {
			t.Errorf("ShedCalls is %d, expected 1", shedCount)
		}
	}
}

func TestCallBeyondTheLimitIsToldToWaitDuringATakeover(t *testing.T) {
	controller := overload.NewController(overload.DefaultMaxDelay)
	server, address := startServer(t, rpc.ServerConfig{Overload: controller, Limits: rpc.Limits{MaxInFlight: 1}})
	client := newClient(t, address, user)
	go func() { _ = callMethod(t.Context(), client, methodHold, nil) }()
	waitUntil(t, "a call is in flight", func() bool { return server.GetStats().InFlight == 1 })
	for _, isInTakeover := range []bool{false, true} {
		if err := callMethod(t.Context(), client, methodEcho, nil); !errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, rpc.ErrCongested) != isInTakeover {
			t.Errorf("the call returned %v with isInTakeover %t, expected ErrOverloaded, and ErrCongested only in a takeover", err, isInTakeover)
		}
		controller.HandleRingChange()
	}
}
