package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// ClusterIdentity is equal on the workers of one cluster, and differs between clusters. Unlike the cluster ID of the ring
// document, it outlasts that document. It is zero for a worker of a release that has none.
type ClusterIdentity [identitySize]byte

const identitySize, locationHashSize = 24, 8

// ErrOtherCluster is the ErrDisconnected of a worker that does not accept DialConfig.Cluster.
var ErrOtherCluster = errors.New("it has not joined the ring, or belongs to another cluster, with another --control, peer secret or store")

// NewClusterIdentity returns the identity of the workers that share a control prefix and its peer secret.
func NewClusterIdentity(control, peerSecret string) (identity ClusterIdentity) {
	locationHash, mac := sha256.Sum256([]byte(control)), hmac.New(sha256.New, []byte(peerSecret))
	mac.Write([]byte("cluster identity"))
	copy(identity[:locationHashSize], locationHash[:])
	copy(identity[locationHashSize:], mac.Sum(nil))
	return identity
}

// WithStore returns the identity that the handshake of one worker checks, from the StoreHash of its member and the BranchID
// of its ring. A copy of the store has the control prefix and the peer secret too.
func (i ClusterIdentity) WithStore(storeHash, branchID uint64) ClusterIdentity {
	if tail := i[identitySize-8:]; !i.IsZero() {
		binary.LittleEndian.PutUint64(tail, binary.LittleEndian.Uint64(tail)^storeHash^branchID)
	}
	return i
}

// IsZero reports whether i names no cluster.
func (i ClusterIdentity) IsZero() bool { return i == ClusterIdentity{} }

// HasOtherLocation reports whether i and other are known to have different control prefixes.
func (i ClusterIdentity) HasOtherLocation(other ClusterIdentity) bool {
	return !i.IsZero() && !other.IsZero() && [locationHashSize]byte(i[:]) != [locationHashSize]byte(other[:])
}
