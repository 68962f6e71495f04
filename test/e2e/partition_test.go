package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// partitionedLink proxies one connection. Until its partition starts, the client cannot time out on a stalled worker: the
// link makes a separate handshake with each side, and sends the client heartbeats.
type partitionedLink struct {
	upstream net.Conn
	// heldBytes receives what the client sent during the partition.
	heldBytes chan []byte
}

// startPartitionedLink returns a link whose partition starts after the request that names key has passed. It calls
// onSilence once the client has stopped sending.
func startPartitionedLink(f *fixture, workerAddress, key string, onSilence func()) (link *partitionedLink, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	upstream, err := net.Dial("tcp", workerAddress)
	f.check(err)
	f.T.Cleanup(func() { upstream.Close() })
	_ = upstream.SetDeadline(time.Now().Add(caseTimeout)) // A closed connection fails the handshake.
	f.check(authenticateToWorker(upstream, f.cluster.AccessKeyID, f.cluster.Secret))
	link = &partitionedLink{upstream, make(chan []byte, 1)}
	var hasRequestPassed, isHolding atomic.Bool
	go func() {
		client, err := listener.Accept()
		listener.Close()
		if err != nil {
			return
		}
		defer client.Close()
		if acceptClient(client, f.cluster.AccessKeyID, f.cluster.Secret) != nil {
			return // The client reports the failure.
		}
		// The worker's frames are a few bytes each, so a heartbeat never splits one.
		sendToClient := func(data []byte) bool {
			if isHolding.Load() {
				return false
			}
			_, err := client.Write(data)
			return err == nil
		}
		go forEachRead(upstream, func(data []byte) { sendToClient(data) })
		go func() {
			for sendToClient(heartbeatFrame) {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		var held []byte
		silence := time.AfterFunc(caseTimeout, onSilence)
		forEachRead(client, func(data []byte) {
			if hasRequestPassed.Load() {
				isHolding.Store(true)
				held = append(held, data...)
				silence.Reset(10 * time.Millisecond)
				return
			}
			hasRequestPassed.Store(strings.Contains(string(data), string(f.store.Path(key))))
			_, _ = upstream.Write(data) // The client reports a failure.
		})
		link.heldBytes <- held
	}()
	return link, listener.Addr().String()
}

func forEachRead(source io.Reader, handle func(data []byte)) {
	buffer := make([]byte, 32<<10)
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		handle(buffer[:count])
	}
}

// The rest of this file follows the handshake and the frame header of package rpc.

var heartbeatFrame = []byte{10: 12, 11: 0}

func newHello(argument int) []byte {
	return append([]byte{'R', 'N', 'G', 'C', rpc.FormatVersion, byte(argument)}, make([]byte, 16)...)
}

const proofSize = len(rpc.ClusterIdentity{}) + sha256.Size

// computeProof returns a zero identity and the HMAC that follows it.
func computeProof(secret, role string, transcript ...[]byte) []byte {
	mac, identity := hmac.New(sha256.New, []byte(secret)), make([]byte, len(rpc.ClusterIdentity{}))
	mac.Write(slices.Concat([]byte(role), slices.Concat(transcript...), identity))
	return mac.Sum(identity)
}

// exchangeBytes writes sent, and then fills received.
func exchangeBytes(connection net.Conn, sent, received []byte) error {
	_, err := connection.Write(sent)
	if err == nil {
		_, err = io.ReadFull(connection, received)
	}
	return err
}

func authenticateToWorker(worker net.Conn, keyID, secret string) error {
	clientHello, serverHello := append(newHello(len(keyID)), keyID...), newHello(0)
	if err := exchangeBytes(worker, clientHello, serverHello); err != nil {
		return err
	}
	return exchangeBytes(worker, computeProof(secret, "client", clientHello, serverHello), make([]byte, 1+proofSize))
}

func acceptClient(client net.Conn, keyID, secret string) error {
	clientHello, serverHello := append(newHello(0), keyID...), newHello(0)
	if _, err := io.ReadFull(client, clientHello); err != nil {
		return err
	}
	clientProof := make([]byte, proofSize)
	if err := exchangeBytes(client, serverHello, clientProof); err != nil {
		return err
	}
	_, err := client.Write(append([]byte{0}, computeProof(secret, "server", clientHello, serverHello, clientProof[:proofSize-sha256.Size])...))
	return err
}
