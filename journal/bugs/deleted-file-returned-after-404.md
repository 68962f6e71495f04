# A deleted file returned after a lookup had reported it absent

**Found by** the tester of the metadata core. The reviewer of the causes found the same race for a restored version, and the fixer for first listings.

**How it showed.** A file was created directly in a listed directory, and a refresh read it. While that LIST was in flight, the file was deleted
directly, and a lookup, even a strict one, got 404. Later listings and stats returned the file. It took no fault and no setting.

**Cause.** The rule was wrong. A store response that equalled the owner's replica was served without a round (R18), and only attributes set
watermarks (R17). But a path can go from A to B and back, so an equal response does not show that nothing has happened. Nothing conflicted with the LIST that had B.

**Fix.** Every response that a replica confirms first sets the path's watermarks, at the owner and at the watched view servers.

A first listing had the same flaw. If its LIST equalled the cached page, that page was served, and the LIST left no trace. Now each source of such a page
sets its watermarks before it answers: the view server, the owner of a dirty name, and the sources of a dirty common prefix. The flag for that travels in the
existing requests, which is why the protocol version is 6. The view server's watermark alone is not enough, since an older round can have passed it already.

**Why the simulator missed it.** Its oracle credited the oldest equal version, so the absence before the creation explained the 404. And independent writes
hardly ever undo each other within one LIST. The reviewer measured that either change alone finds nothing (0 of 4,000 and 0 of 1,000 seeds), and both together
15 of 1,000. The oracle now binds strict replies, rejected writes, and absences in first lookups and first listings to a version that was current during the request.

**Wrong guesses.**

- The tester's fix admitted absences in `canFollowSource`. In the reviewer's trial 16 of 1,000 seeds still failed, because a response without a body never reached that check.
- The first script for a dirty name passed on the old code. The owner's own HEAD had left a watermark 3 ms before the LIST, which clock drift turned into a conflict.
- The first check of rejected writes took the store's denial of a HEAD for an immutable rule's refusal, since both are `AccessDenied`.
- The workload's conditional delete was meant to fail, and so was not recorded in the history. In 2 of 11,495 seeds its ETag recurred, it was applied, and the history checker raised a false alarm.

**Tests.** `TestScriptNoListUndoesAResponseThatAReplicaConfirms`, `TestScriptNoResponseUndoesAComparedFirstListing`, six mutations of R17, and the
`HeldList` cases of `TestNoPathGoesBackAfterARevelation` on real processes. Seeds also fail without four of the six. Only the scripts catch those for a
dirty name and a dirty common prefix, as far as 1,000 seeds show. With all the rules, 100,000 seeds pass. The tester's script returns 0 of 10 files, against 10 of 10.

**Cost.** A strict or first lookup under a view takes one round trip to the view servers, and waits for a takeover if one of them is paused. On three workers and two busy
cores, with a store latency of about 20 ms, three alternating runs gave these medians:

| | Before | After |
|---|---|---|
| Strict HEAD | 22.6, 22.8, 23.6 ms | 23.3, 25.4, 26.8 ms |
| First HEAD of an absent key | 23.4, 23.3, 23.7 ms | 22.1, 27.8, 23.4 ms |

The simulator's cost tests took 104,936 HEADs and 72,672 LISTs in all, against 104,868 and 72,539.
