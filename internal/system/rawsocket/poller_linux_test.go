package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
)

// testConnection passes each read of its server's side to consume.
type testConnection struct {
	client  *net.TCPConn
	server  *Conn
	buffer  [64]byte
	consume func(c *testConnection, input []byte) bool
	// result receives the error of ReadWhile.
	result chan error
}

func (c *testConnection) GetSpace() []byte       { return c.buffer[:] }
func (c *testConnection) Consume(count int) bool { return c.consume(c, c.buffer[:count]) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startPoller(t *testing.T) *Poller {
	poller := NewPoller()
	t.Cleanup(poller.Close)
	return poller
}

func connect(t *testing.T, poller *Poller, consume func(*testConnection, []byte) bool) *testConnection {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer listener.Close()
	c := &testConnection{consume: consume, result: make(chan error, 1)}
	c.client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(t, err)
	accepted, err := listener.AcceptTCP()
	check(t, err)
	c.server = Wrap(accepted)
	c.server.UsePoller(poller)
	var reader sync.WaitGroup
	reader.Go(func() { c.result <- c.server.ReadWhile(c) })
	t.Cleanup(func() {
		c.server.Close()
		reader.Wait()
		c.client.Close()
	})
	return c
}

// connectToPoller returns once only the poller can read the connection. A poller is not saturated by its first four reads.
func connectToPoller(t *testing.T, poller *Poller, consume func(*testConnection, []byte) bool) *testConnection {
	c := connect(t, poller, consume)
	for isWaiting := false; !isWaiting; runtime.Gosched() {
		c.server.waiter.mutex.Lock()
		isWaiting = c.server.waiter.consumer != nil
		c.server.waiter.mutex.Unlock()
	}
	return c
}

func (c *testConnection) send(t *testing.T, data []byte) {
	_, err := c.client.Write(data)
	check(t, err)
}

func (c *testConnection) exchange(data []byte) error {
	received := make([]byte, len(data))
	if _, err := c.client.Write(data); err != nil {
		return err
	}
	if _, err := io.ReadFull(c.client, received); err != nil || bytes.Equal(received, data) {
		return err
	}
	return errors.New("the echo differs from the input")
}

func echo(c *testConnection, input []byte) bool {
	_, err := c.server.Write(input)
	return err == nil
}

func TestConsumerThatLeavesThePollerDelaysNoOther(t *testing.T) {
	t.Run("Conn.LeavePoller", func(t *testing.T) { checkBlockedConsumer(t, func(_ *Poller, c *Conn) { c.LeavePoller() }) })
	t.Run("Poller.Leave", func(t *testing.T) {
		checkBlockedConsumer(t, func(p *Poller, c *Conn) {
			wasPolled := c.IsPolled()
			if p.Leave(); c.IsPolled() != wasPolled {
				t.Error("the first Leave of a read has left the poller, expected the second")
			}
			p.Leave()
		})
	})
}

// checkBlockedConsumer exchanges data on one connection while the consumer of another, which has called leave, is blocked.
func checkBlockedConsumer(t *testing.T, leave func(*Poller, *Conn)) {
	poller, wasPolled, resume := startPoller(t), make(chan bool, 2), make(chan struct{})
	blocked := connectToPoller(t, poller, func(c *testConnection, input []byte) bool {
		isPolled := c.server.IsPolled()
		leave(poller, c.server)
		wasPolled <- isPolled
		<-resume
		return echo(c, input)
	})
	other := connectToPoller(t, poller, echo)
	blocked.send(t, []byte("a"))
	if !<-wasPolled {
		t.Error("the connection's own goroutine read its input, expected the poller")
	}
	blocked.send(t, []byte("b"))
	check(t, other.exchange([]byte("c")))
	close(resume)
	received := make([]byte, 2)
	if _, err := io.ReadFull(blocked.client, received); err != nil || string(received) != "ab" {
		t.Errorf("the echo is %q with error %v, expected \"ab\"", received, err)
	}
}

func TestReadWhileReturnsFromThePoller(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(*testing.T, *testConnection)
		expected error
	}{
		"declined input": {func(t *testing.T, c *testConnection) { c.send(t, []byte("declined")) }, nil},
		"end of input":   {func(_ *testing.T, c *testConnection) { c.client.Close() }, nil},
		"Close":          {func(_ *testing.T, c *testConnection) { c.server.Close() }, net.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			c := connectToPoller(t, startPoller(t), func(*testConnection, []byte) bool { return false })
			test.end(t, c)
			if err := <-c.result; !errors.Is(err, test.expected) {
				t.Errorf("ReadWhile returned %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestSaturatedPollerReleasesItsConnections(t *testing.T) {
	poller, wasPolled := startPoller(t), make(chan bool, 1)
	c := connectToPoller(t, poller, func(c *testConnection, _ []byte) bool {
		wasPolled <- c.server.IsPolled()
		return false
	})
	// This consumer runs on the goroutine that owns excessWork.
	isSaturated := make(chan struct{})
	connectToPoller(t, poller, func(*testConnection, []byte) bool {
		poller.excessWork = 1 << 60
		close(isSaturated)
		return false
	}).send(t, []byte("a"))
	<-isSaturated
	c.send(t, []byte("b"))
	if <-wasPolled {
		t.Error("the saturated poller read the input, expected the connection's own goroutine")
	}
}

func TestNoInputIsLostBetweenThePollerAndGoroutines(t *testing.T) {
	poller := startPoller(t)
	var clients sync.WaitGroup
	for index := range 2 * maxEventCount {
		c := connect(t, poller, func(c *testConnection, input []byte) bool {
			if input[0]%7 == 0 {
				c.server.LeavePoller()
			}
			return echo(c, input)
		})
		clients.Go(func() {
			for round := range 30 {
				if round%5 == 0 {
					poller.Leave()
				}
				if err := c.exchange(bytes.Repeat([]byte{byte(index + round)}, 1+(index*round)%(2*len(c.buffer)))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
}
