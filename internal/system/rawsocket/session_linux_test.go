package rawsocket

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// fragmentingConn writes in pieces of random sizes, which end within records and their headers.
type fragmentingConn struct {
	net.Conn
	random *rand.Rand
}

func (c fragmentingConn) Write(data []byte) (count int, err error) {
	for size := 0; count < len(data) && err == nil; count += size {
		size, err = c.Conn.Write(data[count:min(len(data), count+1+c.random.IntN(1<<c.random.IntN(12)))])
	}
	return count, err
}

func connectSession(t *testing.T) (client *tls.Conn, server Stream) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := fragmentingConn{must.Get(net.Dial("tcp", listener.Addr().String())), rand.New(rand.NewPCG(1, 2))}
	client = tls.Client(dialed, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The server is this test's.
	socket := Wrap(must.Get(listener.Accept()).(*net.TCPConn))
	socket.UsePoller(startPoller(t))
	t.Cleanup(func() {
		socket.Close()
		dialed.Close()
	})
	secured, clientResult := tls.Server(socket, certificateSource.TLS), make(chan error)
	go func() { clientResult <- client.Handshake() }()
	check(t, secured.Handshake())
	check(t, <-clientResult)
	return client, NewStream(secured)
}

func TestSessionReadsFragmentedRecordsInOrder(t *testing.T) {
	client, server := connectSession(t)
	expected := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		for random, rest := rand.New(rand.NewPCG(3, 4)), expected; len(rest) > 0; {
			count, err := client.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(15)))])
			if rest = rest[count:]; err != nil {
				break
			}
		}
		client.Close()
	}()
	var received []byte
	random := rand.New(rand.NewPCG(5, 6))
	consumer := &testConnection{consume: func(_ *testConnection, input []byte) bool {
		received = append(received, input...)
		return random.IntN(50) > 0
	}}
	for err := error(nil); err != io.EOF; { //nolint:errorlint // as io.Reader specifies
		check(t, err)
		check(t, server.ReadWhile(consumer))
		var count int
		count, err = server.Read(consumer.buffer[:])
		received = append(received, consumer.buffer[:count]...)
	}
	if !bytes.Equal(received, expected) {
		t.Errorf("%d bytes arrived, expected the %d that were sent", len(received), len(expected))
	}
}

func TestSessionCompletesAPartialWrite(t *testing.T) {
	client, server := connectSession(t)
	block := bytes.Repeat([]byte("0123456789"), 100)
	expected, isComplete := []byte(nil), true
	for isComplete {
		var count int
		if count, isComplete = server.TryWrite(block[:10], block[10:]); count != len(block) {
			t.Fatalf("TryWrite took %d bytes, expected %d", count, len(block))
		}
		expected = append(expected, block...)
	}
	if count, isComplete := server.TryWrite(nil, block); !isComplete && count != 0 && count != len(block) {
		t.Fatalf("TryWrite took %d bytes, expected none or all", count)
	} else {
		expected = append(expected, block[:count]...)
	}
	result := make(chan error)
	go func() {
		_, err := server.Write(nil)
		result <- err
	}()
	received := make([]byte, len(expected))
	_, err := io.ReadFull(client, received)
	check(t, err)
	check(t, <-result)
	if !bytes.Equal(received, expected) {
		t.Error("the bytes that arrived differ from those that TryWrite took")
	}
}
