// Package rawsocket moves small messages over TCP with fewer system calls and thread wake-ups than package net.
//
// An ordinary system call tells the Go scheduler that it may block, which wakes the scheduler's monitor thread whenever
// the process was idle. These sockets are nonblocking, so the calls here do not tell it.
package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/system/zerocopy"
)

// Conn is a TCP connection. One goroutine at a time may read from it.
type Conn struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write transfer
	// sendOnce is the callback of TryWrite.
	sendOnce   func(descriptor uintptr) bool
	writeMutex sync.Mutex
	isClosed   atomic.Bool
	zeroCopy   zerocopy.Writer
	waiter     waiter
	// session is not nil once NewStream has given the connection to one.
	session *Session
}

// transfer holds the arguments and results of a callback of syscall.RawConn, so that calling it allocates no closure.
type transfer struct {
	head, buffer []byte
	count        int
	errno        syscall.Errno
	canHandOff   bool
	callback     func(descriptor uintptr) bool
}

// Wrap takes ownership of socket.
func Wrap(socket *net.TCPConn) *Conn {
	c := &Conn{TCPConn: socket}
	c.raw, _ = socket.SyscallConn() // fails only for a nil connection
	c.zeroCopy.Socket = c.raw
	c.read.callback = func(descriptor uintptr) bool {
		c.read.count, c.read.errno = Receive(int(descriptor), c.read.buffer)
		return c.read.errno != syscall.EAGAIN
	}
	c.write.callback = c.write.sendRest
	c.sendOnce = func(descriptor uintptr) bool {
		c.write.sendRest(descriptor)
		return true
	}
	return c
}

// GetRaw is SyscallConn without an allocation.
func (c *Conn) GetRaw() syscall.RawConn { return c.raw }

func (t *transfer) sendRest(descriptor uintptr) bool {
	for count := 0; t.count < len(t.head)+len(t.buffer); t.count += count {
		switch {
		case t.count >= len(t.head):
			count, t.errno = Send(int(descriptor), t.buffer[t.count-len(t.head):])
		case len(t.buffer) == 0:
			count, t.errno = Send(int(descriptor), t.head[t.count:])
		default:
			count, t.errno = sendPair(int(descriptor), t.head[t.count:], t.buffer, t.canHandOff)
		}
		if t.errno != 0 {
			return t.errno != syscall.EAGAIN
		}
	}
	return true
}

func (t *transfer) finish(operation string, err error) (int, error) {
	count, errno := t.count, t.errno
	t.head, t.buffer, t.count, t.errno = nil, nil, 0, 0
	if err == nil && errno != 0 {
		err = os.NewSyscallError(operation, errno)
	}
	return count, err
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if c.session != nil && c.session.isReceiving {
		return c.session.readRecords(buffer)
	}
	c.read.buffer = buffer
	count, err := c.read.finish("read", c.raw.Read(c.read.callback))
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// HasHungUp reports, without waiting, whether either side has closed the connection. It consumes no input.
func (c *Conn) HasHungUp() (hasHungUp bool) {
	err := c.raw.Control(func(descriptor uintptr) { hasHungUp = PollHangup(descriptor) })
	return hasHungUp || err != nil || c.isClosed.Load()
}

// PollHangup reports, without waiting, whether the peer of the socket descriptor has closed its side.
func PollHangup(descriptor uintptr) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: pollHangup}}, 0)
	return readyCount > 0
}

func (c *Conn) Write(buffer []byte) (int, error) {
	if c.session != nil {
		return c.session.queueRecords(buffer)
	}
	return c.WritePair(nil, buffer, false)
}

// TryWrite implements Stream.
func (c *Conn) TryWrite(head, buffer []byte) (count int, isComplete bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.write.head, c.write.buffer, c.write.canHandOff = head, buffer, false
	count, _ = c.write.finish("write", c.raw.Write(c.sendOnce))
	return count, count == len(head)+len(buffer)
}

// WritePair writes head and then buffer, without copying them together. If canHandOff is true, it makes an ordinary
// system call, so the scheduler can run other goroutines on another thread while the kernel sends a large buffer.
func (c *Conn) WritePair(head, buffer []byte, canHandOff bool) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if count, isHandled, err := c.zeroCopy.TryWrite(head, buffer, canHandOff); isHandled {
		return count, err
	}
	return c.writeCopy(head, buffer, canHandOff)
}

// writeCopy requires writeMutex, or that of the session.
func (c *Conn) writeCopy(head, buffer []byte, canHandOff bool) (int, error) {
	c.write.head, c.write.buffer, c.write.canHandOff = head, buffer, canHandOff
	return c.write.finish("write", c.raw.Write(c.write.callback))
}

// Consumer takes the input of Conn.ReadWhile.
type Consumer interface {
	// GetSpace returns the buffer of the next read.
	GetSpace() []byte
	// Consume takes count bytes from that buffer, and reports whether to continue. It must not read from the connection.
	Consume(count int) bool
}

// ReadWhile passes input to consumer until that declines or the input ends, which the next Read reports.
//
// It saves the read that ends in EAGAIN: the poller is edge-triggered and forgets no edge during one call, so after a
// short read it is safe to wait at once. The exception is an end of input that arrived together with the last bytes.
// That is noticed only after the next write, which the peer answers with a reset.
func (c *Conn) ReadWhile(consumer Consumer) error {
	for {
		isIdle, err := c.readUntilIdle(consumer)
		if !isIdle {
			return err
		}
		hasDeclined := false
		// Control keeps the descriptor open.
		err = c.raw.Control(func(descriptor uintptr) { hasDeclined = c.waiter.wait(int(descriptor), consumer) })
		if err != nil || hasDeclined {
			return err
		}
	}
}

// receive reads without waiting. isDrained means that further input will cause an event. At the end of the input, count and
// errno are 0.
func (c *Conn) receive(descriptor int, space []byte) (count int, isDrained bool, errno syscall.Errno) {
	if c.session != nil {
		return c.session.receive(descriptor, space)
	}
	count, errno = Receive(descriptor, space)
	return count, count < len(space), errno
}

// readUntilIdle is ReadWhile on the caller's goroutine. It returns true instead of waiting, if the poller can do that.
func (c *Conn) readUntilIdle(consumer Consumer) (isIdle bool, err error) {
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) bool {
		for !c.isClosed.Load() {
			count, isDrained := 0, false
			count, isDrained, errno = c.receive(int(descriptor), consumer.GetSpace())
			if count > 0 {
				c.waiter.isSlow.Store(false)
				if !consumer.Consume(count) {
					break
				}
			} else if errno != syscall.EAGAIN {
				break
			}
			if isDrained {
				isIdle = c.waiter.canWait()
				return isIdle
			}
		}
		return true
	})
	switch {
	case err != nil:
		return false, err
	case c.isClosed.Load():
		return false, net.ErrClosed
	case errno != 0 && !isIdle:
		return false, os.NewSyscallError("read", errno)
	}
	return isIdle, nil
}

// Close stops all output at once, and releases the socket when calls in progress have returned. Unlike the Close of
// net.TCPConn it does not wait for them, so a Consumer may call it. It returns nil.
func (c *Conn) Close() error {
	if !c.isClosed.Swap(true) {
		_ = c.CloseWrite() // fails only if the peer has reset the connection
		c.waiter.wake()
		go c.TCPConn.Close()
	}
	return nil
}
