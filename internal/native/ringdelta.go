package native

import (
	"slices"
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// All clients fetch a new ring at once, while their requests wait for it, and 300 members take 40 KB. So a worker that has
// served the caller's ring sends only the difference.

const ringHistoryLength = 16

// ringDelta turns the members of a response into those that follow the caller's own.
type ringDelta struct {
	// RemovedIndexes are ascending indexes of the caller's members.
	RemovedIndexes []int `cbor:"1,keyasint,omitzero"`
}

// ringVersion names a list of members.
type ringVersion struct {
	clusterID           string
	epoch, memberDigest uint64
}

// ringHistory has the members of the latest rings that a worker has served.
type ringHistory struct {
	mutex    sync.Mutex
	versions []ringVersion // oldest first
	members  map[ringVersion][]ring.Member
}

// encodeMembers returns what a caller with known needs of document's members. delta is nil if that is all of them, or if the
// caller has them already.
func (h *ringHistory) encodeMembers(document *ring.Document, known ringVersion) (members []ring.Member, delta *ringDelta) {
	current := ringVersion{document.ClusterID, document.Epoch, hashMembers(document.Members)}
	knownMembers := h.recordAndFind(current, document.Members, known)
	if current.clusterID == known.clusterID && current.epoch <= known.epoch && current.memberDigest == known.memberDigest {
		return nil, nil
	}
	if knownMembers == nil {
		return document.Members, nil
	}
	members, delta = document.Members, new(ringDelta)
	for index, member := range knownMembers {
		if len(members) > 0 && members[0] == member {
			members = members[1:]
		} else {
			delta.RemovedIndexes = append(delta.RemovedIndexes, index)
		}
	}
	return members, delta
}

// recordAndFind adds the members of current, and returns those of known, or nil.
func (h *ringHistory) recordAndFind(current ringVersion, members []ring.Member, known ringVersion) []ring.Member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, ok := h.members[current]; !ok {
		if h.members == nil {
			h.members = map[ringVersion][]ring.Member{}
		}
		h.members[current], h.versions = slices.Clone(members), append(h.versions, current)
		if len(h.versions) > ringHistoryLength {
			delete(h.members, h.versions[0])
			h.versions = h.versions[1:]
		}
	}
	return h.members[known]
}

// decodeMembers is the inverse of ringHistory.encodeMembers.
func (d *ringDelta) decodeMembers(known, added []ring.Member) ([]ring.Member, error) {
	members, removed := make([]ring.Member, 0, len(known)+len(added)), d.RemovedIndexes
	for index, member := range known {
		if len(removed) > 0 && removed[0] == index {
			removed = removed[1:]
		} else {
			members = append(members, member)
		}
	}
	if len(removed) > 0 {
		return nil, object.ErrInternal.Withf("the ring's delta removes index %d of %d members, expected ascending indexes", removed[0], len(known))
	}
	return append(members, added...), nil
}
