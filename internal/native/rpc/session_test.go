package rpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/auth/oidc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
)

// roleServer has the role "team". It answers with the caller's ID, after the body of a stream.
type roleServer struct {
	*Server
	address string
	issuer  *oidctest.Issuer
	keys    *auth.KeySet
}

func (*roleServer) TryServe(*Request, *Reply) bool { return false }

func (*roleServer) Serve(_ context.Context, request *Request, reply *Reply) (err error) {
	if request.Body != nil {
		_, err = io.Copy(io.Discard, request.Body)
	}
	if !request.Caller.Allows(auth.Write, "") {
		return object.ErrAccessDenied
	}
	reply.Data = []byte(request.Caller.ID)
	return err
}

func startRoleServer(t *testing.T) *roleServer {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	s := &roleServer{address: listener.Addr().String(), issuer: oidctest.Start(t), keys: auth.NewKeySet(nil)}
	s.setRoleSecret("first secret")
	s.Server = NewServer(ServerConfig{Keys: s.keys, Logger: slog.New(slog.DiscardHandler)}, s)
	t.Cleanup(s.Close)
	go s.Server.Serve(listener) //nolint:errcheck // returns nil after Close
	return s
}

func (s *roleServer) setRoleSecret(secret string) {
	key := auth.NewUnrestrictedKey("team", "")
	key.SetRole(&auth.Role{
		Secret: secret, Issuer: must.Get(oidc.NewIssuer(oidc.Config{Name: s.issuer.URL})), Audience: oidctest.Audience,
		Subjects: []string{oidctest.Subject}, MaxDuration: time.Hour,
	})
	s.keys.Replace(auth.Keyring{key.ID: key})
}

func (s *roleServer) newClient(t *testing.T, config DialConfig) *Client {
	client := NewClient(s.address, config, nil)
	t.Cleanup(client.Close)
	return client
}

func newFixedSession(role, token string) DialConfig {
	return DialConfig{Session: NewSession(role, func() (string, error) { return token, nil })}
}

// callAsTeam makes a call, or a stream if body is not nil.
func callAsTeam(ctx context.Context, client *Client, body io.Reader) (err error) {
	call := NewCall(0)
	defer call.Release()
	if body != nil {
		err = client.Stream(ctx, call, body, nil)
	} else {
		err = client.Call(ctx, SmallClass, call)
	}
	if err == nil && string(call.Data) != "team" {
		return errors.New("the server's caller is " + string(call.Data) + ", expected the role's ID")
	}
	return err
}

func waitForCondition(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestHandshakeExchangesOnlyAcceptedTokens(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	checkCall := func(name string, config DialConfig, expected error) {
		if err := callAsTeam(t.Context(), s.newClient(t, config), nil); !errors.Is(err, expected) {
			t.Errorf("%s: got %v, expected %v", name, err, expected)
		}
	}
	valid := newFixedSession("arn:aws:iam::000000000000:role/team", s.issuer.SignToken()+"\n")
	checkCall("valid", valid, nil)
	for name, refused := range s.issuer.SignRefusedTokens() {
		checkCall(name, newFixedSession("team", refused.Token), object.ErrAccessDenied)
	}
	checkCall("unknown role", newFixedSession("other", s.issuer.SignToken()), object.ErrAccessDenied)
	checkCall("oversized token", newFixedSession("team", strings.Repeat("x", 1<<17)), object.ErrAccessDenied)
	otherCluster := newFixedSession("other", s.issuer.SignToken())
	otherCluster.Cluster = NewClusterIdentity("other/", "secret")
	checkCall("another cluster", otherCluster, ErrOtherCluster)

	s.setRoleSecret("second secret")
	s.issuer.IsFailing.Store(true)
	checkCall("a new secret and a failing issuer", valid, ErrDisconnected)
	s.issuer.IsFailing.Store(false)
	checkCall("a new secret", valid, nil)
}

func TestKeyIsRenewedWithoutAFailedCall(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	var hasToken atomic.Bool
	hasToken.Store(true)
	session := NewSession("team", func() (string, error) {
		if !hasToken.Load() {
			return "", errors.New("the file is missing")
		}
		return s.issuer.SignToken(), nil
	})
	client := s.newClient(t, DialConfig{Session: session})
	must.Get(0, callAsTeam(t.Context(), client, nil))
	// callAtAge retires the connection as its timer would, and reports whether the next call has led to a renewal.
	callAtAge := func(remaining time.Duration) (isRenewed bool, err error) {
		aged, previous := *session.key.Load(), client.classes[SmallClass][0].Load()
		aged.expiresAt = time.Now().Add(remaining)
		session.key.Store(&aged)
		previous.retire()
		err = callAsTeam(t.Context(), client, nil)
		waitForCondition(t, "the renewal has ended and the retired connection is closed", func() bool {
			return !session.isRenewing.Load() && previous.hasFailed()
		})
		return session.key.Load() != &aged, err
	}
	for _, step := range []struct {
		remaining           time.Duration
		hasToken, isRenewed bool
		expected            error
	}{
		{50 * time.Minute, true, false, nil},
		{25 * time.Minute, true, true, nil},
		{25 * time.Minute, false, false, nil},
		{-time.Minute, true, true, nil},
		{time.Minute, false, false, object.ErrAccessDenied},
	} {
		hasToken.Store(step.hasToken)
		if isRenewed, err := callAtAge(step.remaining); isRenewed != step.isRenewed || !errors.Is(err, step.expected) {
			t.Errorf("got a renewal: %t, and %v, expected %+v", isRenewed, err, step)
		}
	}
}

func TestConnectionIsRetiredBeforeItsKeyExpires(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	config := newFixedSession("team", s.issuer.SignToken())
	must.Get(0, callAsTeam(t.Context(), s.newClient(t, config), nil))
	// Only the client takes the key for short-lived. A slow machine can need a longer time to connect with it.
	for remaining := 100 * time.Millisecond; ; remaining *= 2 {
		shortened, client := *config.Session.key.Load(), s.newClient(t, config)
		shortened.Lifetime, shortened.expiresAt = 0, time.Now().Add(remaining)
		config.Session.key.Store(&shortened)
		must.Get(0, callAsTeam(t.Context(), client, nil))
		if config.Session.key.Load() == &shortened {
			waitForCondition(t, "the connection is retired", client.classes[SmallClass][0].Load().isRetired.Load)
			return
		}
	}
}
