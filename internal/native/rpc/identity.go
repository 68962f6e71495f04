package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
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

// workerBinding has what the handshakes of a Client without a DialConfig.Cluster expect. A nil binding expects nothing: each
// message of a Messenger names its cluster and its target.
type workerBinding struct {
	mutex sync.Mutex
	// identity is the ServerConfig.WorkerIdentity that the first handshake has returned, or that of ExpectCluster.
	identity  ClusterIdentity
	isCluster bool
	// wasSent is true once a handshake has sent its expected identity.
	wasSent bool
}

// getExpectedIdentity returns zero only for a first handshake, and for a Messenger.
func (c DialConfig) getExpectedIdentity() ClusterIdentity {
	if c.binding == nil {
		return c.Cluster
	}
	c.binding.mutex.Lock()
	defer c.binding.mutex.Unlock()
	c.binding.wasSent = true
	return c.binding.identity
}

// bind reports whether identity is the first that b has seen. Several first handshakes can overlap.
func (b *workerBinding) bind(identity ClusterIdentity) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.identity.IsZero() {
		b.identity = identity
	}
	return b.isCluster || b.identity == identity
}

// ExpectCluster turns a Client without a DialConfig.Cluster into one with cluster, and keeps its connection. hasProof means that
// the worker has shown on that connection that it is in cluster. Otherwise the handshake must still be able to check that, or
// ExpectCluster returns false.
func (c *Client) ExpectCluster(cluster ClusterIdentity, hasProof bool) bool {
	b := c.config.binding
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.wasSent && !hasProof {
		return false
	}
	b.identity, b.isCluster = cluster, true
	return true
}
