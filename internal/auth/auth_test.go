package auth

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestParentSegmentsDoNotLeaveAGrant(t *testing.T) {
	key := &Key{Grants: []Grant{{Prefix: "bucket/train/", Access: Write}, {Prefix: "other/", Access: Read}}}
	for path, expected := range map[object.Path]bool{
		"bucket/train/../secret": false, "bucket/train/a/../../secret": false, "other/../bucket/secret": false,
		"bucket/train/../": false, "bucket/train/../train-2/a": false,
		"bucket/train/a/../b": true, "bucket/train/a/..": true, "bucket/train/..hidden": true, "other/a/../b": true,
	} {
		if key.Allows(Read, path) != expected {
			t.Errorf("Allows(%q) is %t, expected %t", path, !expected, expected)
		}
	}
	if !NewUnrestrictedKey("id", "secret").Allows(Write, "bucket/../../a") {
		t.Error("an unrestricted key is denied a path with parent segments")
	}
}

func TestKeyIsRevokedOnlyWhileAnotherPairIsCurrent(t *testing.T) {
	rotating := NewKeySet(nil)
	set := func(id, secret string) { rotating.Replace(Keyring{id: NewUnrestrictedKey(id, secret)}) }
	set("id", "secret")
	cached := rotating.FindKey("id") // An open connection keeps this pointer.
	for _, pair := range [][2]string{{"id", "mistyped"}, {"other", "secret"}, {"", ""}} {
		set(pair[0], pair[1])
		if !cached.IsRevoked() || cached.Allows(Read, "bucket/key") || cached.AllowsBucket("bucket") {
			t.Errorf("the key has access while %q is current, expected none", pair)
		}
		replaced := rotating.FindKey(pair[0])
		set("id", "secret")
		if cached.IsRevoked() || !cached.Allows(Write, "bucket/key") || !cached.AllowsBucket("bucket") {
			t.Errorf("the key is denied after it has replaced %q, expected access", pair)
		}
		if replaced != nil && replaced.Allows(Read, "bucket/key") {
			t.Errorf("%q has access after its replacement, expected none", pair)
		}
	}
}

// A credentials endpoint can answer with empty fields, and anyone could sign with that secret.
func TestKeyWithoutSecretIsIgnored(t *testing.T) {
	keys := NewKeySet(Keyring{"id": NewUnrestrictedKey("id", "secret")})
	empty := Keyring{"id": NewUnrestrictedKey("id", "")}
	if keys.Replace(empty); keys.FindKey("id") != nil || keys.Replace(empty) {
		t.Errorf("the set has %d keys, expected none and no further change", keys.CountKeys())
	}
}

func TestSharesLimitKeysThatAreAddedLater(t *testing.T) {
	keys := NewKeySet(Keyring{"first": NewUnrestrictedKey("first", "secret")})
	shares := NewShares(keys)
	countUnits := func(keyID string) (count int) {
		for ; count < 100; count++ {
			if _, ok := shares.TryAcquire(keyID, 1); !ok {
				break
			}
		}
		return count
	}
	if count := countUnits("first"); count != 100 {
		t.Errorf("the only key got %d units, expected all 100", count)
	}
	keys.Replace(Keyring{"first": NewUnrestrictedKey("first", "secret"), "second": NewUnrestrictedKey("second", "secret")})
	for _, keyID := range []string{"first", "second", "unknown"} {
		if count := countUnits(keyID); count != maxHeldPerFree {
			t.Errorf("%s got %d units, expected %d", keyID, count, maxHeldPerFree)
		}
	}
}
