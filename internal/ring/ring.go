// Package ring holds the ring document and places hashes on its members by rendezvous hashing.
//
// Rendezvous hashing needs no table, balances to within sampling noise, moves only the paths of a member that joins or
// leaves, and ranks the members, so the second choice for a hash is the member that inherits it.
package ring

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/freshness"
)

// FormatVersion is the version of the ring document's JSON format. It also changes with the protocol between workers, since
// those of two formats never share a ring.
const FormatVersion = 7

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
	// Zone names the workers that can fail together. See Zone.
	Zone string `json:"zone,omitempty"`
	// DirectoryID is random, and names the worker's data directory for as long as that serves one cluster. Clients tell a
	// restart of their cluster from a cluster on a copy of its store by it.
	DirectoryID uint64 `json:"directory_id,string"`
}

// Location says where a worker keeps its ring document.
type Location struct {
	// Store is the name of the store: its URL by default, which is empty for Amazon S3.
	Store string `json:"store"`
	// Control is the bucket and the prefix of the document.
	Control string `json:"control"`
}

// Settings are the options of a worker that must be equal on all members.
type Settings struct {
	Location       Location      `json:"location"`
	StalenessBound time.Duration `json:"staleness_bound_ns"`
	// CommitMarkers are sorted patterns.
	CommitMarkers []string `json:"commit_markers"`
	// OutageLease is how long all members together may serve without the store, if that exceeds the store lease.
	OutageLease time.Duration `json:"outage_lease_ns,omitempty"`
}

// Document is the ring document. It changes only by conditional put, and each change of Members or Policy increments Epoch.
type Document struct {
	FormatVersion int      `json:"format_version"`
	ClusterID     string   `json:"cluster_id"`
	Epoch         uint64   `json:"epoch"`
	Members       []Member `json:"members"`
	// EpochID is random, and PreviousEpochID is that of the epoch before. After a copy or a restore of the store, two
	// different epochs can have one number.
	EpochID         uint64 `json:"epoch_id,string"`
	PreviousEpochID uint64 `json:"previous_epoch_id,string"`
	// BranchID is the EpochID of the latest epoch in which a worker has added itself.
	// Every ring on a copy of the store starts with such an epoch, so it never has the BranchID of the original.
	BranchID uint64 `json:"branch_id,string"`
	// Settings are those of every member.
	Settings Settings `json:"settings"`
	// Policy has the freshness rules in force. Clients do not receive it.
	Policy *freshness.Policy `json:"policy,omitempty"`
	// EarlierOutageLease is the longest outage lease under an earlier epoch that the writer of this one has not ended.
	EarlierOutageLease time.Duration `json:"earlier_outage_lease_ns,omitempty"`
	// LivenessProbe is odd while a joiner that reaches no member asks, through the store, whether any is alive.
	LivenessProbe uint64 `json:"liveness_probe,omitempty"`
	// BackoffSeconds is how long after this epoch failure detection stays slower, because it has removed live workers.
	BackoffSeconds int `json:"backoff_seconds,omitempty"`
}

// Ring is an immutable Document with its placement.
type Ring struct {
	Document
	seeds         []uint64 // one per unit of weight
	memberBySeed  []int32
	firstSeeds    []int // by member index, and then len(seeds)
	byIncarnation map[Incarnation]int
	zones         map[string]*Zone
}

// New builds the placement of document.
func New(document Document) *Ring {
	r := &Ring{Document: document, firstSeeds: []int{0}, byIncarnation: make(map[Incarnation]int, len(document.Members))}
	for index, member := range document.Members {
		r.byIncarnation[member.Incarnation] = index
		for replica := range min(max(member.Weight, 1), MaxWeight) {
			r.seeds = append(r.seeds, xxhash.Sum64(append([]byte(member.ID), 0, byte(replica))))
			r.memberBySeed = append(r.memberBySeed, int32(index))
		}
		r.firstSeeds = append(r.firstSeeds, len(r.seeds))
	}
	r.zones = r.buildZones()
	return r
}

func computeScore(hash, seed uint64) uint64 {
	high, low := bits.Mul64(hash^seed, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

// findBestSeed returns the index of the first seed with the highest score for hash, and that score.
func findBestSeed(hash uint64, seeds []uint64) (index int, score uint64) {
	for index, score = findBestScore(hash, seeds); index < len(seeds) && computeScore(hash, seeds[index]) != score; {
		index++
	}
	return index, score
}

// findBestScore returns the highest score for hash, and an index at most three before its seed. The scores are random, so a
// branch on them would often be mispredicted. The compiler emits none as long as this function loads nothing at bestIndex.
func findBestScore(hash uint64, seeds []uint64) (bestIndex int, bestScore uint64) {
	index := 0
	for ; index+4 <= len(seeds); index += 4 {
		group := seeds[index : index+4 : index+4]
		score := max(max(computeScore(hash, group[0]), computeScore(hash, group[1])),
			max(computeScore(hash, group[2]), computeScore(hash, group[3])))
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	for ; index < len(seeds); index++ {
		if score := computeScore(hash, seeds[index]); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex, bestScore
}

// GetOwnerIndex returns the index in Members of the owner of hash, or -1 if the ring is empty.
func (r *Ring) GetOwnerIndex(hash uint64) int {
	if len(r.seeds) == 0 {
		return -1
	}
	index, _ := findBestSeed(hash, r.seeds)
	return int(r.memberBySeed[index])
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
