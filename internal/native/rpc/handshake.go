package rpc

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// The handshake:
//
//	client: magic, version, key ID length, nonce, key ID (empty for a peer), and with boundVersion a cluster identity
//	server: magic, version, status, nonce
//	client: HMAC(secret, "client" + transcript)
//	server: status, HMAC(secret, "server" + transcript)
//
// The client proves itself first, so a caller without a secret gets nothing to test guesses against. Under TLS the
// transcript includes keying material of the session, so a proof cannot be relayed to another session.
const (
	magic            = "RNGC"
	versionOffset    = len(magic)
	argumentOffset   = versionOffset + 1
	helloSize        = argumentOffset + 1 + 16
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// boundVersion is FormatVersion on a connection whose client names the cluster that it expects.
	boundVersion = FormatVersion | 0x80
)

const (
	statusOK byte = iota
	statusDenied
	statusOverloaded
	statusOtherCluster
)

// DialConfig holds the credentials of outgoing connections.
type DialConfig struct {
	// KeyID is the access key ID. If it is empty, the caller is a peer and Secret is the peer secret.
	KeyID, Secret string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Cluster, unless it is zero, makes a worker with another identity unreachable. Addresses are reused, and clusters can
	// share access keys.
	Cluster ClusterIdentity
}

// peerKey is the identity of a connection that proved the peer secret.
var peerKey = auth.NewUnrestrictedKey("", "")

func newHello(argument byte) []byte {
	hello := make([]byte, helloSize)
	copy(hello, magic)
	hello[versionOffset], hello[argumentOffset] = FormatVersion, argument
	rand.Read(hello[argumentOffset+1:])
	return hello
}

func readHello(connection net.Conn) ([]byte, error) {
	hello := make([]byte, helloSize)
	if _, err := io.ReadFull(connection, hello); err != nil {
		return nil, fmt.Errorf("no handshake (%s): %w", handshakeHint, err)
	}
	if string(hello[:len(magic)]) != magic {
		return nil, fmt.Errorf("handshake starts with %q, expected %q (%s)", hello[:len(magic)], magic, handshakeHint)
	}
	return hello, nil
}

func computeProofs(connection net.Conn, secret string, transcript []byte) (clientProof, serverProof []byte, err error) {
	if session, ok := connection.(*tls.Conn); ok {
		state := session.ConnectionState()
		binding, err := state.ExportKeyingMaterial("EXPORTER-ringcache-handshake", nil, sha256.Size)
		if err != nil {
			return nil, nil, err
		}
		transcript = append(transcript, binding...)
	}
	computeProof := func(role string) []byte {
		mac := hmac.New(sha256.New, []byte(secret))
		mac.Write(append([]byte(role), transcript...))
		return mac.Sum(nil)
	}
	return computeProof("client"), computeProof("server"), nil
}

// dial connects and authenticates. An *object.Error is a rejection that another attempt would repeat, or ErrOverloaded.
func dial(ctx context.Context, address string, config DialConfig) (net.Conn, error) {
	if len(config.KeyID) > math.MaxUint8 {
		return nil, object.ErrInvalidArgument.Withf("access key ID has %d bytes, the limit is %d",
			len(config.KeyID), math.MaxUint8)
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket := rawsocket.Wrap(connection.(*net.TCPConn))
	connection = socket
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		if tlsConfig.ServerName == "" {
			tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
		}
		connection = tls.Client(socket, tlsConfig)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	err = authenticateToServer(connection, config)
	if !stopClosing() {
		return nil, fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

func authenticateToServer(connection net.Conn, config DialConfig) error {
	clientHello := append(newHello(byte(len(config.KeyID))), config.KeyID...)
	isBound := !config.Cluster.IsZero()
	if isBound {
		clientHello = append(clientHello, config.Cluster[:]...)
		clientHello[versionOffset] = boundVersion
	}
	if _, err := connection.Write(clientHello); err != nil {
		return err
	}
	serverHello, err := readHello(connection)
	switch {
	case err != nil:
		return err
	case isBound && serverHello[versionOffset] != boundVersion:
		return fmt.Errorf("it has protocol version %d, which cannot identify its cluster", serverHello[versionOffset])
	case serverHello[argumentOffset] == statusOtherCluster:
		return ErrOtherCluster
	case serverHello[versionOffset] != clientHello[versionOffset]:
		return object.ErrNotImplemented.Withf("worker %s has protocol version %d, expected %d",
			connection.RemoteAddr(), serverHello[versionOffset], FormatVersion)
	case serverHello[argumentOffset] == statusOverloaded:
		return ErrOverloaded
	}
	clientProof, serverProof, err := computeProofs(connection, config.Secret, slices.Concat(clientHello, serverHello))
	if err != nil {
		return err
	}
	if _, err := connection.Write(clientProof); err != nil {
		return err
	}
	result := make([]byte, 1+sha256.Size)
	switch _, err := io.ReadFull(connection, result); {
	case err != nil:
		return err
	case result[0] != statusOK && config.KeyID == "":
		// A worker's clients must not get this denial: for them, a member is unreachable.
		return fmt.Errorf("%w: %w", ErrDisconnected,
			object.ErrAccessDenied.Withf("worker %s has another peer secret", connection.RemoteAddr()))
	case result[0] != statusOK:
		return object.ErrAccessDenied.Withf("worker %s rejected access key ID %q or its secret",
			connection.RemoteAddr(), config.KeyID)
	case !hmac.Equal(result[1:], serverProof):
		return object.ErrAccessDenied.Withf("server %s did not prove that it has the secret", connection.RemoteAddr())
	}
	return nil
}

// authenticateClient runs the server's side. It refuses a client other than a peer unless admitClient returns true.
func authenticateClient(connection net.Conn, config *ServerConfig, admitClient func(keyID string) bool) (*auth.Key, error) {
	clientHello, err := readHello(connection)
	if err != nil {
		return nil, err
	}
	keyID := make([]byte, clientHello[argumentOffset])
	if _, err := io.ReadFull(connection, keyID); err != nil {
		return nil, err
	}
	status := statusOK
	if len(keyID) > 0 && !admitClient(string(keyID)) {
		status = statusOverloaded
	}
	version, expectedCluster := byte(FormatVersion), []byte(nil)
	if clientHello[versionOffset] == boundVersion {
		version, expectedCluster = boundVersion, make([]byte, identitySize)
		if _, err := io.ReadFull(connection, expectedCluster); err != nil {
			return nil, err
		}
		if config.AcceptsCluster == nil || !config.AcceptsCluster(ClusterIdentity(expectedCluster)) {
			status = statusOtherCluster
		}
	}
	serverHello := newHello(status)
	serverHello[versionOffset] = version
	switch _, err := connection.Write(serverHello); {
	case err != nil:
		return nil, err
	case clientHello[versionOffset] != version:
		return nil, fmt.Errorf("client has protocol version %d, expected %d", clientHello[versionOffset], FormatVersion)
	case status == statusOtherCluster:
		return nil, errors.New("the client expects a worker of another cluster")
	case status != statusOK:
		return nil, ErrOverloaded
	}
	key, secret := peerKey, config.PeerSecret
	if len(keyID) > 0 {
		key, secret = config.Keys.FindKey(string(keyID)), ""
		if key != nil {
			secret = key.Secret
		}
	}
	clientProof, serverProof, err := computeProofs(connection, secret,
		slices.Concat(clientHello, keyID, expectedCluster, serverHello))
	if err != nil {
		return nil, err
	}
	receivedProof := make([]byte, sha256.Size)
	if _, err := io.ReadFull(connection, receivedProof); err != nil {
		return nil, err
	}
	if !hmac.Equal(receivedProof, clientProof) || secret == "" {
		_, err := connection.Write(append([]byte{statusDenied}, make([]byte, sha256.Size)...))
		return nil, errors.Join(object.ErrAccessDenied.Withf("access key ID %q or its secret is not valid", keyID), err)
	}
	_, err = connection.Write(append([]byte{statusOK}, serverProof...))
	return key, err
}

// getSocket returns the TCP connection under connection. Closing it never blocks, unlike closing a TLS session.
func getSocket(connection net.Conn) *rawsocket.Conn {
	if session, ok := connection.(*tls.Conn); ok {
		connection = session.NetConn()
	}
	return connection.(*rawsocket.Conn)
}
