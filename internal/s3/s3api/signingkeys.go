package s3api

import (
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// maxCachedCredentialSize bounds the cache's memory, since a client chooses its credential's region.
const maxCachedCredentialSize = 384

// SigningKeyCache is a direct-mapped cache of the signing keys of credentials that have been verified. Each role has tens of temporary
// keys in use, and deriving a signing key costs several times a verification. The cache is safe for concurrent use.
type SigningKeyCache struct {
	slots [1 << 14]atomic.Pointer[signingKey]
}

func (c *SigningKeyCache) getSlot(credential string) *atomic.Pointer[signingKey] {
	return &c.slots[xxhash.Sum64String(credential)%uint64(len(c.slots))]
}

// find returns nil also if the access keys have changed since add.
func (c *SigningKeyCache) find(credential string) *signingKey {
	if c == nil {
		return nil
	}
	if key := c.getSlot(credential).Load(); key != nil && key.credential == credential && key.owner.GetCurrent() == key.owner {
		return key
	}
	return nil
}

func (c *SigningKeyCache) add(credential string, key *signingKey) {
	if c != nil && len(credential) <= maxCachedCredentialSize {
		key.credential = strings.Clone(credential)
		c.getSlot(credential).Store(key)
	}
}
