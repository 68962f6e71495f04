// Package oidctest is an OpenID Connect issuer on loopback, for tests.
package oidctest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// The claims of a token from Issuer.NewClaims.
const (
	Audience = "ringcache"
	Subject  = "system:serviceaccount:team:trainer"
)

// Issuer publishes one signing key.
type Issuer struct {
	URL string
	// IsFailing makes every request get status 500.
	IsFailing  atomic.Bool
	FetchCount atomic.Int64
	key        atomic.Pointer[jose.JSONWebKey]
}

// Start starts an issuer that stops when the test ends.
func Start(t testing.TB) *Issuer {
	issuer := &Issuer{}
	issuer.RotateKey()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case issuer.IsFailing.Load():
			response.WriteHeader(http.StatusInternalServerError)
		case request.URL.Path == "/.well-known/openid-configuration":
			fmt.Fprintf(response, `{"issuer": "http://%[1]s", "jwks_uri": "http://%[1]s/keys"}`, request.Host)
		default:
			issuer.FetchCount.Add(1)
			fmt.Fprintf(response, `{"keys": [{"kty": "unknown"}, %s]}`, must.Get(json.Marshal(issuer.key.Load().Public())))
		}
	}))
	t.Cleanup(server.Close)
	issuer.URL = server.URL
	return issuer
}

func generateKey(id string) *jose.JSONWebKey {
	return &jose.JSONWebKey{Key: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), KeyID: id}
}

// RotateKey replaces the signing key.
func (i *Issuer) RotateKey() { i.key.Store(generateKey(rand.Text())) }

// NewClaims returns claims that the role of FormatRole accepts for an hour.
func (i *Issuer) NewClaims() jwt.Claims {
	return jwt.Claims{Issuer: i.URL, Subject: Subject, Audience: jwt.Audience{Audience}, Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour))}
}

// SignToken returns a token with the result of NewClaims, after edits.
func (i *Issuer) SignToken(edits ...func(*jwt.Claims)) string {
	claims := i.NewClaims()
	for _, edit := range edits {
		edit(&claims)
	}
	return signClaims(i.key.Load(), claims)
}

func signClaims(key *jose.JSONWebKey, claims jwt.Claims) string {
	signer := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, nil))
	return must.Get(jwt.Signed(signer).Claims(claims).Serialize())
}

// RefusedToken is a token that the role of FormatRole refuses with an error code.
type RefusedToken struct{ Token, Code string }

// SignRefusedTokens returns tokens by the reason for which they are refused.
func (i *Issuer) SignRefusedTokens() map[string]RefusedToken {
	return map[string]RefusedToken{
		"expired":        {i.SignToken(func(c *jwt.Claims) { c.Expiry = jwt.NewNumericDate(time.Now().Add(-time.Second)) }), "ExpiredTokenException"},
		"forged":         {signClaims(generateKey(i.key.Load().KeyID), i.NewClaims()), "InvalidIdentityToken"},
		"wrong audience": {i.SignToken(func(c *jwt.Claims) { c.Audience = jwt.Audience{"other"} }), "InvalidIdentityToken"},
		"wrong subject":  {i.SignToken(func(c *jwt.Claims) { c.Subject = "system:serviceaccount:team-b:trainer" }), "AccessDenied"},
	}
}

// FormatRole returns a table of a keys file for the service accounts of the namespace "team". Grants must follow.
func (i *Issuer) FormatRole(id string) string {
	return fmt.Sprintf("[[role]]\nid = %q\nsecret = '0123456789abcdef0123456789abcdef'\nissuer = %q\naudience = %q\n"+
		"subjects = ['system:serviceaccount:team:*']\n", id, i.URL, Audience)
}
