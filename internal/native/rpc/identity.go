package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync/atomic"
)

// ClusterIdentity is equal on the workers of one cluster, and differs between clusters. Unlike the cluster ID of the ring
// document, it outlasts that document.
type ClusterIdentity [identitySize]byte

const identitySize = 24

// ErrOtherCluster is the ErrDisconnected of a worker that does not have the identity which the caller expects.
var ErrOtherCluster = errors.New("it has not joined the ring, or belongs to another cluster, with another --control, peer secret or store")

// NewClusterIdentity returns the identity of the workers that share a control prefix and its peer secret. Data directories
// record it, so the computation must not change.
func NewClusterIdentity(control, peerSecret string) (identity ClusterIdentity) {
	const locationHashSize = 8
	locationHash, mac := sha256.Sum256([]byte(control)), hmac.New(sha256.New, []byte(peerSecret))
	mac.Write([]byte("cluster identity"))
	copy(identity[:locationHashSize], locationHash[:])
	copy(identity[locationHashSize:], mac.Sum(nil))
	return identity
}

// Narrow returns the identity that a handshake checks: that of one branch of the ring, or of one data directory, by its
// random ID. A copy of the store has the control prefix and the peer secret too, but neither of those IDs.
func (i ClusterIdentity) Narrow(randomID uint64) ClusterIdentity {
	tail := i[identitySize-8:]
	binary.LittleEndian.PutUint64(tail, binary.LittleEndian.Uint64(tail)^randomID)
	return i
}

// IsZero reports whether i names no cluster.
func (i ClusterIdentity) IsZero() bool { return i == ClusterIdentity{} }

// workerBinding is the ServerConfig.WorkerIdentity that the first handshake of a Client without a DialConfig.Cluster has
// returned. A nil binding expects nothing: each message of a Messenger names its cluster and its target.
type workerBinding struct {
	identity atomic.Pointer[ClusterIdentity]
}

// getExpectedIdentity returns zero only for a first handshake, and for a Messenger.
func (c DialConfig) getExpectedIdentity() ClusterIdentity {
	if c.binding != nil {
		if identity := c.binding.identity.Load(); identity != nil {
			return *identity
		}
	}
	return c.Cluster
}

// bind reports whether identity is the first that b has seen. Several first handshakes can overlap.
func (b *workerBinding) bind(identity ClusterIdentity) bool {
	return b == nil || b.identity.CompareAndSwap(nil, &identity) || *b.identity.Load() == identity
}
