package auth

import "sync/atomic"

// KeySource holds the access keys of a server.
type KeySource interface {
	// FindKey returns nil if no key has that ID.
	FindKey(id string) *Key
}

// Keyring maps access key IDs to keys. It is immutable once in use.
type Keyring map[string]*Key

// FindKey implements KeySource.
func (k Keyring) FindKey(id string) *Key { return k[id] }

// RotatingKey is a KeySource of at most one key, which is unrestricted.
type RotatingKey struct{ current atomic.Pointer[Key] }

// FindKey implements KeySource.
func (r *RotatingKey) FindKey(id string) *Key {
	if key := r.current.Load(); key != nil && key.ID == id && key.Secret != "" {
		return key
	}
	return nil
}

// Set replaces the key and revokes the previous one, unless they are equal. An empty secret leaves no key.
func (r *RotatingKey) Set(id, secret string) (hasChanged bool) {
	if r.hasPair(id, secret) {
		return false
	}
	key := NewUnrestrictedKey(id, secret)
	key.source = r
	r.current.Store(key)
	return true
}

func (r *RotatingKey) hasPair(id, secret string) bool {
	key := r.current.Load()
	return key != nil && key.ID == id && key.Secret == secret
}

// IsRevoked reports whether another pair has replaced k, which suspends its grants on the connections that have authenticated
// with it. The result is false again if the ID and secret of k are restored.
func (k *Key) IsRevoked() bool { return k.source != nil && !k.source.hasPair(k.ID, k.Secret) }
