// Package tlstest has a TLS key whose signatures a test can count and delay.
package tlstest

import (
	"crypto"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
)

// HeldSigner is the private key of a TLS server. Its signatures wait for Release.
type HeldSigner struct {
	crypto.Signer
	// StartedCount counts the signatures that have started.
	StartedCount atomic.Int64
	// Release ends the wait of all current and future signatures.
	Release  func()
	released chan struct{}
}

// NewHeldSigner also returns the configurations of a server with that key, and of its clients on 127.0.0.1. A held signature
// blocks the other TLS servers of the process, so the test must not be parallel. It must call Release before it stops its server.
func NewHeldSigner(t testing.TB) (signer *HeldSigner, server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	certificate := source.TLS.Certificates[0]
	signer = &HeldSigner{Signer: certificate.PrivateKey.(crypto.Signer), released: make(chan struct{})}
	signer.Release, certificate.PrivateKey = sync.OnceFunc(func() { close(signer.released) }), signer
	t.Cleanup(signer.Release)
	return signer, &tls.Config{Certificates: []tls.Certificate{certificate}}, source.Client().Transport.(*http.Transport).TLSClientConfig
}

// Sign implements crypto.Signer.
func (s *HeldSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.StartedCount.Add(1)
	<-s.released
	return s.Signer.Sign(random, digest, options)
}
