package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// The views of hot partitions and the view of their table must not keep taking the names from each other.
func TestCostOfHotTableAfterCrashes(t *testing.T) {
	const partitionCount, fileCount = 40, 10
	s := newCostScript(t, 12, fmt.Sprint("count=", partitionCount*fileCount, ",fanout=", fileCount))
	files := slices.Clone(s.keys)
	getPartition := func(k *keyHistory) string { return k.key[:strings.LastIndexByte(k.key, '/')+1] }
	var ingested []*keyHistory
	for index := range 4 * partitionCount {
		ingested = append(ingested, s.addKey(fmt.Sprint(getPartition(files[index/4*fileCount]), "ingest-", index)))
	}
	query := func(index int) operation {
		if index%2000 == 0 {
			s.putDirectly(pick(s.random, ingested...))
		}
		k := files[int(math.Pow(partitionCount, s.random.Float64()))*7%partitionCount*fileCount+s.random.IntN(fileCount)]
		if index%3 == 0 {
			return s.newFirstPage(newQuery(getPartition(k), "/"))
		}
		return s.newStat(k, false)
	}
	s.runOpenLoop(400, 2*time.Second, func(int) operation { return s.newStat(pick(s.random, files...), false) })
	for range 2 {
		s.runOpenLoop(4000, 5*time.Second, query)
		if cost := s.runOpenLoop(4000, 30*time.Second, query); cost.getPerThousand() > 2 {
			t.Errorf("%+v, expected at most 2 requests per 1,000", cost)
		}
		crashed := s.workers[len(s.workers)-1]
		s.wait(time.Second)
		s.crashAndSettle(crashed)
		s.workers = s.workers[:len(s.workers)-1]
	}
}

// A view server recalls every listed table partition from every replica, so a few lookups must not create many replicas.
func TestCostOfListedTableNeedsFewPartitions(t *testing.T) {
	const workerCount = 30
	s := newCostScript(t, workerCount, "count=200000,fanout=10")
	s.runOpenLoop(1000, 10*time.Second, func(index int) operation {
		k := pick(s.random, s.keys...)
		if index%5000 == 0 {
			return s.newStat(k, false)
		}
		return s.newFirstPage(newQuery(k.key[:strings.LastIndexByte(k.key, '/')+1], "/"))
	})
	if count := s.branchCounts["share_fetched"]; count >= workerCount {
		t.Errorf("%d shares were fetched for 2 stats, expected under %d", count, workerCount)
	}
}
