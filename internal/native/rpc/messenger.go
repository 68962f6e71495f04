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
	// redialInterval is the shortest time between two connection attempts on one lane.
	redialInterval = 20 * time.Millisecond
	// acknowledgmentTimeout is how long sent messages may stay unacknowledged before a lane reconnects. Without it,
	// TCP's retransmission backoff would keep a lane silent for up to a minute after a partition has healed.
	acknowledgmentTimeout = 3 * time.Second
)

type laneKey struct {
	address string
	lane    uint8
}

type messageLane struct {
	*connection
	dialedAt time.Time
}

// Messenger sends one-way messages to peers. Each lane to each address has its own connection. Messages of a lane
// arrive in order while its connection lasts, and any may be lost.
type Messenger struct {
	config    DialConfig
	onRefused func(address string)

	mutex sync.Mutex
	lanes map[laneKey]messageLane // nil after Close
}

// NewMessenger returns a messenger. onRefused, if it is not nil, is called on another goroutine whenever an address
// refuses a connection, or ends it during the handshake.
func NewMessenger(config DialConfig, onRefused func(address string)) *Messenger {
	return &Messenger{config: config, onRefused: onRefused, lanes: map[laneKey]messageLane{}}
}

// Send queues a copy of payload and never blocks. It drops the message and returns false if payload is over
// MaxMessageSize, if 32 MiB are queued on the lane, or if the lane has just failed to connect.
// isAlone means that no other message follows at once, so that Send can write it instead of waking the lane's writer.
func (m *Messenger) Send(address string, lane uint8, payload []byte, isAlone bool) bool {
	target := m.getConnection(laneKey{address, lane})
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

func (m *Messenger) getConnection(key laneKey) *connection {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lane, ok := m.lanes[key]
	if m.lanes != nil && (!ok || lane.hasFailed() && time.Since(lane.dialedAt) >= redialInterval) {
		lane = messageLane{dialedAt: time.Now(), connection: newConnection(key.address, m.config, false, nil, func(stream net.Conn, err error) {
			if err == nil {
				setAcknowledgmentTimeout(getSocket(stream).TCPConn, acknowledgmentTimeout)
			} else if isRefusal(err) && m.onRefused != nil {
				m.onRefused(key.address)
			}
		})}
		m.lanes[key] = lane
	}
	return lane.connection
}

// isRefusal reports whether the error of a dial shows that no worker listens at the address. A TCP proxy, such as that of a
// container's published port, accepts the connection and then closes it.
func isRefusal(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Disconnect closes the lanes to address and drops their queues. A later Send connects again.
func (m *Messenger) Disconnect(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, lane := range m.lanes {
		if key.address == address {
			lane.fail(errClientClosed)
			delete(m.lanes, key)
		}
	}
}

// Close closes every lane. Later messages are dropped.
func (m *Messenger) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, lane := range m.lanes {
		lane.fail(errClientClosed)
	}
	m.lanes = nil
}
