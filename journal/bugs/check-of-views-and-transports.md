# Check of level refreshes, offered views, reopenings, TLS on the poller and the transport of LISTs

A tester who wrote none of them ran real processes on five cores. There is one find: [HEADs and LISTs fail while the store drops new connections](dialing-heads-ignore-idle-connections.md).

## Recorded histories
Clients wrote directly and through the cache. No answer was wrong or older than the bound.

| Workers | Files | Faults | Operations | Oldest answer |
|---|---|---|---|---|
| 5 | 4 million | 9 kills, pauses, isolations and drains | 64,781 | 22.9 of 30 s |
| 5, with added event counters | 8 and 10 million | 39, also slow workers and cut links. 434 offers, of which 33 ended in an error other than a refusal; 672 level refreshes | 42,934 | 27.5 of 30 s |
| 24 in three zones, TLS | 400,000 | 6: a zone's loss, and kills up to 2 s apart. Only 4 `reopen` messages | 20,241 | 21.6 of 30 s |
| 70 in three zones | 1 million | 7 of those, and pauses. 66 `reopen` messages | 9,862 | 22.3 of 30 s |
| 4, TLS, send buffers of 16 KiB | 40,000 | 8, and an https proxy that cut, delayed or reframed 3% of the store's responses to reads | 35,555 | 4.3 of 5 s |

An earlier run of the last row reported 152 violations, all for one ETag. The checker lacked the ETag that a rewrite of equal bytes gets as one part, and the row is the run after that was added.

A ring of 72 with TLS overloaded the five cores at its start. One worker left for a stall, and was not ready 60 s later, so that run recorded nothing. The earlier build was not compared.

## Also held
- 3,000 simulator seeds, with the thresholds lowered so that small rings offer views (360 seeds), level their refreshes (123) and await reopenings (210).
- Native clients on TLS 1.2 and 1.3 that pause within a record, fragment records, read late, send large frames, repeat a record, or close within one.
  Another client's slowest read took 0.12 s, and no descriptor leaked.

## Changed tests
| Test | Verdict |
|---|---|
| The two tests of `RefreshSpread` | Justified, since the type is deleted. Their replacement is stricter: it bounds every interval from the first period, and fails for an overdue refresh |
| `TestViewServerInLargeRingListsInOneBurst`, `planner_test.go`, `listtransport_test.go` | Renames and new signatures. No assertion is weaker |
| The mutation "R9 A departed view server stays watched" | By reading, it makes the same change |

The tests of the shared pool have only dials that fail at once, and one request at a time, which is why they miss the find.

**Not tried:** views of over 36 pages, a successor with little memory, TLS key updates, and a forward proxy before the store.
