package rpc_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/tlstest"
)

// dialAndReportResumption returns whether the handshake has resumed a session.
func dialAndReportResumption(t *testing.T, address string, config rpc.DialConfig) (bool, error) {
	connection, err := rpc.DialRaw(t.Context(), address, config)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().DidResume, nil
}

func TestWorkersWithOnePrivateKeyResumeEachOthersSessions(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	signer, opaqueTLS, _ := tlstest.NewHeldSigner(t)
	signer.Release()
	for name, test := range map[string]struct {
		secondTLS *tls.Config
		configure func(*tls.Config)
		expected  bool
	}{
		"same key":        {serverTLS, func(*tls.Config) {}, true},
		"opaque key":      {opaqueTLS, func(*tls.Config) {}, false},
		"TLS 1.2":         {serverTLS, func(config *tls.Config) { config.MaxVersion = tls.VersionTLS12 }, false},
		"custom verifier": {serverTLS, func(config *tls.Config) { config.VerifyPeerCertificate = acceptCertificate }, false},
	} {
		for _, credentials := range []rpc.DialConfig{user, peer} {
			_, first := startServer(t, rpc.ServerConfig{TLS: serverTLS})
			_, second := startServer(t, rpc.ServerConfig{TLS: test.secondTLS})
			config := credentials.WithResumption()
			config.TLS = clientTLS.Clone()
			test.configure(config.TLS)
			_, err := dialAndReportResumption(t, first, config)
			check(t, err)
			if hasResumed, err := dialAndReportResumption(t, second, config); err != nil || hasResumed != test.expected {
				t.Errorf("%s: the second worker has resumed: %t, with error %v, expected %t", name, hasResumed, err, test.expected)
			}
		}
	}
}

func TestClientKeepsATicketForEachName(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	signer, opaqueTLS, _ := tlstest.NewHeldSigner(t)
	signer.Release()
	_, first := startServer(t, rpc.ServerConfig{TLS: serverTLS})
	_, second := startServer(t, rpc.ServerConfig{TLS: opaqueTLS})
	config := user.WithResumption()
	for _, expected := range []bool{false, true} {
		for address, name := range map[string]string{first: "127.0.0.1", second: "example.com"} {
			config.TLS = clientTLS.Clone()
			config.TLS.ServerName = name
			if hasResumed, err := dialAndReportResumption(t, address, config); err != nil || hasResumed != expected {
				t.Errorf("%s has resumed: %t, with error %v, expected %t", name, hasResumed, err, expected)
			}
		}
	}
}

func acceptCertificate([][]byte, [][]*x509.Certificate) error { return nil }

func TestTicketReplacesNoCheck(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	_, address := startServer(t, rpc.ServerConfig{TLS: serverTLS})
	for name, change := range map[string]func(*rpc.DialConfig){
		"another name":      func(config *rpc.DialConfig) { config.TLS.ServerName = "other.invalid" },
		"another authority": func(config *rpc.DialConfig) { config.TLS.RootCAs = x509.NewCertPool() },
		"another secret":    func(config *rpc.DialConfig) { config.Secret = "wrong" },
	} {
		config := user.WithResumption()
		config.TLS = clientTLS
		_, err := dialAndReportResumption(t, address, config)
		check(t, err)
		changed := config
		changed.TLS = clientTLS.Clone()
		change(&changed)
		_, err = dialAndReportResumption(t, address, changed)
		if _, isNetworkError := errors.AsType[net.Error](err); err == nil || isNetworkError {
			t.Errorf("a client with a ticket and %s got %v, expected a rejection", name, err)
		}
		if hasResumed, err := dialAndReportResumption(t, address, config); err != nil || !hasResumed {
			t.Errorf("after a failure for %s, the client has resumed: %t, with error %v, expected true", name, hasResumed, err)
		}
	}
}
