package oidc

import (
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
)

// checkToken skips the wait between fetches.
func checkToken(t *testing.T, issuer *Issuer, name, token string, expected error) {
	t.Helper()
	issuer.lastFetchAt = time.Time{}
	subject, err := issuer.VerifyToken(t.Context(), token, oidctest.Audience)
	if !errors.Is(err, expected) || (subject == oidctest.Subject) != (expected == nil) {
		t.Errorf("%s: got the subject %q and %v, expected %v", name, subject, err, expected)
	}
}

func TestOnlyCurrentTokensOfTheIssuerAreAccepted(t *testing.T) {
	server := oidctest.Start(t)
	issuer, valid, refused := must.Get(NewIssuer(Config{Name: server.URL})), server.SignToken(), server.SignRefusedTokens()
	checkToken(t, issuer, "valid", valid, nil)
	checkToken(t, issuer, "expired", refused["expired"].Token, auth.ErrExpiredToken)
	parts, otherParts := strings.Split(valid, "."), strings.Split(refused["wrong subject"].Token, ".")
	symmetricSigner := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}, nil))
	for name, token := range map[string]string{
		"empty": "", "forged": refused["forged"].Token, "wrong audience": refused["wrong audience"].Token,
		"replaced claims": parts[0] + "." + parts[1] + "." + otherParts[2],
		"unsigned":        base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
		"symmetric":       must.Get(jwt.Signed(symmetricSigner).Claims(server.NewClaims()).Serialize()),
		"wrong issuer":    server.SignToken(func(c *jwt.Claims) { c.Issuer += "/other" }),
		"no expiry":       server.SignToken(func(c *jwt.Claims) { c.Expiry = nil }),
		"no subject":      server.SignToken(func(c *jwt.Claims) { c.Subject = "" }),
		"not yet valid":   server.SignToken(func(c *jwt.Claims) { c.NotBefore = jwt.NewNumericDate(time.Now().Add(time.Hour / 2)) }),
	} {
		checkToken(t, issuer, name, token, auth.ErrInvalidToken)
	}
}

func TestKeysFollowTheIssuerAndOutlastItsFailure(t *testing.T) {
	server := oidctest.Start(t)
	issuer, first := must.Get(NewIssuer(Config{Name: server.URL})), server.SignToken()
	server.IsFailing.Store(true)
	checkToken(t, issuer, "no keys yet", first, auth.ErrIssuerUnreachable)
	server.IsFailing.Store(false)
	checkToken(t, issuer, "first use", first, nil)
	checkToken(t, issuer, "second use", first, nil)
	if count := server.FetchCount.Load(); count != 1 {
		t.Errorf("two tokens took %d fetches, expected 1", count)
	}
	server.RotateKey()
	second := server.SignToken()
	checkToken(t, issuer, "a new key", second, nil)
	checkToken(t, issuer, "the withdrawn key", first, auth.ErrInvalidToken)

	issuer.keys.Load().fetchedAt = time.Now().Add(-maxKeyAge)
	server.IsFailing.Store(true)
	checkToken(t, issuer, "old keys of a failing issuer", second, nil)
	_, _, _ = issuer.fetches.Do("", func() (any, error) { return nil, nil }) // waits for a fetch that is still running
	server.IsFailing.Store(false)
	server.RotateKey()
	_, _ = issuer.VerifyToken(t.Context(), second, oidctest.Audience)
	_, _, _ = issuer.fetches.Do("", func() (any, error) { return nil, nil })
	checkToken(t, issuer, "old keys that have been withdrawn", second, auth.ErrInvalidToken)
}

func TestOnlyAKeySetReplacesTheKeys(t *testing.T) {
	signer := oidctest.Start(t)
	token, keys := signer.SignToken(), must.Get(Config{Name: signer.URL}.fetchKeys())
	for document, expected := range map[string]error{`{"message": "maintenance"}`: nil, `null`: nil, `{"keys": []}`: auth.ErrInvalidToken} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, document) }))
		t.Cleanup(server.Close)
		issuer := must.Get(NewIssuer(Config{Name: signer.URL, KeysURL: server.URL}))
		issuer.keys.Store(&keySet{keys, time.Now()})
		_, _ = issuer.refreshKeys()
		checkToken(t, issuer, document, token, expected)
	}
}

func TestKeysAreNotFetchedOverPlainHTTP(t *testing.T) {
	for _, config := range []Config{{Name: "http://issuer.invalid"}, {Name: "issuer"}, {Name: "https://issuer.invalid", KeysURL: "http://keys.invalid"}} {
		if _, err := NewIssuer(config); err == nil {
			t.Errorf("%+v is accepted", config)
		}
	}
	redirector := httptest.NewServer(http.RedirectHandler("ftp://127.0.0.1/", http.StatusFound))
	defer redirector.Close()
	if _, err := (Config{Name: redirector.URL}).fetchKeys(); err == nil || !strings.Contains(err.Error(), "expected https") {
		t.Errorf("a redirect returned %v, expected a refusal of its URL", err)
	}
}
