# The cold start

## The problem

[300 workers](where-the-time-goes.md) took 64 to 98 s to load 2 million pages. They listed 2.8 times as many, sent 463,000 revocations a second,
and spent 22% of their CPU time clearing memory. 72 workers on one machine served under 95% of their load for 15 to 20 s. The goal there is 8 s.

## The roofline

For the 100,000 pages of that ring, on 22 cores:

| Step | Least, ms per page | Share of the profile at 8dba8e2 |
|---|---|---|
| Signing, sending and receiving the LIST | 0.15 | 11% |
| Parsing 250 KB | 0.15 at 1.7 GB/s; this parser takes 0.43, and took 0.54 | 28% |
| Snapshot and owner index | 0.1 | 5% |
| Grant, transfer and installation of 1,000 records | 0.3 | 20% |
| Page faults for 200 KB that stay | 0.1 | Within those |
| HEADs of the callers, with their registrations | 0 | 12% |
| **Total** | **0.8: 3.6 s** | **2.8 ms** |

Probing takes another 1.5 s before the LISTs can fill the cores. The emulator needs 0.6 ms a page on its ten cores, so **this test cannot load in under 7.5 s**, whatever the workers do.

## The causes, by count

The simulator has unlimited CPU time, so it shows the protocol's own waste and delays (`TestPeakColdStartListsEachPageAboutOnce -peak-workers 300 -peak-pages 200`).
Six workers and 15 million files on one core are as short of CPU time as the 300 were, and reproduce them: 49 s, and 2.4 LISTs per page within 55 s.

| Cause | Count | Change | Gain by itself |
|---|---|---|---|
| Refreshes of the first views while the last were loading | About 1.1 of those 2.4 LISTs per page | None here: they are due, and [no longer parsed](unchanged-pages.md) | |
| Each subrange of 1.9 pages wastes half of its last page | 1.3 to 1.4 LISTs per page | A server without idle CPU time, or with a long backlog, joins up to four subranges | 1.27 to 1.17 in the simulator, with 30 workers |
| Every first round waited for a batch, even alone | 0.4 to 1 s in each of three generations of views | Only a round that follows another waits | 11 s to 9 s with 72 simulated workers, and 12 to 9 with 300 |
| One revocation for each view and member | 0.038 calls per page and worker | The rounds of a batch share one call | 0.024 with 47 views per server. With 6 views per server, 0.024 to 0.020. |
| Parsing | 28% | Constant tags, and the day of the previous time | 0.54 to 0.43 ms a page (three alternating runs: 0.52 to 0.57, and 0.38 to 0.45) |
| Installations competed with the LISTs | 20% | Partitions [wait for idle time](cheap-ring-changes.md), and stats are redirected meanwhile | |

Together, and with the other changes of that day, the six workers on one core went from 49 to 38 s under 95% (one run each, side by side).
**The goal of 8 s is not met.** On a contended host, 72 workers took 25 s for 100 million files in two runs, and 13 s for 66 million. Twelve workers on three busy cores took 17 and 20 s, against 16 s at 8dba8e2, so no gain shows there.
[Later runs side by side](where-the-time-goes.md) took 17 to 18 s at 72 workers, against 16 s for the earlier release, and 13 to 14 s against 14 to 21 at 48.


## Wrong guesses

- **Revocations are many, but cheap:** about 20 µs each, or 1% of the 21,000 core-seconds. The batch matters more for the lock, since 22 rounds to 300 members were one event of 6,600 calls.
- **The pacing of speculative LISTs** looked like the limit of 94,000 a second, but range sync's LISTs have the class of refreshes, and are not paced.
- **Joining subranges at any backlog** made a small cold start slower: 126 store requests per 1,000 in the fourth second, against a limit of 50. A worker's window is still growing then.
  The backlog must now outlast the joined subrange.
- **Clearing memory has no single source.** A worker allocates 1,030 MB to keep 280: the pages, the snapshot, the grant, its frame, the received payload and the decoded entries are each a copy, and
  the index grows in steps of 40%. Here, clearing and copying were 10 to 14% of the profile. The 300 machines, whose hosts had yet to back their memory, paid more for each new page.

## What remains

The load is bound by CPU time, and no step is over a third of it. The next gains are a parser that writes the snapshot directly (two copies fewer), and partitions that are encoded
into their frames and installed from them (three copies fewer).
