package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

// A token exchange is a handshake whose key ID is rolePrefix and a role's ID, with proofs of zeros. If the worker has the
// expected identity and that role, two messages follow, each after its length. Then the connection ends.
//
//	client: the token
//	server: an exchangeResult
const rolePrefix = "/"

// A key is renewed in the background once 1/renewalDivisor of its lifetime remains, and opens no connection in the last
// 1/marginDivisor. A connection is replaced halfway to its key's expiry, so a client in use dials in between.
const renewalDivisor, marginDivisor = 2, 16

const maxDialAttempts = 3

type exchangeResult struct {
	ID, Secret string
	// Lifetime is relative, so that the client's clock does not matter.
	Lifetime time.Duration
	Error    *object.Error
}

// Session exchanges web identity tokens for the temporary keys of one role. Each exchange goes to the worker that is being dialed, so
// it depends on no other. A Session is safe for concurrent use, and has no goroutine between exchanges.
type Session struct {
	roleID     string
	getToken   func() (string, error)
	key        atomic.Pointer[sessionKey]
	isRenewing atomic.Bool
}

type sessionKey struct {
	exchangeResult
	expiresAt time.Time
}

// NewSession returns a session of role, which is an ID or an ARN. Each exchange calls getToken.
func NewSession(role string, getToken func() (string, error)) *Session {
	return &Session{roleID: auth.ParseRoleID(role), getToken: getToken}
}

// dial is the function of that name for a temporary key. It also returns the time until the connection should be replaced.
func (s *Session) dial(ctx context.Context, address string, config DialConfig) (connection net.Conn, lifetime time.Duration, err error) {
	key := s.key.Load()
	isUsable := key != nil && time.Until(key.expiresAt) > key.Lifetime/marginDivisor
	// A change of the role, such as a new secret, can revoke even a key that is new. The token then gets another.
	for range maxDialAttempts {
		if !isUsable {
			if key, err = s.renewKey(ctx, address, config); err != nil {
				break
			}
		}
		if connection, err = key.dial(ctx, address, config); !errors.Is(err, object.ErrAccessDenied) {
			break
		}
		isUsable = false
	}
	if err != nil {
		return nil, 0, err
	}
	remaining := time.Until(key.expiresAt)
	if remaining < key.Lifetime/renewalDivisor && s.isRenewing.CompareAndSwap(false, true) {
		go func() {
			defer s.isRenewing.Store(false)
			if _, err := s.renewKey(context.Background(), address, config); err != nil {
				slog.Warn("cannot renew the temporary key", "role", s.roleID, "expires_in", remaining.Round(time.Second), "error", err)
			}
		}()
	}
	return connection, remaining / 2, nil
}

func (k *sessionKey) dial(ctx context.Context, address string, config DialConfig) (net.Conn, error) {
	config.KeyID, config.Secret = k.ID, k.Secret
	return dial(ctx, address, config)
}

func (s *Session) renewKey(ctx context.Context, address string, config DialConfig) (*sessionKey, error) {
	token, err := s.getToken()
	if err != nil {
		return nil, object.ErrAccessDenied.Withf("no token for role %q: %v", s.roleID, err)
	}
	if len(token) > auth.MaxTokenSize {
		return nil, object.ErrAccessDenied.Withf("the token has %d bytes, the limit is %d", len(token), auth.MaxTokenSize)
	}
	key := &sessionKey{}
	config.KeyID = rolePrefix + s.roleID
	connection, err := runHandshake(ctx, address, config, func(connection net.Conn, config DialConfig) (err error) {
		key.exchangeResult, err = exchangeToken(connection, config, token)
		return err
	})
	if err != nil {
		return nil, err
	}
	getSocket(connection).Close()
	switch failure := key.Error; {
	case failure != nil && errors.Is(failure, auth.ErrIssuerUnreachable):
		return nil, errors.New(failure.Message) // This is no rejection: the call is repeated.
	case failure != nil:
		return nil, object.ErrAccessDenied.Withf("worker %s rejected the token for role %q: %s", address, s.roleID, failure.Message)
	}
	key.expiresAt = time.Now().Add(key.Lifetime)
	s.key.Store(key)
	return key, nil
}

func exchangeToken(connection net.Conn, config DialConfig, token string) (result exchangeResult, err error) {
	if _, err := exchangeHellos(connection, config.KeyID); err != nil {
		return result, err
	}
	expected, answer := config.getExpectedIdentity(), make([]byte, 1+proofSize)
	if _, err := connection.Write(append(expected[:], make([]byte, proofSize-identitySize)...)); err != nil {
		return result, err
	}
	switch _, err := io.ReadFull(connection, answer); {
	case err != nil:
		return result, err
	case answer[0] == statusOtherCluster:
		return result, ErrOtherCluster
	case answer[0] != statusOK:
		return result, object.ErrAccessDenied.Withf("worker %s has no role %q", connection.RemoteAddr(), config.KeyID[len(rolePrefix):])
	}
	if err := writeMessage(connection, []byte(token)); err != nil {
		return result, err
	}
	message, err := readMessage(connection)
	if err == nil {
		err = cbor.Unmarshal(message, &result)
	}
	return result, err
}

// serveExchange continues a handshake for role. It returns errExchanged if the client has got a key.
func serveExchange(connection net.Conn, role *auth.Key) error {
	if _, err := connection.Write(append([]byte{statusOK}, make([]byte, proofSize)...)); err != nil {
		return err
	}
	token, err := readMessage(connection)
	if err != nil {
		return err
	}
	credentials, failure := role.AssumeRole(context.Background(), string(token), 0)
	message, err := cbor.Marshal(exchangeResult{credentials.ID, credentials.Secret, time.Until(credentials.ExpiresAt), object.ToError(failure)})
	if err == nil {
		err = writeMessage(connection, message)
	}
	switch {
	case failure != nil:
		return object.ErrAccessDenied.Withf("no key of role %q: %v", role.ID, failure)
	case err != nil:
		return err
	}
	return errExchanged
}

// errExchanged ends the connection of a successful token exchange.
var errExchanged = fmt.Errorf("the token is exchanged: %w", io.EOF)

func writeMessage(connection net.Conn, message []byte) error {
	_, err := connection.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(message))), message...))
	return err
}

func readMessage(connection net.Conn) ([]byte, error) {
	var size uint16
	if err := binary.Read(connection, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	message := make([]byte, size)
	_, err := io.ReadFull(connection, message)
	return message, err
}
