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
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// The handshake:
//
//	client: magic, version, key ID length, nonce, key ID (empty for a peer)
//	server: magic, version, status, nonce
//	client: the expected identity, HMAC(secret, "client" + transcript)
//	server: status, the worker's identity, HMAC(secret, "server" + transcript)
//
// The first two messages have this layout in every version, so that each side can name the other's version.
// The client proves itself first, so a caller without a secret gets nothing to test guesses against. Under TLS the
// transcript includes keying material of the session, so a proof cannot be relayed to another session.
const (
	magic            = "RNGC"
	versionOffset    = len(magic)
	argumentOffset   = versionOffset + 1
	helloSize        = argumentOffset + 1 + 16
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// versionMask omits the highest bit of the version byte, which is not part of the number.
	versionMask = 0x7f
	// proofSize is the size of an identity and the HMAC that follows it.
	proofSize = identitySize + sha256.Size
	// peerProtocol is the ALPN name with which a peer asks for a TLS handshake ahead of the clients. It grants nothing else.
	peerProtocol = "ringcache-peer"
	// tlsRefusal replaces the server's first TLS record, and has the size of its header. It stands for statusOverloaded.
	tlsRefusal = "BUSY\n"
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
	// Session, if it is not nil, supplies temporary keys in place of those two.
	Session *Session
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Reload, if it is not nil, updates a copy of the configuration before each connection, from any goroutine. The connection
	// takes no further call once the returned context ends.
	Reload func(*DialConfig) context.Context
	// Cluster makes a worker with another identity unreachable. Addresses are reused, and clusters can share access keys.
	// If it is zero, a Client is bound to the worker that it reaches first.
	Cluster ClusterIdentity
	binding *workerBinding
	tickets *ticketCache // may be nil
}

// VersionError means that the other side of a connection runs a release with another FormatVersion.
type VersionError struct {
	// Side names that side, and Version is its FormatVersion.
	Side    string
	Version byte
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("the %s has protocol version %d, and this program has version %d: run one release of ringcache on all workers and clients",
		e.Side, e.Version, FormatVersion)
}

func checkVersion(side string, hello []byte) error {
	if hello[versionOffset] != FormatVersion {
		return &VersionError{side, hello[versionOffset] & versionMask}
	}
	return nil
}

// peerKey is the identity of a connection that proved the peer secret.
var peerKey = &auth.Key{IsPeer: true, Grants: []auth.Grant{{Access: auth.Write}}}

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
		return nil, fmt.Errorf("handshake starts with %q, expected %q (%w)", hello[:len(magic)], magic, errOtherProtocol)
	}
	return hello, nil
}

// computeProof returns the HMAC with which role proves that it has secret and has seen the messages of transcript.
func computeProof(connection net.Conn, secret, role string, transcript ...[]byte) ([]byte, error) {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(role))
	mac.Write(slices.Concat(transcript...))
	if session, ok := connection.(*tls.Conn); ok {
		state := session.ConnectionState()
		keyingMaterial, err := state.ExportKeyingMaterial("EXPORTER-ringcache-handshake", nil, sha256.Size)
		if err != nil {
			return nil, err
		}
		mac.Write(keyingMaterial)
	}
	return mac.Sum(nil), nil
}

// dial connects and authenticates. An *object.Error is a rejection that another attempt would repeat, or ErrOverloaded.
func dial(ctx context.Context, address string, config DialConfig) (net.Conn, error) {
	return runHandshake(ctx, address, config, authenticateToServer)
}

func runHandshake(ctx context.Context, address string, config DialConfig, handshake func(net.Conn, DialConfig) error) (net.Conn, error) {
	if len(config.KeyID) > math.MaxUint8 {
		return nil, object.ErrInvalidArgument.Withf("access key ID has %d bytes, the limit is %d",
			len(config.KeyID), math.MaxUint8)
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: clientKeepAlive}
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
		if config.KeyID == "" {
			tlsConfig.NextProtos = []string{peerProtocol}
		}
		// A resumed handshake would skip VerifyPeerCertificate.
		if config.tickets != nil && tlsConfig.ClientSessionCache == nil && tlsConfig.VerifyPeerCertificate == nil {
			tlsConfig.ClientSessionCache = config.tickets
		}
		connection = tls.Client(socket, tlsConfig)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	err = handshake(connection, config)
	if !stopClosing() {
		return nil, fmt.Errorf("handshake: %w", ctx.Err())
	}
	if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(record.RecordHeader[:]) == tlsRefusal {
		err = ErrOverloaded
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

// exchangeHellos returns the first two messages, if the server has this version and admits the client.
func exchangeHellos(connection net.Conn, keyID string) ([]byte, error) {
	clientHello := append(newHello(byte(len(keyID))), keyID...)
	if _, err := connection.Write(clientHello); err != nil {
		return nil, err
	}
	serverHello, err := readHello(connection)
	if err == nil {
		err = checkVersion("worker", serverHello)
	}
	if err == nil && serverHello[argumentOffset] == statusOverloaded {
		err = ErrOverloaded
	}
	return append(clientHello, serverHello...), err
}

func authenticateToServer(connection net.Conn, config DialConfig) error {
	hellos, err := exchangeHellos(connection, config.KeyID)
	if err != nil {
		return err
	}
	expected := config.getExpectedIdentity()
	clientProof, err := computeProof(connection, config.Secret, "client", hellos, expected[:])
	if err != nil {
		return err
	}
	if _, err := connection.Write(append(expected[:], clientProof...)); err != nil {
		return err
	}
	result := make([]byte, 1+proofSize)
	switch _, err := io.ReadFull(connection, result); {
	case err != nil:
		return err
	case result[0] == statusOtherCluster:
		return ErrOtherCluster
	case result[0] != statusOK && config.KeyID == "":
		// A worker's clients must not get this denial: for them, a member is unreachable.
		return fmt.Errorf("%w: %w", ErrDisconnected,
			object.ErrAccessDenied.Withf("worker %s has another peer secret", connection.RemoteAddr()))
	case result[0] != statusOK:
		return object.ErrAccessDenied.Withf("worker %s rejected access key ID %q or its secret",
			connection.RemoteAddr(), config.KeyID)
	}
	identity := ClusterIdentity(result[1:])
	switch serverProof, err := computeProof(connection, config.Secret, "server", hellos, expected[:], identity[:]); {
	case err != nil:
		return err
	case !hmac.Equal(result[1+identitySize:], serverProof):
		return object.ErrAccessDenied.Withf("server %s did not prove that it has the secret", connection.RemoteAddr())
	case !config.binding.bind(identity):
		return ErrOtherCluster
	}
	return nil
}

// writeMismatch answers a client of another protocol or TLS setting. It would take a mere close for a restart, and try again.
func writeMismatch(connection net.Conn) {
	_, _ = io.WriteString(connection, "unknown protocol or TLS setting\n") // It has at least helloSize bytes.
}

// handleHello returns the first two messages and the key ID. It refuses a client other than a peer unless admitClient
// returns true.
func handleHello(connection net.Conn, admitClient func(keyID string) bool) (hellos, keyID []byte, err error) {
	clientHello, err := readHello(connection)
	if errors.Is(err, errOtherProtocol) {
		writeMismatch(connection)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := checkVersion("client", clientHello); err != nil {
		// Closing with unread bytes would reset the connection, and the client could then miss this version.
		_, _ = connection.Write(newHello(statusDenied))
		_, _ = io.CopyN(io.Discard, connection, MaxInlineRequestSize)
		return nil, nil, err
	}
	keyID = make([]byte, clientHello[argumentOffset])
	if _, err := io.ReadFull(connection, keyID); err != nil {
		return nil, nil, err
	}
	if len(keyID) > 0 && !admitClient(string(keyID)) {
		_, _ = connection.Write(newHello(statusOverloaded))
		return nil, nil, ErrOverloaded
	}
	serverHello := newHello(statusOK)
	_, err = connection.Write(serverHello)
	return slices.Concat(clientHello, keyID, serverHello), keyID, err
}

// authenticateClient runs the server's side.
func authenticateClient(connection net.Conn, config *ServerConfig, admitClient func(keyID string) bool) (*auth.Key, error) {
	hellos, keyID, err := handleHello(connection, admitClient)
	if err != nil {
		return nil, err
	}
	received := make([]byte, proofSize)
	if _, err := io.ReadFull(connection, received); err != nil {
		return nil, err
	}
	refuse := func(status byte, cause error) (*auth.Key, error) {
		_, _ = connection.Write(append([]byte{status}, make([]byte, proofSize)...))
		return nil, cause
	}
	// The identity comes first, so that a client of another cluster does not take this worker's denial for that of its own.
	expected := ClusterIdentity(received)
	if !config.acceptsIdentity(expected) {
		return refuse(statusOtherCluster, errors.New("the client expects a worker of another cluster"))
	}
	if roleID, isExchange := strings.CutPrefix(string(keyID), rolePrefix); isExchange {
		role, err := auth.FindRole(config.Keys, roleID)
		if err != nil {
			return refuse(statusDenied, err)
		}
		return nil, serveExchange(connection, role)
	}
	key, secret := config.findKey(string(keyID))
	clientProof, err := computeProof(connection, secret, "client", hellos, expected[:])
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(received[identitySize:], clientProof) || secret == "" {
		return refuse(statusDenied, object.ErrAccessDenied.Withf("access key ID %q or its secret is not valid", keyID))
	}
	serverProof, err := computeProof(connection, secret, "server", hellos, expected[:], config.WorkerIdentity[:])
	if err == nil {
		_, err = connection.Write(slices.Concat([]byte{statusOK}, config.WorkerIdentity[:], serverProof))
	}
	return key, err
}

func (c *ServerConfig) acceptsIdentity(expected ClusterIdentity) bool {
	return expected.IsZero() || expected == c.WorkerIdentity || (c.AcceptsCluster != nil && c.AcceptsCluster(expected))
}

// findKey returns an empty secret for an unknown or expired key.
func (c *ServerConfig) findKey(keyID string) (key *auth.Key, secret string) {
	if keyID == "" {
		return peerKey, c.PeerSecret
	}
	if key = c.Keys.FindKey(keyID); key == nil || key.HasExpired(time.Now()) {
		return nil, ""
	}
	return key, key.Secret
}

// getSocket returns the TCP connection under connection. Closing it never blocks, unlike closing a TLS session.
func getSocket(connection net.Conn) *rawsocket.Conn {
	if session, ok := connection.(*tls.Conn); ok {
		connection = session.NetConn()
	}
	return connection.(*rawsocket.Conn)
}
