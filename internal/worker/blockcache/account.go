package blockcache

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/object"
)

// An account has the entries whose longest prefix with a CapacityRule is the same. Account 0 has those without one.
// Its records get segments of their own, so that evicting them frees space, and touches no others. Entries are counted
// by their own account, because a segment from before the rule can have several. See journal/quotas-and-reserves.md.

// MaxCapacityRuleCount is the most rules that an accountID can tell apart.
const MaxCapacityRuleCount = math.MaxUint8

// accountID is an index of the tables of accounts.
type accountID uint8

const (
	// minQuota keeps a tier from fetching a block again for each read of a part of it.
	minQuota = 2 * maxRecordSize
	// placementUnit is the most consecutive bytes of an object that the ring gives one worker.
	placementUnit = 8 * MaxBlockSize
	// An account's limit takes at least minAccountSegments segments, unless those would be smaller than a block.
	minAccountSegments = 16
)

// CapacityRule has the sizes of a prefix in the whole cluster. Each is 0 if the rule lacks it, and the path's next shorter
// prefix that has it then applies.
type CapacityRule struct {
	Prefix         object.Path
	Quota, Reserve int64
}

type accountRule struct {
	CapacityRule
	// parent is the account of the next shorter prefix. The others are those whose quota and reserve apply, or 0.
	parent, quotaOwner, reserveOwner accountID
	// quotaMembers and reserveMembers are the accounts that have this one as that owner.
	quotaMembers, reserveMembers []accountID
}

// ruleSet is immutable.
type ruleSet struct {
	byID [MaxCapacityRuleCount + 1]accountRule
	// sorted has the accounts in use, in the order of their prefixes.
	sorted []accountID
}

// newRuleSet gives each prefix of previous the ID that it had.
func newRuleSet(rules []CapacityRule, previous *ruleSet) *ruleSet {
	set, previousIDs := &ruleSet{}, map[object.Path]accountID{}
	for _, id := range previous.sorted {
		previousIDs[previous.byID[id].Prefix] = id
	}
	rules = slices.SortedFunc(slices.Values(rules), func(a, b CapacityRule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	for _, rule := range rules {
		if id, ok := previousIDs[rule.Prefix]; ok {
			set.byID[id].CapacityRule = rule
		}
	}
	for _, rule := range rules {
		id, ok := previousIDs[rule.Prefix]
		if !ok {
			id = accountID(1 + slices.IndexFunc(set.byID[1:], func(other accountRule) bool { return other.Prefix == "" }))
		}
		parent := set.findAccount(rule.Prefix)
		added := accountRule{CapacityRule: rule, parent: parent, quotaOwner: set.byID[parent].quotaOwner, reserveOwner: set.byID[parent].reserveOwner}
		if rule.Quota > 0 {
			added.quotaOwner = id
		}
		if rule.Reserve > 0 {
			added.reserveOwner = id
		}
		set.byID[id], set.sorted = added, append(set.sorted, id)
		set.byID[added.quotaOwner].quotaMembers = append(set.byID[added.quotaOwner].quotaMembers, id)
		set.byID[added.reserveOwner].reserveMembers = append(set.byID[added.reserveOwner].reserveMembers, id)
	}
	return set
}

func (s *ruleSet) findAccount(path object.Path) (id accountID) {
	position, isFound := slices.BinarySearchFunc(s.sorted, path, func(id accountID, path object.Path) int { return cmp.Compare(s.byID[id].Prefix, path) })
	if isFound {
		return s.sorted[position]
	}
	if position > 0 {
		id = s.sorted[position-1]
	}
	for !path.HasPrefix(s.byID[id].Prefix) {
		id = s.byID[id].parent
	}
	return id
}

func (s *ruleSet) isEqual(other *ruleSet) bool {
	return slices.EqualFunc(s.sorted, other.sorted, func(a, b accountID) bool { return s.byID[a].CapacityRule == other.byID[b].CapacityRule })
}

// tierPlan has one tier's part of each rule, by owner. It is immutable.
type tierPlan struct {
	*ruleSet
	quotas, reserves [MaxCapacityRuleCount + 1]int64
	// upper is the memory tier in the plan of a disk, and otherwise nil.
	upper *tier
}

var emptyPlan = &tierPlan{ruleSet: &ruleSet{}}

// accountTable is part of a tier.
type accountTable struct {
	plan   atomic.Pointer[tierPlan]
	totals [MaxCapacityRuleCount + 1]accountTotals
	// queues is by quota owner. tier.mu guards it.
	queues [MaxCapacityRuleCount + 1]quotaQueue
	// reserveScale is the part of each reserve that is in force. tier.mu guards it.
	reserveScale float64
}

// accountTotals are sums over entries. bytes also has the records that are being written.
type accountTotals struct{ bytes, pinnedBytes, entryCount atomic.Int64 }

func (t *tier) getPlan() *tierPlan { return cmp.Or(t.accounts.plan.Load(), emptyPlan) }

func (t *tier) findAccount(stored content) accountID {
	if plan := t.getPlan(); len(plan.sorted) > 0 {
		return plan.findAccount(stored.header.key().Path)
	}
	return 0
}

// updateAccount is the part of updateUsage for an entry with an account.
func (t *tier) updateAccount(e entry, sign int64) {
	totals := &t.accounts.totals[e.account]
	totals.bytes.Add(sign * int64(e.size))
	totals.entryCount.Add(sign)
	if e.isPinned {
		totals.pinnedBytes.Add(sign * int64(e.size))
	}
}

func (t *tier) sumAccounts(ids []accountID) (byteCount, pinnedBytes, entryCount int64) {
	for _, id := range ids {
		totals := &t.accounts.totals[id]
		byteCount, pinnedBytes, entryCount = byteCount+totals.bytes.Load(), pinnedBytes+totals.pinnedBytes.Load(), entryCount+totals.entryCount.Load()
	}
	return byteCount, pinnedBytes, entryCount
}

func (s *segment) getAccount() accountID { return accountID(s.account.Load()) }

// getSegmentLimit returns the most record bytes in a segment of the account.
func (t *tier) getSegmentLimit(id accountID) int {
	plan, limit := t.getPlan(), int64(t.segmentCapacity)
	for _, size := range [...]int64{plan.quotas[plan.byID[id].quotaOwner], plan.reserves[plan.byID[id].reserveOwner]} {
		if size > 0 {
			limit = min(limit, max(size/minAccountSegments, MaxBlockSize/2))
		}
	}
	return int(limit)
}

// SetCapacity applies up to MaxCapacityRuleCount rules with distinct prefixes. share is this worker's part of the ring.
// It walks the whole cache if the rules have changed, and evicts down to the quotas. Calls must not overlap.
func (c *Cache) SetCapacity(ctx context.Context, rules []CapacityRule, share float64) error {
	previous := c.memory.getPlan().ruleSet
	set := newRuleSet(rules, previous)
	if set.isEqual(previous) {
		set = previous
	}
	for _, d := range c.disks {
		plan := newTierPlan(set, share, len(c.disks), 1, 1)
		plan.upper = c.memory
		d.accounts.plan.Store(plan)
	}
	if !c.hasDisks() {
		c.memory.accounts.plan.Store(newTierPlan(set, share, 1, 1, 1))
	} else {
		// A block leaves memory when it leaves the disks, so this quota binds only while they fail. The reserve is the same part of both tiers.
		sizeRatio := float64(c.config.MemoryLimit) / float64(c.config.DiskLimit) / float64(len(c.disks))
		c.memory.accounts.plan.Store(newTierPlan(set, share, 1, 1.25, min(sizeRatio, 1)))
	}
	var err error
	if set != previous && c.hasDisks() {
		err = c.memory.assignAccounts(ctx)
	}
	for _, t := range c.lowestTiers {
		if set != previous || t.hasPinsOverQuota() {
			err = cmp.Or(err, c.updatePinsOfTier(ctx, t))
		} else if trimErr := t.trimQuotas(); !errors.Is(trimErr, errDiskHangs) {
			err = cmp.Or(err, trimErr)
		}
	}
	return err
}

// newTierPlan returns the plan of one of the tierCount tiers that divide a worker's share.
func newTierPlan(set *ruleSet, share float64, tierCount int, quotaFactor, reserveFactor float64) *tierPlan {
	const maxSize = 1 << 54 // The sum of all rules fits in an int64.
	plan, part := &tierPlan{ruleSet: set}, 1/float64(tierCount)
	for _, id := range set.sorted {
		rule := &set.byID[id]
		if rule.Quota > 0 {
			plan.quotas[id] = max(int64(min(float64(rule.Quota)*share*part*quotaFactor, maxSize)), minQuota)
		}
		// Hashing gives a tier more than its share of a dataset, by up to three standard deviations.
		mean := float64(rule.Reserve) * share * part
		variance := mean * ((1-share)*part*placementUnit + (1-part)*MaxBlockSize)
		plan.reserves[id] = int64(min(mean+3*math.Sqrt(variance), float64(rule.Reserve), maxSize) * reserveFactor)
		if quota := plan.quotas[rule.quotaOwner]; quota > 0 {
			plan.reserves[id] = min(plan.reserves[id], quota)
		}
	}
	return plan
}

// assignAccount updates the account of key's entry, and returns it.
func (t *tier) assignAccount(key Key) accountID {
	id := t.getPlan().findAccount(key.Path)
	t.updateEntry(key.hash(), func(e *entry) bool {
		e.account = id
		return true
	})
	return id
}

// assignAccounts is walkAndAssign for a tier without pins.
func (t *tier) assignAccounts(ctx context.Context) error { return t.walkAndAssign(ctx, func(Key) {}) }

// walkAndAssign brings the accounts of all entries and segments up to date, calls visit for each key, and applies the quotas.
func (t *tier) walkAndAssign(ctx context.Context, visit func(Key)) error {
	plan, byQuotaOwner := t.getPlan(), map[accountID][]*segment{}
	err := t.walkSegments(ctx, func(s *segment, records iter.Seq[listedRecord], _ error) error {
		var ids []accountID
		for written := range records {
			if _, isLive := t.findLive(written); isLive {
				if id := t.assignAccount(written.Key); !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
				visit(written.Key)
			}
		}
		if len(ids) == 1 {
			s.account.Store(uint32(ids[0]))
		} else if len(ids) > 1 {
			s.account.Store(0)
		}
		for _, id := range ids {
			if owner := plan.byID[id].quotaOwner; owner != 0 {
				byQuotaOwner[owner] = append(byQuotaOwner[owner], s)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.runStep(func() error {
		t.rebuildQuotaQueues(byQuotaOwner)
		t.trimQuotasInStep()
		return nil
	})
}
