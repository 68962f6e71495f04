package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// overloadError marks a request that a limit of the transport refused, as opposed to one that the store throttled.
type overloadError struct{}

var errOverloadCause = object.ErrThrottled.Withf("the worker is overloaded")

func (overloadError) Error() string { return errOverloadCause.Error() }
func (overloadError) Unwrap() error { return errOverloadCause }

// ErrOverloaded means that a request was shed and may be sent again. It wraps object.ErrThrottled.
var ErrOverloaded error = overloadError{}

// ErrCongested is the ErrOverloaded of a response that was dropped because the caller has asked for more bytes than its
// connection has carried yet. The caller only has to wait.
var ErrCongested = fmt.Errorf("earlier calls are still in progress: %w", ErrOverloaded)

// ErrTakeover is the ErrCongested of a call that finds no room because others wait for a takeover.
var ErrTakeover = fmt.Errorf("a takeover is in progress, and %w", ErrCongested)

// ErrDisconnected means that a call got no response, or that a stream failed before its end frame. Errors that match it
// also match object.ErrUnavailable.
var ErrDisconnected = errors.New("rpc: disconnected")

// ErrTimeout is the ErrDisconnected of a server that did not accept, finish the handshake or answer in time. It is busy,
// paused or cut off, or speaks another protocol.
var ErrTimeout = errors.New("rpc: timeout")

// ErrMismatch is the ErrDisconnected of a server with another protocol, protocol version or TLS setting, or with a
// certificate that is not trusted. Another attempt fails too, until one side is reconfigured.
var ErrMismatch = errors.New("rpc: mismatch")

var errOtherProtocol = errors.New(handshakeHint)

func isMismatch(cause error) bool {
	_, hasOtherVersion := errors.AsType[*VersionError](cause)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](cause)
	_, lacksTLS := errors.AsType[tls.RecordHeaderError](cause)
	return hasOtherVersion || isUntrusted || lacksTLS || errors.Is(cause, errOtherProtocol)
}

var errHandshakeTimeout = errors.New("no handshake in time (" + handshakeHint + ")")

const handshakeHint = "is this the native port, with equal TLS settings on both sides?"

type disconnectError struct {
	address string
	cause   error
}

func (e *disconnectError) Error() string { return e.Unwrap().Error() }
func (e *disconnectError) Is(target error) bool {
	if target == ErrTimeout {
		failure, isNetworkError := errors.AsType[net.Error](e.cause)
		return (isNetworkError && failure.Timeout()) || errors.Is(e.cause, errHandshakeTimeout) || errors.Is(e.cause, errSilent)
	}
	if target == ErrMismatch {
		return isMismatch(e.cause)
	}
	return target == ErrDisconnected || (target == ErrOtherCluster && errors.Is(e.cause, ErrOtherCluster))
}

// As reveals a *VersionError, and no other cause.
func (e *disconnectError) As(target any) bool {
	_, isVersionError := target.(**VersionError)
	return isVersionError && errors.As(e.cause, target)
}

func (e *disconnectError) Unwrap() error {
	return object.ErrUnavailable.Withf("worker %s is unreachable: %v", e.address, e.cause)
}

const maxErrorTextSize = 8 << 10

// appendError encodes err as its HTTP status, its code, a space and its message.
func appendError(buffer []byte, err error) []byte {
	typed := object.ToError(err)
	text := typed.Code + " " + typed.Message
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(typed.Status)), text[:min(len(text), maxErrorTextSize)]...)
}

func decodeError(data []byte) error {
	if len(data) < 2 {
		return object.ErrInternal.Withf("error frame has %d bytes, expected at least 2", len(data))
	}
	code, message, _ := strings.Cut(string(data[2:]), " ")
	return &object.Error{Code: code, Status: int(binary.LittleEndian.Uint16(data)), Message: message}
}
