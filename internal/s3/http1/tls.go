package http1

import (
	"crypto/tls"

	"github.com/loxbridge/ringcache/internal/system/tlsqueue"
)

// connectionKey is the context key of the *Connection of a TLS handshake.
type connectionKey struct{}

// getInitialTLS returns the configuration that passes each handshake through the process's queue.
func (s *Server) getInitialTLS() *tls.Config {
	s.tlsOnce.Do(func() {
		queued := tlsqueue.NewConfig(s.TLS)
		s.initialTLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			connection := hello.Context().Value(connectionKey{}).(*Connection)
			connection.setTimeout(s.Timeouts.Idle) // Timeouts.Head is for the client's delays.
			defer connection.setTimeout(s.Timeouts.Head)
			return queued.WaitForTurn(connection.socket)
		}}
	})
	return s.initialTLS
}
