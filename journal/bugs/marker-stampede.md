# A stampede on a directory with many recent commit markers removed healthy workers

**Found by** the tester of coherence.

**How it showed.** 1,000 ranks wrote `rank-N.done` straight to the store, and 3,000 clients listed the directory. All listings failed
with 503 after 43 s, healthy workers were removed six times, and workers reached 970 MiB.

**Cause.** A recent marker is dirty in every view, and each request looked up each dirty name at its owner: 3 million lookups.
All the waiters of a LIST ran in one event, during which no heartbeat could.

**Fix.** If the clients of one update would together make over 64 lookups of markers, the worker syncs each marker's directory once,
after the response, and answers all of them from that response. It remembers the synced versions as an owner does. The waiters of an
update, and of that sync, run 256 to an event.

**Rejected.** A second LIST after the sync can find new markers again. Syncing at the listing's worker for any number of markers would
sync each marker twice, because its owner does not know of that sync.

**Not changed.** Dirty common prefixes are still resolved for each request, but a slice has at most 10 of them.

**Tests.** `TestScriptStampedeOnManyMarkersSharesOneSync` and `TestScriptSliceAfterListedMarkersIsReadAfterTheirSync` in `test/simulation`,
and four mutations of R14. The tester's script now has 3,000 answers, the slowest after 1.6 s, and no removal.

**Cost.** A marker that was first shown in this way can be synced once more by its owner, and by each other worker that lists it.
