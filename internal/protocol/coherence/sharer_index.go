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
	// addedOffsets and addedHashes are buffers for one installation.
	addedOffsets []uint32
	addedHashes  []uint64
}

func (t *replicaTable) getShard(hash uint64) *recordShard {
	return &t.shards[uint8(hash)]
}

// insertRecords indexes records of r. expectedCount, unless it is 0, is the number of records that the table is about to have.
// Each slot is a CPU cache miss, so it is loaded some insertions ahead.
func (t *replicaTable) insertRecords(r *replica, offsets []uint32, hashes []uint64, expectedCount int) {
	const prefetchDistance = 12
	for index := -prefetchDistance; index < len(hashes); index++ {
		if ahead := index + prefetchDistance; ahead < len(hashes) {
			t.getShard(hashes[ahead]).Prefetch(hashes[ahead])
		}
		if index >= 0 {
			shard := t.getShard(hashes[index])
			shard.ExpectedCount = expectedCount / len(t.shards)
			shard.Insert(hashes[index], recordID{r.index, offsets[index]})
		}
	}
}

// updateIndex moves or removes records of r. The slots of a batch are loaded together.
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
	var records recordLog
	records.reserve(size)
	offsets := make([]uint32, 0, len(r.offsets)+status.EntryCount)
	t.updateIndex(r, r.offsets, func(shard *recordShard, hash uint64, old recordID) {
		offset := records.appendRecord(r.getEntry(old.offset))
		copy(records.getRecord(offset), r.getRecord(old.offset)[:tickSize])
		offsets = append(offsets, offset)
		for id := range shard.GetCandidates(hash) {
			if *id == old {
				id.offset = offset
				break
			}
		}
	})
	r.recordLog, r.offsets, r.removedCount = records, offsets, 0
	r.additions = []addition{{0, r.additions[len(r.additions)-1].time}} // R15
}
