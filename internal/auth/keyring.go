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
	previous := r.current.Load()
	if previous != nil && previous.ID == id && previous.Secret == secret {
		return false
	}
	if r.current.Store(NewUnrestrictedKey(id, secret)); previous != nil {
		previous.isRevoked.Store(true)
	}
	return true
}

// IsRevoked reports whether k has been replaced. A connection that has cached it must look up its ID again.
func (k *Key) IsRevoked() bool { return k.isRevoked.Load() }
