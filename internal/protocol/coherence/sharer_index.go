package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/system/hashtable"
)

// recordID addresses a record.
type recordID struct {
	replica, offset uint32
}

type recordShard = hashtable.Table[recordID]

// replicaTable indexes the records of all replicas by the hash of their paths. Its shards resize one at a time, so a
// resize never stalls hits for long.
type replicaTable struct {
	shards      [256]recordShard
	byIndex     []*replica
	freeIndexes []uint32
	// dropped has the replicas whose records are still indexed.
	dropped []*replica
	// recordCount and bytes leave out the dropped and the retired replicas.
	recordCount   int
	bytes         int64
	evictionStart int
	paths         pathBuilder
}

func (t *replicaTable) getShard(hash uint64) *recordShard {
	return &t.shards[uint8(hash)]
}

// updateIndex inserts or removes records of r. Each slot is a CPU cache miss, so those of a batch are loaded together.
func (t *replicaTable) updateIndex(r *replica, offsets []uint32, update func(*recordShard, uint64, recordID)) {
	var hashes [32]uint64
	for batch := range slices.Chunk(offsets, len(hashes)) {
		for index, offset := range batch {
			hashes[index] = t.paths.hash(r.root, r.getKey(offset))
		}
		for _, hash := range hashes[:len(batch)] {
			t.getShard(hash).Prefetch(hash)
		}
		for index, offset := range batch {
			update(t.getShard(hashes[index]), hashes[index], recordID{r.index, offset})
		}
	}
}

// removeRecords makes the paths in part missing in r.
func (t *replicaTable) removeRecords(r *replica, part span.Span) {
	first, end := r.findRecords(part)
	t.updateIndex(r, r.offsets[first:end], (*recordShard).Remove)
	t.recordCount, r.removedCount = t.recordCount-(end-first), r.removedCount+end-first
	r.offsets = slices.Delete(r.offsets, first, end)
	r.missing.Add(part)
}

// removeLost removes the records of the paths that joiners have taken.
func (t *replicaTable) removeLost(r *replica) {
	if r.epoch.retainsAll() {
		return
	}
	var lost []uint32
	r.offsets = slices.DeleteFunc(r.offsets, func(offset uint32) bool {
		isLost := !r.epoch.retains(t.paths.hash(r.root, r.getKey(offset)))
		if isLost {
			lost = append(lost, offset)
		}
		return isLost
	})
	t.updateIndex(r, lost, (*recordShard).Remove)
	r.removedCount += len(lost)
}

// compact frees the removed records of r if they are many, and leaves space for the entries of status.
func (t *replicaTable) compact(r *replica, status *viewStatus) {
	if 100*r.removedCount <= policy.LostReplicaPercent*len(r.offsets)/2 {
		return
	}
	size := status.countRecordBytes()
	for _, offset := range r.offsets {
		size += alignRecord(tickSize + len(r.getEntry(offset)))
	}
	records, offsets := make([]byte, 0, size), make([]uint32, 0, len(r.offsets)+status.EntryCount)
	t.updateIndex(r, r.offsets, func(shard *recordShard, hash uint64, old recordID) {
		offset := alignRecord(len(records))
		records = append(records[:offset], r.records[old.offset:][:tickSize+len(r.getEntry(old.offset))]...)
		offsets = append(offsets, uint32(offset))
		for id := range shard.GetCandidates(hash) {
			if *id == old {
				id.offset = uint32(offset)
				break
			}
		}
	})
	r.records, r.offsets, r.removedCount = records, offsets, 0
	r.additions = []addition{{0, r.additions[len(r.additions)-1].time}} // R15
}
