# A repeated purge deletes copies that were made after it returned

**Found by** the tester of the core. It is open.

**How it showed.** One of three workers was cut off for 5 s during `ringcache trash purge`. The client repeated its calls at the others, and exited with 0.
32 direct writes under that prefix were then deleted through the cache, and got their copies. The worker returned and deleted 14 to 19 of those, in 7 of 9 trials. No call failed.

**Cause.** `Router.VisitTrashShard` repeats a purge after a disconnect, and nothing fences the first attempt. Its worker learns of the disconnect only from the client's FIN,
which can be retransmitted later than its own LIST. `purgePage` deletes whatever that LIST finds. A PUT or DELETE is fenced by its client's confirmation, and a purge has none.
[Restores](repeated-restore-undoes-delete.md) and [rule changes](repeated-rule-change-undoes-later-one.md) have the same mistake.

**Test.** `TestKnownIssueRepeatedPurgeDeletesLaterCopies`.
