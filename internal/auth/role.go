package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A temporary key has the ID ROLE.TRUST.EXPIRY, and its secret is an HMAC of that ID under the role's secret. So every
// server with the role can check it, and none records it. TRUST names the rule that accepted the token, and EXPIRY is in Unix
// milliseconds.

// MaxTokenSize is the size limit of a web identity token, as in AWS STS.
const MaxTokenSize = 20000

// expiryStepCount is the number of distinct expiries within one lifetime. The holders of a role so share few IDs, whose
// signing keys a server can cache.
const expiryStepCount = 30

// The errors of a token exchange, with the codes of AWS STS.
var (
	ErrInvalidToken      = &object.Error{Code: "InvalidIdentityToken", Status: 400, Message: "the web identity token is not valid"}
	ErrExpiredToken      = &object.Error{Code: "ExpiredTokenException", Status: 400, Message: "the web identity token has expired"}
	ErrIssuerUnreachable = &object.Error{Code: "IDPCommunicationError", Status: 503, Message: "the issuer's keys cannot be fetched"}
)

// Issuer signs web identity tokens. Its implementations are comparable.
type Issuer interface {
	// GetName returns the "iss" claim of its tokens.
	GetName() string
	// VerifyToken returns the subject of a current token for audience, or one of the errors of a token exchange.
	VerifyToken(ctx context.Context, token, audience string) (subject string, err error)
}

// Role says whose tokens are exchanged for temporary keys. It is immutable.
type Role struct {
	Secret   string
	Issuer   Issuer
	Audience string
	// Subjects has exact values of the "sub" claim, and prefixes that are followed by "*".
	Subjects []string
	// MaxDuration is the default and the longest lifetime of a temporary key.
	MaxDuration time.Duration
}

// SetRole makes k the entry of role in a Keyring, whose temporary keys have the ID, grants and strictness of k. Its own secret
// becomes one that no client is given.
func (k *Key) SetRole(role *Role) { k.Secret, k.Role = role.deriveSecret(k.ID), role }

func (r *Role) deriveSecret(id string) string {
	mac := hmac.New(sha256.New, []byte(r.Secret))
	mac.Write([]byte("ringcache temporary key " + id))
	return hex.EncodeToString(mac.Sum(nil))
}

// hashTrust identifies the rule that accepts pattern. Once the role lacks that rule, the keys that it has given out are revoked.
func (r *Role) hashTrust(pattern string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", r.Issuer.GetName(), r.Audience, pattern))
	return hex.EncodeToString(digest[:8])
}

func (r *Role) isEqual(other *Role) bool {
	if r == nil || other == nil {
		return r == other
	}
	return r.Issuer == other.Issuer && r.Audience == other.Audience && r.MaxDuration == other.MaxDuration &&
		slices.Equal(r.Subjects, other.Subjects)
}

// findTemporaryKey returns nil unless id names a role of k and one of its rules. It does not check the expiry.
func (k Keyring) findTemporaryKey(id string) *Key {
	rest, expiryText := cutLastField(id)
	roleID, trust := cutLastField(rest)
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	roleKey := k[roleID]
	if err != nil || expiry <= 0 || roleKey == nil || roleKey.Role == nil {
		return nil
	}
	role := roleKey.Role
	index := slices.IndexFunc(role.Subjects, func(pattern string) bool { return role.hashTrust(pattern) == trust })
	if index < 0 {
		return nil
	}
	key := *roleKey
	key.Secret, key.ExpiresAt, key.subjectPattern = role.deriveSecret(id), time.UnixMilli(expiry), role.Subjects[index]
	return &key
}

func cutLastField(text string) (rest, field string) {
	index := strings.LastIndexByte(text, '.')
	return text[:max(index, 0)], text[index+1:]
}

// IsTemporary reports whether k was given out for a token.
func (k *Key) IsTemporary() bool { return k.subjectPattern != "" }

// HasExpired reports whether k is temporary and no longer valid at now. Grants do not expire, so each interface checks this.
func (k *Key) HasExpired(now time.Time) bool { return k.IsTemporary() && !now.Before(k.ExpiresAt) }

// acceptsTemporaryKey reports whether r, which may be nil, would give out key.
func (r *Role) acceptsTemporaryKey(key *Key) bool {
	return r != nil && r.Secret == key.Role.Secret && r.Audience == key.Role.Audience &&
		r.Issuer.GetName() == key.Role.Issuer.GetName() && slices.Contains(r.Subjects, key.subjectPattern)
}

// Credentials are a temporary key, as its holder gets it.
type Credentials struct {
	ID, Secret string
	ExpiresAt  time.Time
	// Subject is that of the token.
	Subject string
}

// ParseRoleID returns the role's ID in name, which is that ID or an ARN such as arn:aws:iam::000000000000:role/ID.
func ParseRoleID(name string) string { return name[strings.LastIndexByte(name, '/')+1:] }

// FindRole returns the entry of a role in keys, or ErrAccessDenied.
func FindRole(keys KeySource, id string) (*Key, error) {
	if key := keys.FindKey(id); key != nil && key.Role != nil && !key.IsTemporary() {
		return key, nil
	}
	return nil, object.ErrAccessDenied.Withf("the keys file has no role %.64q", id)
}

// AssumeRole exchanges token for a temporary key of k, which is a result of FindRole. The key lasts for the role's MaxDuration, or
// for duration if that is positive and shorter.
func (k *Key) AssumeRole(ctx context.Context, token string, duration time.Duration) (Credentials, error) {
	role := k.Role
	if len(token) > MaxTokenSize {
		return Credentials{}, ErrInvalidToken.Withf("the token has %d bytes, the limit is %d", len(token), MaxTokenSize)
	}
	subject, err := role.Issuer.VerifyToken(ctx, strings.TrimSpace(token), role.Audience)
	if err != nil {
		return Credentials{}, err
	}
	index := slices.IndexFunc(role.Subjects, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return subject == pattern || (isPrefix && strings.HasPrefix(subject, prefix))
	})
	if index < 0 {
		return Credentials{}, object.ErrAccessDenied.Withf("subject %q may not assume role %q", subject, k.ID)
	}
	if duration <= 0 || duration > role.MaxDuration {
		duration = role.MaxDuration
	}
	expiry := time.Now().Add(duration).Truncate(duration / expiryStepCount).UnixMilli()
	id := fmt.Sprintf("%s.%s.%d", k.ID, role.hashTrust(role.Subjects[index]), expiry)
	return Credentials{ID: id, Secret: role.deriveSecret(id), ExpiresAt: time.UnixMilli(expiry), Subject: subject}, nil
}

// TakeSnapshot returns a key with the fields of k, which follows no KeySet.
func (k *Key) TakeSnapshot() *Key {
	if k.source == nil {
		return k
	}
	snapshot := *k
	snapshot.source = nil
	return &snapshot
}
