// Package ring holds the ring document and places hashes on its members by rendezvous hashing.
//
// Rendezvous hashing needs no table, balances to within sampling noise, moves only the paths of a member that joins or
// leaves, and ranks the members, so the second choice for a hash is the member that inherits it.
package ring

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// FormatVersion is the version of the ring document's JSON format.
const FormatVersion = 1

// MaxWeight is the largest Member.Weight. A placement costs one multiplication per unit of weight in the ring.
const MaxWeight = 16

// Incarnation is a random, nonzero number that identifies one lifetime of a worker's in-memory state.
type Incarnation uint64

// Member is one worker.
type Member struct {
	// ID is stable across restarts and fixes the ring position.
	ID          string      `json:"id"`
	Incarnation Incarnation `json:"incarnation,string"`
	// Address is the host:port of the native and peer protocols.
	Address   string `json:"address"`
	S3Address string `json:"s3_address"`
	Weight    int    `json:"weight"`
}

// Document is the ring document. It changes only by conditional put, and each change of Members increments Epoch.
type Document struct {
	FormatVersion int      `json:"format_version"`
	ClusterID     string   `json:"cluster_id"`
	Epoch         uint64   `json:"epoch"`
	Members       []Member `json:"members"`
	// LivenessProbe is odd while a joiner that reaches no member asks, through the store, whether any is alive.
	LivenessProbe uint64 `json:"liveness_probe,omitempty"`
}

// Ring is an immutable Document with its placement.
type Ring struct {
	Document
	seeds         []uint64 // one per unit of weight
	memberBySeed  []int32
	byIncarnation map[Incarnation]int
}

// New builds the placement of document.
func New(document Document) *Ring {
	r := &Ring{Document: document, byIncarnation: make(map[Incarnation]int, len(document.Members))}
	for index, member := range document.Members {
		r.byIncarnation[member.Incarnation] = index
		for replica := range min(max(member.Weight, 1), MaxWeight) {
			r.seeds = append(r.seeds, xxhash.Sum64(append([]byte(member.ID), 0, byte(replica))))
			r.memberBySeed = append(r.memberBySeed, int32(index))
		}
	}
	return r
}

func computeScore(hash, seed uint64) uint64 {
	high, low := bits.Mul64(hash^seed, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

// GetOwnerIndex returns the index in Members of the owner of hash, or -1 if the ring is empty.
func (r *Ring) GetOwnerIndex(hash uint64) int {
	if len(r.seeds) == 0 {
		return -1
	}
	var bestScore uint64
	bestSeed := 0
	for i, seed := range r.seeds {
		if score := computeScore(hash, seed); score > bestScore {
			bestScore, bestSeed = score, i
		}
	}
	return int(r.memberBySeed[bestSeed])
}

// GetOwnerAndHeirIndexes returns the indexes in Members of the first and the second choice for hash. The ring has two
// members or more.
func (r *Ring) GetOwnerAndHeirIndexes(hash uint64) (owner, heir int) {
	owner = r.GetOwnerIndex(hash)
	var bestScore uint64
	for i, seed := range r.seeds {
		if score := computeScore(hash, seed); score >= bestScore && int(r.memberBySeed[i]) != owner {
			bestScore, heir = score, int(r.memberBySeed[i])
		}
	}
	return owner, heir
}

// GetOwner returns the owner of hash, or nil if the ring is empty.
func (r *Ring) GetOwner(hash uint64) *Member {
	if index := r.GetOwnerIndex(hash); index >= 0 {
		return &r.Members[index]
	}
	return nil
}

// RankMembers returns the indexes in Members from the first choice for hash to the last.
func (r *Ring) RankMembers(hash uint64) []int {
	scores, indexes := make([]uint64, len(r.Members)), make([]int, len(r.Members))
	for i, seed := range r.seeds {
		index := r.memberBySeed[i]
		scores[index], indexes[index] = max(scores[index], computeScore(hash, seed)), int(index)
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	return indexes
}

// FindMember returns the member with the given incarnation, or nil.
func (r *Ring) FindMember(incarnation Incarnation) *Member {
	if index, ok := r.byIncarnation[incarnation]; ok {
		return &r.Members[index]
	}
	return nil
}
