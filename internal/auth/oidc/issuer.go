// Package oidc verifies the tokens of an OpenID Connect issuer, such as a Kubernetes API server.
package oidc

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/auth"
)

const (
	// maxClockSkew is how far the issuer's clock may be ahead, for the start of a token's validity. Its end is exact.
	maxClockSkew = time.Minute
	// maxKeyAge is how long a key that the issuer has withdrawn stays trusted, if the issuer answers.
	maxKeyAge = 5 * time.Minute
	// minFetchInterval bounds the load that tokens with unknown keys put on the issuer.
	minFetchInterval = time.Second
	// refreshTimeout is how long a token that the previous keys accept waits for the current ones.
	refreshTimeout = time.Second
)

// signatureAlgorithms are asymmetric, so that a public key cannot serve as a secret.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Issuer implements auth.Issuer. It fetches the public keys on first use, and keeps them while the issuer is unreachable.
type Issuer struct {
	config  Config
	keys    atomic.Pointer[keySet]
	fetches singleflight.Group
	// lastFetchAt belongs to the running fetch.
	lastFetchAt time.Time
}

type keySet struct {
	keys      []jose.JSONWebKey
	fetchedAt time.Time
}

// NewIssuer checks config, and sends no request.
func NewIssuer(config Config) (*Issuer, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	issuer := &Issuer{config: config}
	issuer.keys.Store(&keySet{})
	return issuer, nil
}

// GetName implements auth.Issuer.
func (i *Issuer) GetName() string { return i.config.Name }

// VerifyToken implements auth.Issuer.
func (i *Issuer) VerifyToken(ctx context.Context, text, audience string) (subject string, err error) {
	var claims jwt.Claims
	token, err := jwt.ParseSigned(text, signatureAlgorithms)
	if err != nil || token.UnsafeClaimsWithoutVerification(&claims) != nil {
		return "", auth.ErrInvalidToken.Withf("the token is not a JSON Web Token with an asymmetric signature")
	}
	if claims.Issuer != i.config.Name {
		return "", auth.ErrInvalidToken.Withf("the token's issuer is %.200q, expected %q", claims.Issuer, i.config.Name)
	}
	if err := i.verifySignature(ctx, token); err != nil {
		return "", err
	}
	switch now := time.Now(); {
	case claims.Expiry == nil || claims.Subject == "":
		return "", auth.ErrInvalidToken.Withf(`the token lacks the claim "exp" or "sub"`)
	case !now.Before(claims.Expiry.Time()):
		return "", auth.ErrExpiredToken.Withf("the token expired at %s", claims.Expiry.Time().UTC().Format(time.RFC3339))
	case now.Add(maxClockSkew).Before(claims.NotBefore.Time()):
		return "", auth.ErrInvalidToken.Withf("the token is not valid before %s", claims.NotBefore.Time().UTC().Format(time.RFC3339))
	case !claims.Audience.Contains(audience):
		return "", auth.ErrInvalidToken.Withf("the token's audience is %q, expected %q", []string(claims.Audience), audience)
	}
	return claims.Subject, nil
}

func (i *Issuer) verifySignature(ctx context.Context, token *jwt.JSONWebToken) error {
	cached := i.keys.Load()
	isSigned := cached.hasSigned(token)
	if isSigned && time.Since(cached.fetchedAt) < maxKeyAge {
		return nil
	}
	if isSigned {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
	}
	var err error
	select {
	case result := <-i.fetches.DoChan("", i.refreshKeys):
		err = result.Err
	case <-ctx.Done():
		err = ctx.Err()
	}
	switch {
	case i.keys.Load().hasSigned(token):
		return nil
	case err != nil:
		return auth.ErrIssuerUnreachable.Withf("cannot fetch the keys of issuer %s: %v", i.config.Name, err)
	}
	return auth.ErrInvalidToken.Withf("no key of issuer %s has signed the token", i.config.Name)
}

func (s *keySet) hasSigned(token *jwt.JSONWebToken) bool {
	for _, key := range s.keys {
		if id := token.Headers[0].KeyID; (id == "" || id == key.KeyID) && key.Use != "enc" && token.Claims(key) == nil {
			return true
		}
	}
	return false
}

func (i *Issuer) refreshKeys() (any, error) {
	time.Sleep(minFetchInterval - time.Since(i.lastFetchAt))
	i.lastFetchAt = time.Now()
	keys, err := i.config.fetchKeys()
	if err != nil {
		slog.Warn("cannot fetch an issuer's keys, so the previous ones stay in use", "issuer", i.config.Name, "error", err)
		return nil, err
	}
	i.keys.Store(&keySet{keys, i.lastFetchAt})
	return nil, nil
}
