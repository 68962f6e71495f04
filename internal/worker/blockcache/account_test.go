package blockcache

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// capacityFixture is a cache whose lowest tier has 100 units.
type capacityFixture struct {
	*testing.T
	*Cache
	blockSize int
	random    *rand.Rand
}

const capacityUnit = mebibyte / 2

func runCapacityTest(t *testing.T, test func(f *capacityFixture)) {
	for name, config := range map[string]Config{
		"memory":    {MemoryLimit: 100 * capacityUnit},
		"one disk":  {MemoryLimit: 40 * capacityUnit, DiskLimit: 100 * capacityUnit},
		"two disks": {MemoryLimit: 40 * capacityUnit, DiskLimit: 50 * capacityUnit},
	} {
		t.Run(name, func(t *testing.T) {
			if config.DiskLimit > 0 {
				longtest.Require(t)
			}
			if t.Parallel(); name == "two disks" {
				config.Directories = []string{t.TempDir(), t.TempDir()}
			}
			cache := openCache(t, config)
			for index, d := range cache.disks {
				d.placementSeed = uint64(index) // It would follow the name of a temporary directory.
			}
			test(&capacityFixture{t, cache, 64 * kibibyte, rand.New(rand.NewPCG(1, 2))})
		})
	}
}

func newRule(prefix string, quotaUnits, reserveUnits int64) CapacityRule {
	return CapacityRule{Prefix: object.Path("bucket/" + prefix + "/"), Quota: quotaUnits * capacityUnit, Reserve: reserveUnits * capacityUnit}
}

func (f *capacityFixture) setRules(rules ...CapacityRule) {
	if err := f.SetCapacity(f.Context(), rules, 1); err != nil {
		f.Fatal(err)
	}
}

// readEpoch reads a dataset in random order, fetches what is missing, and returns the hit rate.
func (f *capacityFixture) readEpoch(prefix string, unitCount int) float64 {
	hitCount, numbers := 0, f.random.Perm(unitCount*capacityUnit/f.blockSize)
	for _, number := range numbers {
		if key, version := newKey(prefix, number), newVersion(1, f.blockSize); readRangeAndVerify(f, f.Cache, key, version, 0, 64) {
			hitCount++
		} else {
			f.Put(newBlock(key, version), AdmitByPolicy, nil)
		}
	}
	return float64(hitCount) / float64(len(numbers))
}

// measure returns the units that either tier has under prefix, and those that are pinned.
func (f *capacityFixture) measure(prefix string) (cached, pinned float64) {
	match := func(key Key) bool { return key.Path.HasPrefix(newRule(prefix, 0, 0).Prefix) }
	if err := f.Walk(f.Context(), match, func(block Residence) {
		if cached += float64(block.DataLength) / capacityUnit; block.IsPinned {
			pinned += float64(block.DataLength) / capacityUnit
		}
	}); err != nil {
		f.Fatal(err)
	}
	return cached, pinned
}

func (f *capacityFixture) expectCached(prefix string, minUnits, maxUnits float64) {
	f.Helper()
	if cached, _ := f.measure(prefix); cached < minUnits || cached > maxUnits {
		f.Errorf("%s has %.1f units, expected %g to %g", prefix, cached, minUnits, maxUnits)
	}
}

func TestReserveOutlastsAScanOfThreeTiers(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		// The first dataset shares its segments with others, because it precedes its rule.
		for number := range 20 * capacityUnit / f.blockSize {
			for _, prefix := range []string{"early", "unreserved"} {
				f.Put(newBlock(newKey(prefix, number), newVersion(1, f.blockSize)), AdmitByPolicy, nil)
			}
		}
		f.setRules(newRule("early", 0, 24), newRule("late", 0, 24))
		f.readEpoch("scan-1", 100)
		f.readEpoch("late", 20)
		f.readEpoch("scan-2", 300)
		f.expectCached("early", 20, 20)
		f.expectCached("late", 20, 20)
		f.expectCached("unreserved", 0, 1)
		f.expectCached("scan-2", 35, 60)
		f.setRules(newRule("late", 0, 24))
		f.readEpoch("scan-3", 150)
		f.expectCached("early", 0, 5)
	})
}

func TestReserveHoldsItsOwnNewestDataAndLeavesRoom(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		f.setRules(newRule("team", 0, 40))
		f.readEpoch("team/old", 100)
		f.readEpoch("team/new", 30)
		f.readEpoch("scan", 200)
		f.expectCached("team/new", 29, 30)
		f.expectCached("team", 38, float64(20+26*len(f.lowestTiers))) // Two disks have slack for an uneven placement.
		if f.AreReservesReduced() {
			f.Error("a reserve that fits is reported as reduced")
		}
		f.setRules(newRule("team", 0, 1000))
		f.readEpoch("team/huge", 150)
		f.readEpoch("small", 8)
		if f.expectCached("small", 7, 8); !f.AreReservesReduced() {
			f.Error("a reserve of ten tiers is not reported as reduced")
		}
	})
}

func TestQuotaBoundsBothTiersAndSparesOthers(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		f.readEpoch("neighbor", 40)
		f.setRules(newRule("team", 32, 0))
		var hitRate float64
		for range 4 {
			hitRate = f.readEpoch("team/large", 64)
			f.expectCached("team", 26, 32)
		}
		f.Logf("epochs over twice the quota hit %.2f", hitRate)
		if hitRate < 0.38 {
			f.Errorf("epochs over twice the quota hit %.2f, expected at least 0.38", hitRate)
		}
		f.readEpoch("team/next", 20)
		if hitRate := f.readEpoch("team/next", 20); hitRate < 0.85 {
			f.Errorf("the second pass over a new dataset hits %.2f, expected at least 0.85", hitRate)
		}
		for range 10 {
			hitRate = f.readEpoch("team/large", 20)
			f.Logf("a dataset that was evicted hits %.2f", hitRate)
		}
		if hitRate < 0.85 {
			f.Errorf("the tenth pass over a dataset that was evicted hits %.2f, expected at least 0.85", hitRate)
		}
		f.expectCached("neighbor", 40, 40)
	})
}

func TestQuotaKeepsAFixedPartOfShuffledShards(t *testing.T) {
	const shardCount, blocksPerShard = 16, 32
	f := &capacityFixture{t, openCache(t, Config{MemoryLimit: 100 * capacityUnit}), 64 * kibibyte, rand.New(rand.NewPCG(1, 2))}
	f.setRules(newRule("team", 32, 0))
	for epoch := range 5 {
		hitCount := 0
		for _, shard := range f.random.Perm(shardCount) {
			for index := range blocksPerShard {
				key, version := newKey("team", shard*blocksPerShard+index), newVersion(1, f.blockSize)
				if readRangeAndVerify(t, f.Cache, key, version, 0, 64) {
					hitCount++
				} else {
					f.Put(newBlock(key, version), AdmitByPolicy, nil)
					readRangeAndVerify(t, f.Cache, key, version, 0, 64) // It was fetched ahead.
				}
			}
		}
		if hitRate := float64(hitCount) / (shardCount * blocksPerShard); epoch > 0 && hitRate < 0.38 {
			t.Errorf("epoch %d over twice the quota hits %.2f, expected at least 0.38", epoch, hitRate)
		}
	}
}

func TestQuotaAppliesToPresentBlocksAndPins(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		if err := f.SetPinnedPrefixes(f.Context(), []object.Path{"bucket/team/pinned/"}); err != nil {
			f.Fatal(err)
		}
		for number := range 24 * capacityUnit / f.blockSize {
			for _, prefix := range []string{"team/pinned", "team/plain", "neighbor"} {
				f.Put(newBlock(newKey(prefix, number), newVersion(1, f.blockSize)), AdmitByPolicy, nil)
			}
		}
		f.setRules(newRule("team", 16, 0))
		for _, prefix := range []string{"team/pinned", "team/plain"} {
			if cached, pinned := f.measure("team"); cached > 16 || pinned < 13 || pinned > 14 {
				f.Errorf("%.1f units are cached and %.1f pinned, expected at most 16, and 13 to 14", cached, pinned)
			}
			f.readEpoch(prefix, 40)
		}
		f.expectCached("neighbor", 24, 24)
	})
}

func TestReserveInsideAQuotaOutlastsTheTeamsScan(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		f.setRules(newRule("team", 48, 0), newRule("team/kept", 0, 24))
		f.readEpoch("team/kept", 20)
		f.readEpoch("team/scan", 150)
		f.expectCached("team/kept", 20, 20)
		f.expectCached("team", 40, 48)
	})
}

func TestPinsLeaveRoomForReserves(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		f.setRules(newRule("kept", 0, 40))
		if err := f.SetPinnedPrefixes(f.Context(), []object.Path{"bucket/pinned/"}); err != nil {
			f.Fatal(err)
		}
		f.readEpoch("kept", 32)
		f.readEpoch("pinned", 200)
		f.expectCached("kept", 32, 32)
	})
}

func TestAccountsStayExactWhileRulesChange(t *testing.T) {
	runCapacityTest(t, func(f *capacityFixture) {
		var writers sync.WaitGroup
		for seed, prefix := range []string{"a", "a/b", "c"} {
			writers.Go(func() {
				reader := capacityFixture{f.T, f.Cache, f.blockSize << (2 * seed), rand.New(rand.NewPCG(uint64(seed), 0))}
				reader.readEpoch(prefix, 60)
				reader.readEpoch(prefix, 60)
			})
		}
		for round := range int64(10) {
			f.setRules([]CapacityRule{newRule("a", 20+round, 0), newRule("a/b", 0, 10), newRule("c", 20, 5)}[round%3:]...)
		}
		writers.Wait()
		f.setRules()
		for _, tier := range append(f.lowestTiers, f.memory) {
			for id := range tier.accounts.totals {
				if byteCount, _, entryCount := tier.sumAccounts([]accountID{accountID(id)}); byteCount != 0 || entryCount != 0 {
					f.Errorf("account %d has %d bytes in %d entries without any rule", id, byteCount, entryCount)
				}
			}
		}
	})
}

func TestLongestPrefixWithAFieldApplies(t *testing.T) {
	set := newRuleSet([]CapacityRule{newRule("a/b", 0, 1), newRule("a", 2, 0), newRule("a/b/c", 3, 0), newRule("a/d", 4, 0)}, &ruleSet{})
	for path, expected := range map[object.Path][2]object.Path{
		"bucket/a/c":     {"bucket/a/", ""},
		"bucket/a/b/":    {"bucket/a/", "bucket/a/b/"},
		"bucket/a/b/c/1": {"bucket/a/b/c/", "bucket/a/b/"},
		"bucket/a/b/d":   {"bucket/a/", "bucket/a/b/"},
		"bucket/a":       {},
		"bucket/b/1":     {},
	} {
		rule := set.byID[set.findAccount(path)]
		if found := [2]object.Path{set.byID[rule.quotaOwner].Prefix, set.byID[rule.reserveOwner].Prefix}; found != expected {
			t.Errorf("%s has the quota and the reserve of %q, expected %q", path, found, expected)
		}
	}
}
