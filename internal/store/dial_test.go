package store

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
)

func TestConnectionsAreSpreadOverTheAddressesThatAccept(t *testing.T) {
	connected := map[string]bool{}
	dialer := spreadingDialer{
		lookUpAddresses: func(context.Context, string, string) (addresses []netip.Addr, _ error) {
			for _, text := range []string{"127.0.0.1", "::1", "127.0.0.2", "127.0.0.3"} {
				addresses = append(addresses, netip.MustParseAddr(text))
			}
			return addresses, nil
		},
		dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "127.0.0.3:443" {
				return nil, syscall.ECONNREFUSED
			}
			connected[address] = true
			return new(net.TCPConn), nil
		},
	}
	for range 200 {
		if _, err := dialer.DialContext(t.Context(), "tcp", "store.test:443"); err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{"127.0.0.1:443", "127.0.0.2:443", "store.test:443"}
	if actual := slices.Sorted(maps.Keys(connected)); !slices.Equal(actual, expected) {
		t.Errorf("connections went to %q, expected %q", actual, expected)
	}
}
