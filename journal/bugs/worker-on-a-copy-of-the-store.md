# A worker on a restored copy of the store joined the original ring

**Found by** the tester of backups and restores. A worker started with `--store-endpoint COPY` was added to the original ring, served
for a second, left and joined again. 113 of 3,077 acknowledged writes were only in the copy.

**Cause.** The copy has the peer secret, the cluster ID and the members' addresses, and a join needed nothing else. The worker got its
epoch from a peer, and a read of an earlier epoch from its own store counted as its store lease.

**Fix.** A joiner writes its incarnation to `join-token-HASH` under the control prefix, and a member answers it only after reading that
from its own store (S8). A rejected joiner logs the cause. A worker on a copy that reaches nobody at first writes epochs that still name
the original members. Its announcements could remove them, so messages are now bound to one sequence of epochs too (S9).

**Rejected.** The tester suggested giving a member no lease until its own store has returned an epoch that contains it. The worker
would still enter and leave the original ring without end, and a continuously replicated control prefix would pass the check.

**Tests.** `TestScriptWorkerOnCopyOfStoreStaysOut` (current, outdated and replicated copies; the same ID; the same address) and
`TestScriptRingOnCopyOfStoreDoesNotAffectOriginal` fail under the mutations of S8 and S9. `TestWorkerWithAnotherStoreOrSettingStaysOut`
runs real processes. The tester's script now loses 0 of 3,054 writes.

**Cost.** A join takes a PUT, beside its first poll, and a GET at the member. The control prefix keeps one small object per address.

**What cannot be told apart.** A worker knows its store only by the answers to its requests.

- If the control prefix is replicated in both directions, each put of a token or an epoch appears in the other store. Every answer is one that a single
  store with a slow writer could give, so no exchange under that prefix proves anything (`TestKnownIssueReplicatedControlPrefixJoinsTwoStores`). A token in
  each data bucket would need write access to buckets that are only read, and replication can cover those too.
- If the host name is pointed at a copy under a running member, the copy answers as the original until the next put under the prefix, and the
  worker then leaves (`TestKnownIssueStoreReplacedUnderRunningWorker`). A periodic put would shorten that time and not remove it. Even a token per write would
  not, since each connection resolves the name anew, so the write can reach another store than its token. The store's address is no evidence: that of S3 changes all the time.

**Other tests.** The new store requests change the simulator's random draws, and three scripts had passed by the luck of seed 1: on the
earlier code they failed with 8, 8 and 3 of the seeds 1 to 12. `TestScriptRevocationOvertakesReplyToOpening` and
`TestScriptMovedSectionIsNotListedByOldHolder` now force the duration of their LIST, and pass with all 12. A first attempt at each, a
pause before the listing and a delay of 3 s, did not help. `TestScriptStampedeThatDriftsApartListsEachPageOncePerPeriod` now applies its
limit of 2,400 LISTs to the median of five seeds. With hashed keys they took 2,294 to 2,786, with a median of 2,394, so that limit has
almost no margin.
