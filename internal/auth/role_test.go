package auth

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// subjectIssuer takes a token for its own subject.
type subjectIssuer string

func (i subjectIssuer) GetName() string { return string(i) }

func (subjectIssuer) VerifyToken(_ context.Context, token, _ string) (string, error) {
	return token, nil
}

func newRoleKeyring(edit func(*Key, *Role)) Keyring {
	role := &Role{Secret: "secret", Issuer: subjectIssuer("issuer"), Audience: "cache", Subjects: []string{"a:*", "b"}, MaxDuration: time.Hour}
	key := &Key{ID: "team.a", Grants: []Grant{{Prefix: "bucket/a/", Access: Read}}}
	if edit != nil {
		edit(key, role)
	}
	key.SetRole(role)
	return Keyring{key.ID: key, "static": NewUnrestrictedKey("static", "secret")}
}

func TestTemporaryKeyIsCheckedWithoutSharedState(t *testing.T) {
	role, otherServer := must.Get(FindRole(newRoleKeyring(nil), "team.a")), NewKeySet(newRoleKeyring(nil))
	for requested, expected := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: time.Minute, 2 * time.Hour: time.Hour} {
		startedAt := time.Now()
		credentials := must.Get(role.AssumeRole(t.Context(), "a:job", requested))
		key := otherServer.FindKey(credentials.ID)
		if key.ID != "team.a" || key.Secret != credentials.Secret || !key.Allows(Read, "bucket/a/x") || key.Allows(Read, "bucket/b") {
			t.Errorf("the key is %+v, expected the role's ID and grants, and the secret %q", key, credentials.Secret)
		}
		if key.HasExpired(startedAt.Add(expected*9/10)) || !key.HasExpired(time.Now().Add(expected)) {
			t.Errorf("a request for %s expires after %s, expected %s", requested, key.ExpiresAt.Sub(startedAt), expected)
		}
		if extended := otherServer.FindKey(credentials.ID + "0"); extended.Secret == credentials.Secret {
			t.Error("an ID with a later expiry has the same secret")
		}
		for _, id := range []string{credentials.ID, "static", "absent"} {
			if _, err := FindRole(otherServer, id); !errors.Is(err, object.ErrAccessDenied) {
				t.Errorf("FindRole(%q) returned %v, expected AccessDenied", id, err)
			}
		}
		if id := strings.Replace(credentials.ID, "team.a", "static", 1); otherServer.FindKey(id) != nil {
			t.Errorf("%q is a key, though it names no role", id)
		}
	}
	for subject, isAccepted := range map[string]bool{"a:": true, "b": true, "a": false, "bb": false, "*": false} {
		if _, err := role.AssumeRole(t.Context(), subject, 0); (err == nil) != isAccepted {
			t.Errorf("subject %q got %v, expected acceptance to be %t", subject, err, isAccepted)
		}
	}
}

func TestTemporaryKeyFollowsItsRole(t *testing.T) {
	for name, test := range map[string]struct {
		edit                 func(*Key, *Role)
		isRevoked, isAllowed bool
	}{
		"another subject is removed": {func(_ *Key, r *Role) { r.Subjects = []string{"a:*"} }, false, true},
		"the grants change":          {func(k *Key, _ *Role) { k.Grants[0].Prefix = "bucket/b/" }, false, false},
		"its subject is removed":     {func(_ *Key, r *Role) { r.Subjects = []string{"b"} }, true, false},
		"the role is removed":        {func(k *Key, _ *Role) { k.ID = "other" }, true, false},
		"the secret changes":         {func(_ *Key, r *Role) { r.Secret = "other" }, true, false},
		"the issuer changes":         {func(_ *Key, r *Role) { r.Issuer = subjectIssuer("other") }, true, false},
		"the audience changes":       {func(_ *Key, r *Role) { r.Audience = "other" }, true, false},
	} {
		keys := NewKeySet(newRoleKeyring(nil))
		credentials := must.Get(keys.FindKey("team.a").AssumeRole(t.Context(), "a:job", 0))
		held := keys.FindKey(credentials.ID)
		keys.Replace(newRoleKeyring(test.edit))
		found := keys.FindKey(credentials.ID)
		isFound := found != nil && found.Secret == credentials.Secret
		if held.IsRevoked() != test.isRevoked || isFound == test.isRevoked || held.Allows(Read, "bucket/a/x") != test.isAllowed {
			t.Errorf("%s: IsRevoked is %t, found is %t and Allows is %t, expected %+v",
				name, held.IsRevoked(), isFound, held.Allows(Read, "bucket/a/x"), test)
		}
	}
}

func TestTemporaryKeysOfOneRoleHaveOneShare(t *testing.T) {
	keys := newRoleKeyring(nil)
	shares := NewShares(keys)
	for _, subject := range []string{"a:job", "b"} {
		if id := must.Get(keys["team.a"].AssumeRole(t.Context(), subject, 0)).ID; shares.findShare(id) != shares.findShare("team.a") {
			t.Errorf("%s does not have the share of its role", id)
		}
	}
}
