# Lost views with listings were not reopened

**Found by** a performance analyst, who reproduced [the run of 300 workers](../many-machines.md#the-full-rate) in the simulator, and by the developer who traced what remained.

**Symptom.** After a zone's loss the ring served about 30% of its rate for twenty seconds, with a third of its CPU time idle, and sent 83,000 recall messages a second.
No answer was wrong. Each listed directory of a lost view opened a view of its own, which R9 recalls from every member, for a staleness.

| Cause | Fix | Script, in `test/simulation/successor_script_test.go` |
|---|---|---|
| Clients' hints bypass the owners, so a successor's registration expired, with its watch and split keys | A successor shares the directory of a view with listings, within the directories' share of its memory | `SuccessorReopensAViewThatOnlyHintsHaveReached`, `SuccessorReleasesTheDirectoryOfAClosedView`, `SmallSuccessorStaysWithinMemoryLimit` |
| A view was planned only at the first settlement without its server. If the successor was dead by then, or left later, nobody reopened it | Each settlement plans the views that are still orphaned | `ViewIsReopenedAfterItsSuccessorHasLeftToo` |
| A listing waited only if its own worker had seen the view in use, and only in the 1.9 s after the departure. It could not tell whether anyone was reopening it | It asks the successor, which opens the view and then replies. That replaces the time window | `ListingHasAViewReopenedThatItsSuccessorDoesNotWatch` |
| In a zone that leaves in two epochs, the wait ended while the reopening waited for the second half | A removal restarts the timeout | `ListingsWaitForAReopeningThroughTwoRemovals` |
| Pages that waited for a home or a silent view server were hedged, and each hedge recalled from every member | No such hedge in a large ring | That script, and `ListingsOfASilentViewServerGetNoHedge` |
| The round of a listed view could join the batch of the other reopenings, which starts every 0.96 s | It has a client's priority, at the store too | `ReopeningOfAListedViewJoinsNoBatchOfRounds` |
| A replacement whose round met a later departure conflicted on everything. It had revoked its predecessor, and the first listing closed it | It is listed again at once | `ReplacementIsListedAgainAfterADepartureDuringItsRound` |

Each fix has a mutation, `go run ./test/simulation/mutations -run Reopening`. None changes a safety rule.

## Figures

The simulator has unlimited CPU time, a round trip with a p99 of 55 ms, and here a tenth of the full load's tables and callers. Cells have three seeds.

```sh
go test -tags long ./test/simulation -v -run TestListingCallers -peak-workers 300 -table-prefixes 40 -load-seed 1
```

| Fault | Seconds under 95%, before | After | Recall messages in thousands, before | After |
|---|---|---|---|---|
| A tenth is killed | 1, 1, 1 | 1, 1, 1 | 590, 900, 313 | 3, 1, 4 |
| A zone is silent | 8, 8, 6 | 3, 3, 2 | 581, 592, 638 | 5, 16, 11 |
| It leaves in two epochs | 7, 10, 7 | 4, 4, 4 | 669, 641, 711 | 5, 13, 10 |

Only the second seed of the zones ran with the last fix, which it had shown: without that it had 93,000 and 118,000 messages.
With 150 workers, the first fix alone left 13,000 recall messages for a tenth, 9,000 for a zone and over 120,000 for two epochs. The next five left 0, 0 and 198.
They were not measured one by one.

**Cost.** Each sharer that has a waiting listing makes one call for each lost view: about 2,300 messages for 18 views above, beside the 80,000 of the homes' rebuild.
A single listing of an idle orphaned view now lists that whole view again.

**What remains.** The two or three seconds are the detection of silent workers, the settlement, the homes' rebuild, one LIST and one round.
A drained or failed sharer during a round still costs a second LIST of the view.

## Wrong guesses

- The first fix was taken for the whole cause. It does nothing for a zone that leaves in two epochs, which a partition of real machines is likely to.
- A page that waits for a home was first denied its hedge in every ring. A small ring's recall is cheap, and there the hedge stays.
- The call to the successor was first retransmitted like any other. Its handler waits for the takeover, so most calls were repeated through relays.
