# A repeated purge deletes copies that were made after it returned

**Found by** the tester of the core.

**How it showed.** One of three workers was cut off for 5 s during `ringcache trash purge`. The client repeated its calls at the others, and exited with 0.
32 direct writes under that prefix were then deleted through the cache, and got their copies. The worker returned and deleted 14 to 19 of those, in 7 of 9 trials. No call failed.

**Cause.** `Router.VisitTrashShard` repeats a purge after a disconnect, and nothing fences the first attempt. Its worker learns of the disconnect only from the client's FIN,
which can be retransmitted later than its own LIST. `purgePage` deletes whatever that LIST finds. A PUT or DELETE is fenced by its client's confirmation, and a purge has none.
[Restores](repeated-restore-undoes-delete.md) and [rule changes](repeated-rule-change-undoes-later-one.md) have the same mistake.

**Fix.** One rule for every admin call that can undo a later change: it is a stream, as a PUT is (`native.Mutation`). Its worker reads the state, has the client confirm that it still waits,
and then sends only changes that are bound to what it has read. A purge lists a page, gets the confirmation, and deletes those names, none of which is used twice.
The same goes for its unfinished uploads and records. So a late attempt deletes only what existed while its client waited, and a lost call can still be repeated.

A cutoff time in the request was the other option. It compares clocks, and does nothing for the other calls.

| Other admin calls | Result of the review |
|---|---|
| `policy set`, `policy rm`, quotas, `pin`, `unpin`, `trash restore` | The same rule. |
| `confirm-stopped` | The same rule: delivered late, it could end the wait of a later outage. Found by reading, and it has no test of a late call. |
| `evict`, `preload`, `sync` | Unchanged. A late one only drops or loads cached data. |
| `drain` | Unchanged. No later command reverses it, and it ends with the process that received it. |

**Test.** `TestRepeatedPurgeSparesLaterCopies` was a known issue, and fails again if the worker skips the confirmation.

**Cost.** By counting: a round trip for each page with copies, and a connection for each call in progress. A client that has had a stream accepted waits 10 s for a silent worker before it turns to another.
The native protocol has a new method.
