// Package auth holds the client access keys and what each may do. Every interface enforces it.
package auth

import (
	slashpath "path"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Access is the level of a grant. A higher level includes the lower ones.
type Access int

// The access levels.
const (
	Read Access = iota + 1
	Write
)

// Grant gives access to every path that starts with Prefix. An empty Prefix covers every bucket.
type Grant struct {
	Prefix object.Path
	Access Access
	// IsExact limits the grant to the object whose path is Prefix.
	IsExact bool
}

// covers also requires the path that a store on a file system resolves ".." to, so that no key leaves its prefix that way.
func (g Grant) covers(path object.Path) bool {
	return !g.IsExact && path.HasPrefix(g.Prefix) && (g.Prefix == "" || !strings.Contains(string(path), "/..") ||
		object.Path(slashpath.Clean(string(path))+"/").HasPrefix(g.Prefix))
}

// Key is one access key. Its methods follow a KeySet that has replaced it, and its fields do not.
type Key struct {
	ID     string
	Secret string
	Grants []Grant
	// PinGrants name the prefixes that the key may pin and unpin. They give no access.
	PinGrants []Grant
	// IsStrict makes every lookup and listing of the key strict.
	IsStrict bool
	// IsPeer means that another worker calls, with the peer secret. ID is then that of the client for which it calls, or empty.
	IsPeer bool
	// Role is nil unless the key is the entry of a role, or one of its temporary keys. ID is then that of the role.
	Role *Role
	// ExpiresAt and subjectPattern are zero unless the key is temporary.
	ExpiresAt      time.Time
	subjectPattern string
	// source is nil unless the key can be replaced. keyring is the version of source that has it.
	source  *KeySet
	keyring *Keyring
}

// NewUnrestrictedKey returns a key with write access to every bucket.
func NewUnrestrictedKey(id, secret string) *Key {
	return &Key{ID: id, Secret: secret, Grants: []Grant{{Access: Write}}}
}

// GetCaller returns the caller of a request that k has signed.
func (k *Key) GetCaller() object.Caller {
	return object.Caller{KeyID: k.ID, IsStrict: k.GetCurrent().IsStrict}
}

// Allows reports whether k has the given access to everything under prefix.
func (k *Key) Allows(access Access, prefix object.Path) bool {
	for _, grant := range k.GetCurrent().Grants {
		if grant.Access >= access && grant.covers(prefix) {
			return true
		}
	}
	return false
}

// AllowsObject reports whether k has the given access to the object at path.
func (k *Key) AllowsObject(access Access, path object.Path) bool {
	for _, grant := range k.GetCurrent().Grants {
		if grant.Access >= access && (grant.covers(path) || (grant.IsExact && grant.Prefix == path)) {
			return true
		}
	}
	return false
}

// AllowsPin reports whether k may pin and unpin prefix. A key with write access to every bucket may, since it sets the quotas.
func (k *Key) AllowsPin(prefix object.Path) bool {
	return k.Allows(Write, "") || slices.ContainsFunc(k.GetCurrent().PinGrants, func(grant Grant) bool { return grant.covers(prefix) })
}

// IsGrantedDirectory reports whether path is a directory that k may read, written without its final slash, and k may not
// read an object of that name. File system clients stat such a name before they list it, and give up if they are denied.
// It is reported absent without a lookup, so k learns nothing about it.
func (k *Key) IsGrantedDirectory(path object.Path) bool {
	return !k.AllowsObject(Read, path) && k.Allows(Read, path+"/")
}

// AllowsBucket reports whether k has access to any path in bucket, and so may learn that the bucket exists.
func (k *Key) AllowsBucket(bucket string) bool {
	root := object.NewPath(bucket, "")
	for _, grant := range k.GetCurrent().Grants {
		if grant.Prefix.HasPrefix(root) || root.HasPrefix(grant.Prefix) {
			return true
		}
	}
	return false
}
