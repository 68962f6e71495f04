package rawsocket

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Stream is a Conn or a Session.
type Stream interface {
	net.Conn
	// ReadWhile is Conn.ReadWhile.
	ReadWhile(consumer Consumer) error
	// TryWrite takes as much of head and then buffer as it can without waiting. Unless isComplete is true, a WritePair with
	// the rest must follow, even if that is empty. It reports any error.
	TryWrite(head, buffer []byte) (count int, isComplete bool)
	// WritePair is Conn.WritePair.
	WritePair(head, buffer []byte, canHandOff bool) (int, error)
}

// NewStream returns the Stream of connection, which is a Conn, or a TLS session on one that has completed its handshake.
// It precedes every concurrent use of connection, and only the result is used afterwards.
func NewStream(connection net.Conn) Stream {
	secured, isTLS := connection.(*tls.Conn)
	if !isTLS {
		return connection.(*Conn)
	}
	s := &Session{Conn: secured, socket: secured.NetConn().(*Conn)}
	s.socket.session = s
	return s
}

const (
	// maxSendSize is the plaintext of one system call. Its records stay in the CPU's cache.
	maxSendSize = 128 << 10
	// maxUnsentSize is above the records of maxSendSize bytes. Only the replies to unread key updates can reach it.
	maxUnsentSize = 2 * maxSendSize
)

var (
	errTooManyUnsentBytes = errors.New("the peer requests TLS key updates and does not read the replies")
	recordBuffers         = sync.Pool{New: func() any { return new([]byte) }}
)

// Session is TLS over a Conn, which a Poller can read.
//
// A read of package tls can write, under the lock of the writers. So package tls only appends its records to a buffer, and
// the writer sends that after it has released the lock. Many records then share a system call, too.
type Session struct {
	*tls.Conn
	socket *Conn

	// The reader owns these fields. isReceiving is true within receive, whose socket is descriptor.
	isReceiving, isDrained bool
	descriptor             int
	// readErr is an error that receive has met, and that every later Read returns.
	readErr error

	writeMutex sync.Mutex // is taken before mutex
	// sending has the records that a writer has taken from unsent, of which sentSize bytes are sent. It is nil without any.
	sending  *[]byte
	sentSize int

	mutex  sync.Mutex
	unsent *[]byte // nil while empty
}

// Read implements io.Reader.
func (s *Session) Read(buffer []byte) (int, error) {
	if s.readErr != nil {
		return 0, s.readErr
	}
	return s.Conn.Read(buffer)
}

// ReadWhile implements Stream.
func (s *Session) ReadWhile(consumer Consumer) error { return s.socket.ReadWhile(consumer) }

// receive is Conn.receive for the plaintext. It reports an error as the end of the input.
func (s *Session) receive(descriptor int, space []byte) (count int, isDrained bool, errno syscall.Errno) {
	s.isReceiving, s.isDrained, s.descriptor = true, false, descriptor
	for count < len(space) && s.readErr == nil && !isDrained {
		size, err := s.Conn.Read(space[count:])
		count += size
		if isDrained = err == error(syscall.EAGAIN); !isDrained { //nolint:errorlint // readRecords returns it bare
			s.readErr = err
		}
	}
	s.isReceiving = false
	if count == 0 && isDrained {
		errno = syscall.EAGAIN
	}
	return count, isDrained, errno
}

// readRecords is Conn.Read within receive. Package tls keeps a partial record after EAGAIN, which is a temporary net.Error.
func (s *Session) readRecords(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, syscall.EAGAIN
	}
	count, errno := Receive(s.descriptor, buffer)
	s.isDrained = count < len(buffer)
	switch {
	case count > 0:
		return count, nil
	case errno == syscall.EAGAIN:
		return 0, errno
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	}
	return 0, io.EOF
}

// queueRecords is Conn.Write. The next write of the Session sends the records.
func (s *Session) queueRecords(records []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent == nil {
		s.unsent = recordBuffers.Get().(*[]byte)
	}
	if len(*s.unsent) > maxUnsentSize {
		return 0, errTooManyUnsentBytes
	}
	*s.unsent = append(*s.unsent, records...)
	return len(records), nil
}

// Write implements io.Writer.
func (s *Session) Write(buffer []byte) (int, error) { return s.WritePair(nil, buffer, false) }

// TryWrite implements Stream.
func (s *Session) TryWrite(head, buffer []byte) (count int, isComplete bool) {
	count, isComplete, _ = s.write(head, buffer, func(records []byte) (int, error) {
		sentSize, _ := s.socket.TryWrite(nil, records)
		return sentSize, nil
	})
	return count, isComplete
}

// WritePair implements Stream. It ignores canHandOff, because no system call has more than maxSendSize bytes.
func (s *Session) WritePair(head, buffer []byte, _ bool) (int, error) {
	count, _, err := s.write(head, buffer, func(records []byte) (int, error) { return s.socket.writeCopy(nil, records, false) })
	return count, err
}

// write encrypts head and buffer, until send takes only a part of its records. count is the plaintext that it has encrypted.
func (s *Session) write(head, buffer []byte, send func(records []byte) (int, error)) (count int, isComplete bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for {
		if s.sending != nil {
			size, err := send((*s.sending)[s.sentSize:])
			if s.sentSize += size; s.sentSize < len(*s.sending) {
				return count, false, err
			}
			*s.sending = (*s.sending)[:0]
			recordBuffers.Put(s.sending)
			s.sending, s.sentSize = nil, 0
		}
		if len(head)+len(buffer) == 0 {
			return count, true, nil
		}
		headSize := min(len(head), maxSendSize)
		bufferSize := min(len(buffer), maxSendSize-headSize)
		for _, plaintext := range [...][]byte{head[:headSize], buffer[:bufferSize]} {
			if len(plaintext) == 0 {
				continue
			}
			if _, err := s.Conn.Write(plaintext); err != nil {
				return count, false, err
			}
		}
		head, buffer, count = head[headSize:], buffer[bufferSize:], count+headSize+bufferSize
		s.mutex.Lock()
		s.sending, s.unsent = s.unsent, nil
		s.mutex.Unlock()
	}
}

// Close closes the socket, without an alert.
func (s *Session) Close() error { return s.socket.Close() }
