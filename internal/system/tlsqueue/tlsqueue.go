// Package tlsqueue limits the CPU time of a process's TLS handshakes. A signature with RSA-2048 takes as long as hundreds of
// hits. Without a queue, the handshakes of a large job would all run before the next heartbeat, and most would finish after their
// clients' timeouts. See journal/bugs/waiting-clients-take-the-ring-down.md.
//
// A handshake first waits for its turn, before its key exchange, and then for a signing slot. It holds neither while it waits
// for the network.
package tlsqueue

import (
	"container/list"
	"crypto"
	"crypto/tls"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// hangupCheckInterval bounds the time for which a waiting handshake keeps the descriptor of a client that has left.
const hangupCheckInterval = time.Second

var errClientLeft = errors.New("the client has closed the connection during the TLS handshake")

// The state is that of the process, as its processors are.
var (
	signingSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

	mutex       sync.Mutex
	isTurnTaken bool
	// waiters has a chan struct{} for each handshake. The newest goes first: in a long queue, the oldest is about to time out.
	waiters list.List
)

// Config is the TLS configuration of a server whose handshakes are queued.
type Config struct{ queued *tls.Config }

// NewConfig returns the queued form of base, which has its certificates in Certificates.
func NewConfig(base *tls.Config) Config {
	queued := base.Clone()
	queued.Certificates = slices.Clone(base.Certificates)
	for index, certificate := range queued.Certificates {
		if signer, ok := certificate.PrivateKey.(crypto.Signer); ok {
			queued.Certificates[index].PrivateKey = queuedSigner{signer}
		}
	}
	return Config{queued}
}

// WaitForTurn is for tls.Config.GetConfigForClient. It fails once socket is closed on either side.
func (c Config) WaitForTurn(socket *rawsocket.Conn) (*tls.Config, error) {
	if !acquireTurn(socket) {
		return nil, errClientLeft
	}
	defer releaseTurn()
	// This waits for the signatures of the handshakes that have had their turn.
	signingSlots <- struct{}{}
	<-signingSlots
	if socket.HasHungUp() {
		return nil, errClientLeft
	}
	return c.queued, nil
}

// CountWaiting returns the number of handshakes that wait for their turn.
func CountWaiting() int {
	mutex.Lock()
	defer mutex.Unlock()
	return waiters.Len()
}

func acquireTurn(socket *rawsocket.Conn) bool {
	mutex.Lock()
	if !isTurnTaken {
		isTurnTaken = true
		mutex.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	element := waiters.PushBack(granted)
	mutex.Unlock()
	for hasHungUp := false; !hasHungUp; hasHungUp = socket.HasHungUp() {
		select {
		case <-granted:
			return true
		case <-time.After(hangupCheckInterval):
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	waiters.Remove(element) // This does nothing if releaseTurn has removed it.
	return len(granted) > 0
}

func releaseTurn() {
	mutex.Lock()
	defer mutex.Unlock()
	if newest := waiters.Back(); newest != nil {
		waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		isTurnTaken = false
	}
}

type queuedSigner struct{ crypto.Signer }

func (s queuedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	signingSlots <- struct{}{}
	defer func() { <-signingSlots }()
	return s.Signer.Sign(random, digest, options)
}
