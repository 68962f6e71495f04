package rpc

import (
	"container/list"
	"crypto/tls"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/system/descriptors"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// A new connection can be a peer's, so it is never closed unread. It is unidentified until its first message shows a client, or
// until it has proved the peer secret. Only clients count toward MaxConnections.
const (
	// While maxUnidentified connections are unidentified, further ones wait in the listener's backlog, and the oldest is closed
	// once it has been open for identificationTimeout.
	maxUnidentified       = 4096
	identificationTimeout = 2 * time.Second
	backlogPollInterval   = 5 * time.Millisecond
)

// connectionSlot is what a connection counts toward.
type connectionSlot struct {
	acceptedAt time.Time
	// Server.mutex guards these fields.
	unidentified *list.Element
	isClient     bool
	share        *auth.Share
}

// waitForUnidentifiedSlot returns once another connection may be accepted.
func (s *Server) waitForUnidentifiedSlot() {
	for ; s.ctx.Err() == nil; time.Sleep(backlogPollInterval) {
		s.mutex.Lock()
		hasSlot := s.unidentified.Len() < maxUnidentified
		if !hasSlot {
			oldest := s.unidentified.Front().Value.(*serverConnection)
			if hasSlot = time.Since(oldest.slot.acceptedAt) >= identificationTimeout; hasSlot {
				s.unidentified.Remove(oldest.slot.unidentified)
				oldest.close()
			}
		}
		s.mutex.Unlock()
		if hasSlot {
			return
		}
	}
}

func (s *Server) startConnection(socket *rawsocket.Conn) {
	_ = socket.SetKeepAliveConfig(serverKeepAlive) // fails only if the socket is closed, as the first read does
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		socket.Close()
		return
	}
	connection := newServerConnection(s, socket)
	connection.slot = connectionSlot{acceptedAt: time.Now(), unidentified: s.unidentified.PushBack(connection)}
	s.connections[connection] = struct{}{}
	s.tasks.Go(func() {
		err := connection.serve()
		connection.slot.share.Release()
		s.logConnectionError(socket.RemoteAddr(), err)
		connection.close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unidentified.Remove(connection.slot.unidentified)
		if connection.slot.isClient {
			s.clientCount--
		}
		delete(s.connections, connection)
		connection.addStats(&s.closedStats)
	})
}

// markIdentified may be called repeatedly.
func (c *serverConnection) markIdentified() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	c.server.unidentified.Remove(c.slot.unidentified)
}

// countAsClient reports whether the connection is within the limits on clients. It returns how many more MaxConnections allows.
func (c *serverConnection) countAsClient() (freeCount int, ok bool) {
	s := c.server
	hasClientDescriptor := descriptors.ClassifySocket(c.socket.GetRaw()) == descriptors.Client
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !c.slot.isClient && hasClientDescriptor && s.clientCount < s.config.MaxConnections {
		c.slot.isClient = true
		s.clientCount++
		s.unidentified.Remove(c.slot.unidentified)
	}
	return s.config.MaxConnections - s.clientCount, c.slot.isClient
}

// admitClient is countAsClient with the share of keyID.
func (c *serverConnection) admitClient(keyID string) bool {
	freeCount, ok := c.countAsClient()
	if ok {
		freeCount = min(freeCount, descriptors.CountFreeForClients(c.socket.GetRaw()))
		c.slot.share, ok = c.server.connectionShares.TryAcquire(keyID, freeCount+1)
	}
	return ok
}

// admitTLSHandshake lets a peer's handshake run at once. It queues a client's, or refuses it before its key exchange.
func (c *serverConnection) admitTLSHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedProtos, peerProtocol) {
		return c.server.config.TLS, nil
	}
	if _, ok := c.countAsClient(); !ok {
		_, _ = c.socket.Write([]byte(tlsRefusal)) // A client that misses it sees a disconnect, and also tries again.
		return nil, ErrOverloaded
	}
	return c.server.queuedTLS.WaitForTurn(c.socket)
}

// getTLSConfig is tls.Config.GetConfigForClient.
func (s *Server) getTLSConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return hello.Context().Value(connectionKey{}).(*serverConnection).admitTLSHandshake(hello)
}

// connectionKey is the context key of the *serverConnection of a TLS handshake.
type connectionKey struct{}
