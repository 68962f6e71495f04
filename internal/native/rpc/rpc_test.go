package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const (
	methodEchoInline = iota
	methodEcho
	methodHold
	methodFail
	methodLarge
	methodGetKeyID
	methodLargeInline
)

var (
	check, waitUntil = nativetest.Check, storetest.WaitUntil
	user, peer       = nativetest.Unrestricted, nativetest.Peer
	largeData        = make([]byte, 1<<20)
	otherUser        = rpc.DialConfig{KeyID: "other", Secret: "other secret"}
)

type testHandler struct{}

func (testHandler) TryServe(request *rpc.Request, reply *rpc.Reply) bool {
	switch request.Method {
	case methodEchoInline:
		reply.Data = request.Payload
	case methodLargeInline:
		reply.Data = make([]byte, rpc.MaxResponseSize)
	default:
		return false
	}
	return true
}

func (testHandler) Serve(ctx context.Context, request *rpc.Request, reply *rpc.Reply) (err error) {
	switch reply.Data = request.Payload; {
	case request.Method == methodHold:
		<-ctx.Done()
		return ctx.Err()
	case request.Method == methodFail:
		return object.ErrNotFound.Withf("key %s is absent", request.Payload)
	case request.Method == methodGetKeyID:
		reply.Data = []byte(request.Caller.ID)
	case request.Method == methodLarge:
		reply.Data = largeData
	case request.Body != nil:
		reply.Data, err = io.ReadAll(request.Body)
	}
	return err
}

func startServer(t testing.TB, config rpc.ServerConfig) (*rpc.Server, string) {
	keys := auth.Keyring{user.KeyID: auth.NewUnrestrictedKey(user.KeyID, user.Secret), "no-secret": {ID: "no-secret"}}
	keys[otherUser.KeyID] = auth.NewUnrestrictedKey(otherUser.KeyID, otherUser.Secret)
	config.Keys, config.PeerSecret, config.Logger = keys, peer.Secret, slog.New(slog.DiscardHandler)
	server, listener := rpc.NewServer(config, testHandler{}), nativetest.Listen(t)
	t.Cleanup(server.Close)
	go server.Serve(listener) //nolint:errcheck // returns nil after Close
	return server, listener.Addr().String()
}

func newClient(t testing.TB, address string, config rpc.DialConfig) *rpc.Client {
	client := rpc.NewClient(address, config, nil)
	t.Cleanup(client.Close)
	return client
}

func callMethod(ctx context.Context, client *rpc.Client, method uint8, payload []byte) error {
	return callForKey(ctx, client, "", method, payload)
}

func callForKey(ctx context.Context, client *rpc.Client, keyID string, method uint8, payload []byte) error {
	call := rpc.NewCall(method)
	call.KeyID = keyID
	defer call.Release()
	call.Request = append(call.Request, payload...)
	if err := client.Call(ctx, rpc.SmallClass, call); err != nil {
		return err
	}
	if !bytes.Equal(call.Data, payload) {
		return fmt.Errorf("the echo of %d bytes has %d bytes or other content", len(payload), len(call.Data))
	}
	return nil
}

func newTLSConfigs(t *testing.T) (server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	t.Cleanup(source.Close)
	return &tls.Config{Certificates: source.TLS.Certificates}, source.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs(t)
	for _, configs := range [][2]*tls.Config{{}, {serverTLS, clientTLS}} {
		_, address := startServer(t, rpc.ServerConfig{TLS: configs[0]})
		client := newClient(t, address, rpc.DialConfig{KeyID: user.KeyID, Secret: user.Secret, TLS: configs[1]})
		var callers sync.WaitGroup
		for caller := range uint64(32) {
			callers.Go(func() {
				for index := range uint64(100) {
					payload := dataset.Generate(caller*100+index, 1<<((caller+index)%19)-1)
					if err := callMethod(t.Context(), client, uint8(index%2), payload); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		callers.Wait()
		err := callMethod(t.Context(), client, methodFail, []byte("k"))
		if expected := object.ErrNotFound.Withf("key k is absent"); *object.ToError(err) != *expected {
			t.Errorf("the call returned %v, expected %v", err, expected)
		}
		if err := callMethod(t.Context(), client, methodEcho, make([]byte, rpc.MaxRequestSize+1)); !errors.Is(err, object.ErrInvalidArgument) {
			t.Errorf("an oversized request returned %v, expected ErrInvalidArgument", err)
		}
	}
}

func TestAuthentication(t *testing.T) {
	_, upstream := startServer(t, rpc.ServerConfig{})
	proxy := nativetest.StartProxy(t, upstream)
	for _, config := range []rpc.DialConfig{user, peer} {
		check(t, callMethod(t.Context(), newClient(t, proxy.Address, config), methodEcho, nil))
		if bytes.Contains(proxy.GetRecorded(), []byte(config.Secret)) {
			t.Errorf("the secret of key %q is on the wire", config.KeyID)
		}
	}
	for _, config := range []rpc.DialConfig{
		{KeyID: user.KeyID, Secret: "wrong"}, {KeyID: "unknown", Secret: user.Secret}, {KeyID: "unknown"}, {KeyID: "no-secret"},
		{Secret: user.Secret}, {KeyID: user.KeyID, Secret: peer.Secret}, {KeyID: "unknown", Secret: peer.Secret}, {},
	} {
		if err := callMethod(t.Context(), newClient(t, upstream, config), methodEcho, nil); !errors.Is(err, object.ErrAccessDenied) {
			t.Errorf("a call with %+v returned %v, expected ErrAccessDenied", config, err)
		}
	}
}

func TestClientRejectsServerWithoutTheSecret(t *testing.T) {
	listener := nativetest.Listen(t)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			// A hello with status OK, then a result with status OK, and an identity and a proof of zeros.
			_, _ = connection.Write(append([]byte{'R', 'N', 'G', 'C', rpc.FormatVersion}, make([]byte, 1+16+1+24+32)...))
			_, _ = io.Copy(io.Discard, connection)
		}
	}()
	if err := callMethod(t.Context(), newClient(t, listener.Addr().String(), user), methodEcho, nil); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("the call returned %v, expected ErrAccessDenied", err)
	}
}

func TestSheddingAndCancellation(t *testing.T) {
	server, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{MaxInFlight: 3, MaxConnections: 1}})
	client := newClient(t, address, user)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range 3 {
		callers.Go(func() {
			if err := callMethod(ctx, client, methodHold, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled call returned %v, expected context.Canceled", err)
			}
		})
	}
	waitUntil(t, "3 calls are in flight", func() bool { return server.GetStats().InFlight == 3 })
	for name, caller := range map[string]*rpc.Client{"call": client, "connection": newClient(t, address, user)} {
		if err := callMethod(t.Context(), caller, methodEcho, nil); !errors.Is(err, rpc.ErrOverloaded) || !errors.Is(err, object.ErrThrottled) {
			t.Errorf("a %s past the limit returned %v, expected ErrOverloaded", name, err)
		}
	}
	check(t, callMethod(t.Context(), client, methodEchoInline, []byte("a hit is still served")))
	check(t, callMethod(t.Context(), newClient(t, address, peer), methodEchoInline, []byte("a peer can still connect")))
	cancel()
	callers.Wait()
	waitUntil(t, "the server has cancelled the calls", func() bool { return server.GetStats().InFlight == 0 })
	check(t, callMethod(t.Context(), client, methodEcho, nil))
}

func TestOnlyAPeerCallsOnBehalfOfAnotherKey(t *testing.T) {
	_, address := startServer(t, rpc.ServerConfig{})
	ctx := t.Context()
	for expected, config := range map[string]rpc.DialConfig{"tenant": peer, user.KeyID: user} {
		client := newClient(t, address, config)
		// callMethod expects the response to equal the payload.
		check(t, callForKey(ctx, client, "tenant", methodGetKeyID, []byte(expected)))
		check(t, callForKey(ctx, client, "tenant", methodEchoInline, make([]byte, rpc.MaxInlineRequestSize)))
		check(t, callForKey(ctx, client, "tenant", methodEcho, largeData))
	}
}

func TestStreamReadsBodyOnlyWhenAccepted(t *testing.T) {
	server, address := startServer(t, rpc.ServerConfig{})
	client, content := newClient(t, address, user), dataset.Generate(1, 3<<20)
	body := bytes.NewReader(content)
	if err := client.Stream(t.Context(), rpc.NewCall(methodFail), body, nil); !errors.Is(err, object.ErrNotFound) || body.Len() != len(content) {
		t.Errorf("a refused stream returned %v with %d bytes unread, expected ErrNotFound and %d", err, body.Len(), len(content))
	}
	call := rpc.NewCall(methodEcho)
	check(t, client.Stream(t.Context(), call, body, nil))
	if !bytes.Equal(call.Data, content) || server.GetStats().Connections != 1 {
		t.Errorf("the echo has %d bytes over %d connections, expected the body over 1", len(call.Data), server.GetStats().Connections)
	}
}

func TestMessages(t *testing.T) {
	received, unblock := make(chan []byte, 100), make(chan struct{})
	defer close(unblock)
	server, address := startServer(t, rpc.ServerConfig{OnPeerMessage: func(payload []byte) {
		received <- payload
		if string(payload) == "block" {
			<-unblock
		}
	}})
	unauthorized := rpc.NewMessenger(user, nil)
	defer unauthorized.Close()
	unauthorized.Send(address, 0, []byte("from a client key"), true)

	messenger := rpc.NewMessenger(peer, nil)
	defer messenger.Close()
	for _, expected := range [][]byte{{}, []byte("small"), dataset.Generate(1, rpc.MaxMessageSize), []byte("block")} {
		messenger.Send(address, 0, expected, true)
		if !bytes.Equal(<-received, expected) {
			t.Fatalf("received another message than the %d bytes sent", len(expected))
		}
	}
	waitUntil(t, "the blocked connection class drops messages", func() bool { return !messenger.Send(address, 0, largeData, true) })
	messenger.Send(address, 1, []byte("other connection class"), true)
	if string(<-received) != "other connection class" {
		t.Error("received another message than the one sent on connection class 1")
	}
	waitUntil(t, "the client key's connection is closed", func() bool { return server.GetStats().Connections == 2 })
}

func TestMessengerReportsRefusal(t *testing.T) {
	var receivedCount, refusalCount atomic.Int32
	server, address := startServer(t, rpc.ServerConfig{OnPeerMessage: func([]byte) { receivedCount.Add(1) }})
	messenger := rpc.NewMessenger(peer, func(refused string) {
		if refused == address {
			refusalCount.Add(1)
		}
	})
	defer messenger.Close()
	messenger.Send(address, 0, nil, true)
	waitUntil(t, "the message arrives", func() bool { return receivedCount.Load() == 1 })
	server.Close()
	waitUntil(t, "the connection class has dialed twice", func() bool {
		messenger.Send(address, 0, nil, true)
		return refusalCount.Load() >= 2
	})
}

func TestCallersPastTheLimitOfAClientWait(t *testing.T) {
	_, upstream := startServer(t, rpc.ServerConfig{})
	proxy := nativetest.StartProxy(t, upstream)
	proxy.SetSilent(true)
	client := newClient(t, proxy.Address, user)
	var callers errgroup.Group
	for range rpc.MaxCallsPerClass + 100 {
		callers.Go(func() error { return callMethod(t.Context(), client, methodEchoInline, nil) })
	}
	waitUntil(t, "the connection class is full", client.IsSmallClassFull)
	proxy.SetSilent(false)
	check(t, callers.Wait())
}

// A link breaks, and a second call then needs a new connection. It fails with the first, so that both can take another route.
func TestTimeoutOfOpenConnectionEndsHandshakes(t *testing.T) {
	_, upstream := startServer(t, rpc.ServerConfig{})
	proxy := nativetest.StartProxy(t, upstream)
	hasStalled := make(chan struct{})
	client := rpc.NewClient(proxy.Address, user, sync.OnceFunc(func() { close(hasStalled) }))
	defer client.Close()
	check(t, callMethod(t.Context(), client, methodEchoInline, nil))
	proxy.SetSilent(true)
	defer proxy.SetSilent(false)

	firstResult := make(chan error, 1)
	go func() { firstResult <- callMethod(t.Context(), client, methodEchoInline, nil) }()
	<-hasStalled
	call := rpc.NewCall(methodEchoInline)
	defer call.Release()
	err := client.Call(t.Context(), rpc.BulkClass, call)
	if expected := <-firstResult; !errors.Is(err, rpc.ErrTimeout) || err.Error() != fmt.Sprint(expected) {
		t.Errorf("the call on a new connection returned %q, expected the timeout of the open connection: %q", err, expected)
	}
}
