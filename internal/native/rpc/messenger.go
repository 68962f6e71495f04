package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// redialInterval is the shortest time between two connection attempts on one connection class.
	redialInterval = 20 * time.Millisecond
	// acknowledgmentTimeout is how long sent messages may stay unacknowledged before a connection class reconnects. Without it,
	// TCP's retransmission backoff would keep a connection class silent for up to a minute after a partition has healed.
	acknowledgmentTimeout = 3 * time.Second
)

type classKey struct {
	address string
	class   uint8
}

type messageClass struct {
	*connection
	dialedAt time.Time
}

// Messenger sends one-way messages to peers. Each connection class has its own connection to each address. Messages of a class
// arrive in order while its connection lasts, and any may be lost.
type Messenger struct {
	config    DialConfig
	onRefused func(address string)

	mutex   sync.Mutex
	classes map[classKey]messageClass // nil after Close
}

// NewMessenger returns a messenger. onRefused, if it is not nil, is called on another goroutine whenever an address
// refuses a connection, or ends it during the handshake.
func NewMessenger(config DialConfig, onRefused func(address string)) *Messenger {
	return &Messenger{config: config.WithResumption(), onRefused: onRefused, classes: map[classKey]messageClass{}}
}

// Send queues a copy of payload and never blocks. It drops the message and returns false if payload is over
// MaxMessageSize, if 32 MiB are queued on the connection class, or if the connection class has just failed to connect.
// isAlone means that no other message follows at once, so that Send can write it instead of waking the connection's writer.
func (m *Messenger) Send(address string, class uint8, payload []byte, isAlone bool) bool {
	target := m.getConnection(classKey{address, class})
	if target == nil || len(payload) > MaxMessageSize {
		return false
	}
	target.mutex.Lock()
	if target.err != nil || len(target.queued)+len(payload) > maxQueuedBytes {
		target.mutex.Unlock()
		return false
	}
	target.queueFrame(header{frameType: frameMessage}, payload)
	if isAlone && len(payload) <= MaxInlineRequestSize {
		target.tryWriteLocked()
	}
	target.flushAndUnlock(false)
	return true
}

func (m *Messenger) getConnection(key classKey) *connection {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	class, ok := m.classes[key]
	if m.classes != nil && (!ok || (class.hasFailed() && time.Since(class.dialedAt) >= redialInterval)) {
		class = messageClass{dialedAt: time.Now(), connection: newConnection(key.address, m.config, false, nil, func(stream net.Conn, err error) {
			if err == nil {
				setAcknowledgmentTimeout(getSocket(stream).TCPConn, acknowledgmentTimeout)
			} else if isRefusal(err) && m.onRefused != nil {
				m.onRefused(key.address)
			}
		})}
		// Most links are idle until a ring change, which is the worst time for every pair of workers to connect.
		class.mutex.Lock()
		class.staysOpen = true
		class.mutex.Unlock()
		m.classes[key] = class
	}
	return class.connection
}

// isRefusal reports whether the error of a dial shows that no worker listens at the address. A TCP proxy, such as that of a
// container's published port, accepts the connection and then closes it.
func isRefusal(err error) bool {
	if failure, isDisconnect := errors.AsType[*disconnectError](err); isDisconnect {
		err = failure.cause
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Disconnect closes the connection classes to address and drops their queues. A later Send connects again.
func (m *Messenger) Disconnect(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, class := range m.classes {
		if key.address == address {
			class.fail(errClientClosed)
			delete(m.classes, key)
		}
	}
}

// Close closes every connection class. Later messages are dropped.
func (m *Messenger) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, class := range m.classes {
		class.fail(errClientClosed)
	}
	m.classes = nil
}
