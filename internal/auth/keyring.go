package auth

import (
	"slices"
	"sync/atomic"
)

// KeySource holds the access keys of a server.
type KeySource interface {
	// FindKey returns nil if no key has that ID. A temporary key is found also after its expiry.
	FindKey(id string) *Key
	CountKeys() int
}

// Keyring maps access key IDs to keys. It is immutable once in use.
type Keyring map[string]*Key

// FindKey implements KeySource.
func (k Keyring) FindKey(id string) *Key {
	if key := k[id]; key != nil {
		return key
	}
	return k.findTemporaryKey(id)
}

// CountKeys implements KeySource.
func (k Keyring) CountKeys() int { return len(k) }

// KeySet is a KeySource whose keys can be replaced while connections hold them. It is safe for concurrent use, with one writer.
type KeySet struct{ current atomic.Pointer[Keyring] }

// NewKeySet returns a set of copies of keys.
func NewKeySet(keys Keyring) *KeySet {
	s := &KeySet{}
	s.current.Store(&Keyring{})
	s.Replace(keys)
	return s
}

// FindKey implements KeySource.
func (s *KeySet) FindKey(id string) *Key { return s.current.Load().FindKey(id) }

// CountKeys implements KeySource.
func (s *KeySet) CountKeys() int { return len(*s.current.Load()) }

// Replace makes copies of those keys that have a secret the only keys of s, and reports whether that has changed anything.
func (s *KeySet) Replace(keys Keyring) (hasChanged bool) {
	next := make(Keyring, len(keys))
	for id, key := range keys {
		if key.Secret == "" {
			continue
		}
		copied := *key
		copied.source, copied.keyring = s, &next
		next[id] = &copied
		hasChanged = hasChanged || !key.isEqual(s.FindKey(id))
	}
	if hasChanged = hasChanged || len(next) != s.CountKeys(); hasChanged {
		s.current.Store(&next)
	}
	return hasChanged
}

func (k *Key) isEqual(other *Key) bool {
	return other != nil && k.Secret == other.Secret && k.IsStrict == other.IsStrict && slices.Equal(k.Grants, other.Grants) &&
		slices.Equal(k.PinGrants, other.PinGrants) && k.Role.isEqual(other.Role)
}

// revokedKey has no grant. It is strict so that a call which was authorized just before a revocation is no less strict than its key.
var revokedKey = &Key{IsStrict: true}

// GetCurrent returns the key whose grants and strictness now apply to a connection that has authenticated with k. While
// the source of k lacks its ID or has another secret for it, the result has no grant.
func (k *Key) GetCurrent() *Key {
	if k.source == nil || k.source.current.Load() == k.keyring {
		return k
	}
	current := k.source.FindKey(k.ID)
	if current != nil && (current.Secret == k.Secret || (k.IsTemporary() && current.Role.acceptsTemporaryKey(k))) {
		return current
	}
	return revokedKey
}

// IsRevoked reports whether the ID and secret of k are no longer valid. The result is false again if they are restored.
func (k *Key) IsRevoked() bool { return k.GetCurrent() == revokedKey }
