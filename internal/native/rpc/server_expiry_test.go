package rpc

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestExpiryEndsConnectionsButNotAnAcceptedStream(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	body, bodyWriter := io.Pipe()
	results := make(chan error, 1)
	var client *Client
	// A slow machine can need a longer lifetime to open both connections.
	for lifetime := 250 * time.Millisecond; client == nil; lifetime *= 2 {
		key := must.Get(s.keys.FindKey("team").AssumeRole(t.Context(), s.issuer.SignToken(), lifetime))
		candidate := s.newClient(t, DialConfig{KeyID: key.ID, Secret: key.Secret})
		if callAsTeam(t.Context(), candidate, nil) != nil {
			continue
		}
		accepted := make(chan struct{})
		go func() { results <- callAsTeam(t.Context(), candidate, io.MultiReader(signalingReader(accepted), body)) }()
		select {
		case <-accepted:
			client = candidate
		case err := <-results:
			t.Logf("a key of %s has expired too early: %v", lifetime, err)
		}
	}
	waitForCondition(t, "the server has closed the idle connection", client.classes[SmallClass][0].Load().hasFailed)
	if err := callAsTeam(t.Context(), client, nil); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("a call after the expiry got %v, expected AccessDenied", err)
	}
	_ = bodyWriter.Close()
	if err := <-results; err != nil {
		t.Errorf("the stream from before the expiry got %v", err)
	}
	waitForCondition(t, "no connection is left", func() bool { return s.GetStats().Connections == 0 })
}

// signalingReader is empty. Its only Read closes the channel.
type signalingReader chan struct{}

func (r signalingReader) Read([]byte) (int, error) {
	close(r)
	return 0, io.EOF
}

func TestNextRequestClosesTheConnectionOfAnInvalidKey(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	client := s.newClient(t, newFixedSession("team", s.issuer.SignToken()))
	expireConnections := func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for connection := range s.connections {
			connection.isExpired.Store(true)
		}
	}
	for _, invalidate := range []func(){func() {}, expireConnections, func() { s.setRoleSecret("second secret") }} {
		invalidate()
		for _, body := range []io.Reader{nil, io.MultiReader()} {
			wasConnected := client.classes[SmallClass][0].Load() != nil && (body == nil || len(client.idleStreams) > 0)
			if err := callAsTeam(t.Context(), client, body); errors.Is(err, ErrDisconnected) != wasConnected {
				t.Errorf("the first request got %v, expected a disconnect to be %t", err, wasConnected)
			}
			if err := callAsTeam(t.Context(), client, body); err != nil {
				t.Errorf("the second request got %v", err)
			}
		}
	}
}

func TestNewSecretDoesNotDenyAnAcceptedRequest(t *testing.T) {
	t.Parallel()
	s := startRoleServer(t)
	body, bodyWriter := io.Pipe()
	accepted := make(chan struct{})
	go func() {
		<-accepted
		s.setRoleSecret("second secret")
		_ = bodyWriter.Close()
	}()
	client := s.newClient(t, newFixedSession("team", s.issuer.SignToken()))
	if err := callAsTeam(t.Context(), client, io.MultiReader(signalingReader(accepted), body)); err != nil {
		t.Error(err)
	}
}
