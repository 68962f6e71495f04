# The deterministic simulator

## Problem

The protocol's races need three or four things to happen in order, on several machines. Tests on real processes reach
them by luck and cannot repeat them. The models checked the rules, not the code.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Judge | The history checker alone. An oracle that sees the store. | Both. The checker knows only intervals, so it must forgive what some order explains. The oracle knows the true order and times requests at the worker. Running both also tests the checker for false alarms; it has had none. |
| Pause inside an event | Goroutines. Only between events. Reentry. | At a clock reading, the paused process runs the scheduler itself, so the others go on, on one goroutine. |
| Durations | Production only. Scaled. | 15 seeds in 16 use a store lease of 1.5 to 4 s and a staleness bound of 2 to 8 s, since heartbeats are much of the cost. A seed takes 7.5 ms (9,000 events, 300 checked replies). |
| Finding a stale copy | Random reads. Probes. | When a version is first shown, or turns stale, some seeds ask every worker that takes itself for the owner. Before probes were added, 6,000 seeds missed two P3 removals that now fail at seeds 24 and 1,126. |
| Rule removals | Switches behind a build tag. Source overlays. | Overlays: the product has no switch. The price is that an entry goes stale when its line changes; the command reports that. |

## What it found

No seed has broken P1 to P5 or the lease invariant. The first 30,000 passed at once, which proved nothing until the
removals showed that 6,000 seeds missed about a quarter of the rules. The faults that it did find were in liveness:

| Fault | Found by | Fix |
|---|---|---|
| At the memory limit, the read-ahead of an abandoned listing kept retrying, and took what each sweep freed | A script: one page waited over 60 s | Only views that a client waits for may use the last memory. A listing of 10,000 keys then took 92 s, and 67 s with sweeps four times as often under pressure; those sweeps alone did not help. |
| A page joined the refresh of a grown section, which lists for up to 7.5 s and starts over after each prefix sync | 3 seeds in 120,000; 22 s in a script | A view ends early once a client has waited a sixteenth of the staleness bound |
| A joiner that was added to a ring unawares joined the next cluster under the same incarnation, and got the old ring's calls | 2 seeds in 166,000, by the idle check | Another cluster id ends a joiner's incarnation too |
| A cold view was cut at the next old section's start even if that left it empty, so one page paid a LIST for each of a dozen empty sections | 2 seeds in 109,000: over 10 s | A view that a client waits for has at least one entry |
| A start-after key joined a section that was created again with an earlier end, and the page then listed every section up to the key | 1 seed in 206,000: over 10 s | The next section starts at the key |

One failure was the simulator's: a client drew only dead workers for 10 s. That seed then seemed to catch eight
removals, so the removals now check that their seed passes with the rule in place.

A sweep of about 830,000 seeds after the range-sync redesign found one more fault, at seeds 229,387 and 571,388: a dense section
that ended at its directory's marker key was continued with itself, without end.

## Rule removals

`go run ./internal/simulation/removals -seeds 100000` at commit 0b71cb7. Any change to the code changes the seeds. Every
removal is caught. "none" means that only a scripted test catches it within 100,000 seeds. Nothing caught "A range-sync watch
ends with its epoch" at first; its scripted test was added afterwards.

| Rule removed | First failing seed | Check | Failing scripted tests |
|---|---|---|---|
| An epoch settles by timeout only after a store lease | 6 | lease invariant | 10 |
| That timeout allows for drift | 870 | lease invariant | 2 |
| The first epoch of a document settles only by timeout | 6 | lease invariant | 3 |
| The store lease dates from the start of the poll | 76 | lease invariant | 0 |
| A 404 renews no lease | 13 | no progress | 1 |
| A lower epoch renews no lease | none |  | 1 |
| Another cluster id ends the incarnation | 6 | lease invariant | 2 |
| A member needs a peer lease | 7 | lease invariant | 3 |
| A member needs a store lease | 6 | lease invariant | 8 |
| The peer lease dates from the heartbeat | 11 | lease invariant | 0 |
| Only members are granted a peer lease | 41 | lease invariant | 1 |
| A peer lease ends when its grantor leaves | 54519 | lease invariant | 1 |
| Grants under earlier epochs count | 2553 | lease invariant | 0 |
| Grants of a departed worker count | 2907 | lease invariant | 1 |
| Early settlement waits for grants to expire | 27 | lease invariant | 1 |
| Early settlement needs the previous epoch settled | 253 | lease invariant | 2 |
| At most one acknowledgment is missing | 462 | lease invariant | 1 |
| Only a removed member's acknowledgment is missing | 4 | lease invariant | 6 |
| A sole member is replaced only by timeout | 783 | lease invariant | 1 |
| A removed incarnation never returns | none |  | 1 |
| A skipped epoch drops the entries | 7753 | P2 | 1 |
| A skipped epoch drops the views | 282 | P2 | 1 |
| A takeover waits for settlement | 1 | lease invariant | 21 |
| A hit needs the leases | 286 | P2 | 1 |
| A lookup or sync needs the leases | 81 | P2 | 1 |
| A page needs the leases | 4 | P2 | 1 |
| An install or prefix sync needs the leases | 8345 | P2 | 0 |
| A different version must start after the floor | 2 | P2 | 11 |
| A confirmation raises the floor | none |  | 1 |
| Freshness dates from the start of the request | 1702 | P3 | 1 |
| The staleness bound allows for drift | 2117 | P3 | 0 |
| A change revokes | 7 | P2 | 2 |
| A sync raises the floor | 2 | P2 | 7 |
| A sync revokes | 2 | P2 | 8 |
| A hit waits for revocations | 59 | P2 | 0 |
| A lookup or sync waits for revocations | 3 | P2 | 4 |
| An install reply waits for revocations | 729 | P2 | 1 |
| A prefix sync waits for revocations | 2350 | P2 | 2 |
| A revocation never ends on a timeout | 167 | P2 | 0 |
| A revocation outlasts its holder until settlement | 1255 | P2 | 1 |
| A dropped result is returned only after a sync | 88161 | P2 | 1 |
| A fresh entry answers instead of a dropped result | 59 | P2 | 1 |
| A dropped result answers only earlier requests | 5 | P2 | 0 |
| A body is returned only with its own version | 59 | P4 | 2 |
| A prefix sync sets a range floor | 35 | P2 | 0 |
| A prefix sync makes entries unknown | 1 | P2 | 2 |
| A prefix sync revokes its range | 1 | P2 | 6 |
| An install honors prefix syncs since its LIST | 231 | P2 | 1 |
| A prefix sync is repeated unless one settled epoch applied it | 4 | P2 | 1 |
| A prefix sync joins only a round that has not started | 482 | P2 | 0 |
| A sync inside a longer delimiter revokes the view | 262 | P5 | 0 |
| A watch is the floor of paths without an entry | 1157 | P2 | 1 |
| A watch outlives its view | 15 | P2 | 1 |
| An entry outlives the watches before its floor | 1 | P2 | 6 |
| An inherited watch shows nothing absent | 17 | P3 | 2 |
| A dirty path is not absent | 1 | P2 | 2 |
| A path under a listed prefix is not absent | 2 | P2 | 2 |
| An entry counts only within one ownership | 193 | P2 | 2 |
| A store request ends with the ownership | 601 | P2 | 0 |
| An install is from the current epoch | none |  | 1 |
| An install waits for settlement | 128 | P2 | 0 |
| An install revokes the inherited views it overlaps | 329 | P2 | 1 |
| A joiner is given the watches | 4 | P2 | 1 |
| A late watch is rejected | 43133 | P2 | 1 |
| A view waits until every member has the watch | none |  | 1 |
| A view is dropped when a member leaves without the watch | none |  | 1 |
| A view dates from its first LIST | 9731 | P3 | 1 |
| An install dates from the first LIST | 2 | P2 | 10 |
| The bound on a LIST's start allows for drift | 451 | P2 | 1 |
| A range-sync watch covers only the paths owned in its epoch | 228 | P2 | 0 |
| A range-sync install merges only the paths owned in its epoch | 9853 | P2 | 0 |
| A range-sync watch ends with its epoch | none |  | 1 |
| A range-sync watch covers no path gained since its LIST started | 30364 | P2 | 0 |
| A bound from a later timestamp goes back to the LIST's start | 47 | P2 | 1 |
| A page checks the view's expiry | 4659 | P2 | 0 |
| A view is served once every worker has replied | 2 | P2 | 5 |
| A revocation applies before the view is served | 30 | P2 | 2 |
| An install reply's dropped paths are dirty | 2 | P2 | 4 |
| An install reply only adds dirty paths | 2 | P2 | 4 |
| An omitted key is an observation of absent | 7 | P2 | 4 |
| A key under an omitted prefix is absent | 7 | P2 | 1 |
| A key is in a section by its listed name | 2 | P2 | 1 |
| A removal under a listed prefix revokes it | 2 | P2 | 1 |
| A change under an omitted prefix revokes it | 15 | P2 | 1 |
| Removals since the LIST revoke listed prefixes | 237 | P2 | 1 |
| An empty page continues in the next section | 2 | P5 | 6 |
| A write syncs before its acknowledgment | 1 | P2 | 14 |
| Every mutation is conditional | 68 | P1 | 2 |
| A mutation with an unknown outcome is not resent | 29 | P1 | 1 |
| A delete is skipped only on a fresh observation | 2 | P1 | 1 |
| A delete syncs as a removal | 10 | P2 | 1 |

Not in the table, because the simulator does not run them: attributes, If-Match on block fetches, the check that a client
is still connected before a resend, and the combining of requests by a forwarder.
