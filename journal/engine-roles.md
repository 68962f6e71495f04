# The roles of the coherence engine, and the recovery planner

## Problem

`coherence.Engine` had 48 fields for four roles, and any of its methods could change any of them. Recovery had no type: its
state (`removedAt`, `nextMoveAt`, `nextReopenAt`, the queue of fetches, the budget of misses) was read in seven files.
`IsRangeSync` was tested in 38 places, for four different reasons. The next changes redesign recovery and add a freshness
rule per prefix, so they need to know who may change what.

## Options

| Option | Why not, or why |
|---|---|
| Embed one struct per role in `Engine` | No call site changes, and so nothing is separated: every method still reaches every field. |
| One package per role | The compiler would enforce it. But the roles call each other in cycles (owner, round, view server, sharer, owner), and pass `watch`, `view`, `snapshot` and `registration`. That takes about 60 exported interface methods, with dynamic calls on the hit path. Not built. |
| **One type per role in one package, and a test of the boundary** | Chosen. Each role's struct lists the roles that it calls, so its dependencies are visible. `TestRolesUseOnlyEachOthersMethods` fails if any code selects another role's field. |

Four roles did not cover the code. Pages run at a listing's worker, which is neither owner nor view server, and rounds are run
and answered by all. So there are also `pageReader`, `roundRunner`, `memoryManager` and `recoveryDriver`.

Replicas went to the sharer, although the old struct listed them under the owner. Only watches create, extend and drop them,
and the owner only reads them.

Recovery is a package of its own, because there the compiler should enforce the boundary: it imports neither `coherence` nor
`peer`, so no redesign of it can break a safety rule. It receives values (`Transition`, `MissingReplica`, `OrphanedView`) and
returns decisions. `Engine.GetRecoveryStatus` is the one status. Admission reads its `IsTakingOver`. Overload control still uses
its own timers, because replacing them changes behavior.

`policy.ViewPolicy` has the four reasons behind `IsRangeSync`: the view belongs to a listing, is speculative, expects lookups, or
is awaited by listings. R13 tests the kind itself, since policy must not affect safety.

What is not separated: a role can still read the fields of another's records, such as `watch.extent` or `view.update`. The page
reader and the view server share `update`.

## Method

A script assigned each method and field to a role, rewrote `e.x` accordingly, moved the declarations, and applied the same
rewrite to the mutations' patterns. It then listed the lines that selected another role's field, about 30 outside the engine,
memory and recovery files. Those became methods by hand. 19 mutations needed a manual edit.

The check was a SHA-256 of each seed's whole trace, with the four renamed message fields mapped back, and of its branch counts.

| Version | Seeds of 5,000 that differ |
|---|---|
| The planner gets one `Transition{HasJoin, HasRemoval}` and one clock reading | 991 |
| One call for each effect, which returns the hedge interval | 732 |
| The hedge timer is set before the removal's clock reading, as it was | **0** |

The simulated clock advances by 1 ns at each reading, and a pause fault strikes at the n-th reading. So one reading fewer, or a
timer that is set one reading later, changes a trace. Only 3 and 2 of those seeds differed in their events or branch counts.
For the same reason the planner takes one orphaned view per call, not all of a settlement at once. A redesign that sorts them is
free to change that.

All 210 mutations are caught after the split. Most ran with `-seeds 200`, which is several times faster: at the default, a rule that only a
script's own assertion catches first takes 20,000 seeds. Two rules needed more, and failed at seeds 277 and 5,999.

The review expected 100 lines fewer. `internal/protocol` grew by about 880, for the roles' constructors and accessors, the forwarding
methods in `api.go`, the planner's types and the imports of more files.
