package rpc

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"sync"
)

// A client connects to every worker, and a signature costs a worker several times the rest of a TLS handshake. So workers that
// have the same private key accept each other's session tickets, also after a restart, and a client needs one signature in all.
// See journal/idle-connections.md.

// shareTickets returns a copy of config whose ticket key follows from its private key. Whoever has that could impersonate the
// worker anyway. A private key that cannot be exported leaves the ticket key random.
func shareTickets(config *tls.Config) *tls.Config {
	shared := config.Clone()
	if len(shared.Certificates) == 0 {
		return shared
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(shared.Certificates[0].PrivateKey)
	if err != nil {
		return shared
	}
	ticketKey, _ := hkdf.Key(sha256.New, privateKey, nil, "ringcache native session tickets", sha256.Size) // fails only for other sizes
	shared.SetSessionTicketKeys([][sha256.Size]byte{[sha256.Size]byte(ticketKey)})
	shared.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		// A ticket of TLS 1.2 has the session's secret. One of TLS 1.3 reveals no traffic, since each resumption exchanges new keys.
		if state.Version < tls.VersionTLS13 {
			return []byte{}, nil
		}
		return shared.EncryptTicket(state, session)
	}
	return shared
}

// maxTicketCount bounds the tickets of a client whose workers keep changing their addresses.
const maxTicketCount = 1024

// ticketCache has the latest ticket for each server name. A new name gets the latest of any. Package tls offers a ticket only if its
// certificate is still trusted, and is valid for the name that is being dialed.
type ticketCache struct {
	mutex  sync.Mutex
	byName map[string]*tls.ClientSessionState
	latest *tls.ClientSessionState
}

// Get implements tls.ClientSessionCache.
func (c *ticketCache) Get(serverName string) (*tls.ClientSessionState, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session := cmp.Or(c.byName[serverName], c.latest)
	return session, session != nil
}

// Put implements tls.ClientSessionCache. It ignores the deletion that follows each failed handshake: a worker that is too busy
// for one would then have to sign the next.
func (c *ticketCache) Put(serverName string, session *tls.ClientSessionState) {
	if session == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byName == nil || len(c.byName) >= maxTicketCount {
		c.byName = map[string]*tls.ClientSessionState{}
	}
	c.byName[serverName], c.latest = session, session
}

// WithResumption returns c with a cache of TLS tickets, which all copies of the result share.
func (c DialConfig) WithResumption() DialConfig {
	if c.tickets == nil {
		c.tickets = new(ticketCache)
	}
	return c
}
