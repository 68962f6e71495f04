# Making a ring change cheap

## The problem

On 72 workers at 96,000 operations/s, a zone's loss cut the rate to 15% for over 12 s, and its rejoin to a third. The profiles of
[the earlier round](ring-changes-at-peak.md) and of a prototype named four causes: replicas were rebuilt after a joiner had left again (A),
callers waited for bulk fetches (B), a reopened view discarded equal replicas (C), and listings stopped for a drain (D).
The prototypes of A to D reached 40%. [Cold starts](cold-start.md) have their own file.

## The roofline

Calculated for that ring: 100 million files in 3,100 views, 22 cores, and 1,200 callers. So the full rate needs a mean latency under 12 ms.

| After a zone's loss | Amount | Least cost | Must callers wait for it? |
|---|---|---|---|
| Takeover | | 0.8 s | Yes: 11% of the stats and a third of the listings have no live source, and block all callers within 0.1 s |
| Listed views of the zone | About 170 pages | One LIST and one round, 0.25 s | Yes |
| Stats that have lost only their owner | 19,000/s | A second hit each, 0.6 cores | No |
| Stats that have lost both copies | 9,600/s, falling as views reopen | A HEAD and a registration each, 3 cores, and 3 ms of the mean latency | No |
| Gained records | 33 million | 0.2 µs each for a copy and an index slot, 7 core-s | No |
| The zone's other views | 33,000 pages | 0.5 ms each to parse, 17 core-s, in place of their next refresh | No |
| Replicas of those views | 22 million records | 0.1 µs each to compare, 2 core-s | No |

So the limit is about 1.1 s of waiting, after which 4 spare cores hold the full rate. The 26 core-seconds of bulk work have 25 s. A rejoin
needs no wait: 33 million records at 0.2 µs, and a second hit for a third of the stats meanwhile. A restart needs nothing from the others.

The design follows from the last column: **make a path without a replica cheap, and let all bulk work use only idle CPU time.**

## What was built

| Change | How it differs from the prototype, and why |
|---|---|
| A. Every replica is extended | The fetch names its *rivals*: all former members whose paths the replica lacks. That replaces the number of the replica's epoch, which a young view server did not know, and then sent everything. |
| A join frees what it takes | The same fetch with no rivals. The owner removes the lost records and compacts the rest, from 8% on. |
| B. One window for all partitions | Polls and misses share 16,384 entries. A reply holds its part for a pause that is 0 while 40% of the processors are idle. Without idle time, a pass takes 6 to 30 s, which is about when the saved misses repay it. |
| Grants outside the lock | The event decides the reply and records the recipient. The entries are selected afterwards from the immutable snapshot, which is only a delayed message. |
| Redirected stats | While its partition is on the way, the owner names the view server from its read loop, and the client asks there (R20). A forwarded stat took a task, a flight and two peer messages. A hot path is not redirected, so that it still gets relays. |
| No extension for a restart | For a staleness after a removal of under 15%, stats are redirected and fetch nothing. Reads and S3 requests still extend, because attributes need a record (R15). |
| C. Restored replicas (R24) | See below. |
| Successors | A view server sends its split keys to the two or three workers that would inherit the view. |
| D. Hand-over | As in the prototype. The successor then does not reopen the view a second time. |

### C without a new race

The prototype moved a replica to the new view during that view's first round, if a digest of the whole snapshot was equal. That needs the
server to record recipients before the round, and to recall conflicts after it, and 15% of the views differed somewhere.

Now a revoked replica is only *retired*: never served, but still indexed. The next fetch of that range offers a digest of its records, and the
server compares it with the same paths of its snapshot. If they are equal, the reply omits them. Everything else is the ordinary R7, so the only
new assumption is the hash. It is SHA-256, which needs no shared key, and costs about 50 ns a record. A write now costs one owner its partition
instead of all owners theirs. The same path serves views that move to a joiner, and refreshes after a prefix sync.
The price is that the paths are redirected from the revocation until the fetch, about a second.

## What each change gains

A doubling of six workers with 6.0 million files left 9.2 million records at 8dba8e2, and now leaves 6.0 million.

## What failed, and wrong guesses

- **Pacing alone made everything worse.** With a pass of 15 s and forwarded stats, 12 workers on three cores forwarded 28,000 stats in a rejoin instead of 3,000,
  and served 83% instead of 97% in its worst five seconds. The machine was also busier in that run. Waiting pays only once the path without a replica is cheap, hence the redirect.
- **The first window starved small rings.** Misses could use a quarter of it, and one partition of three workers is larger. The default mix then had 7,300
  forwarded stats a minute instead of 17.
- **Freeing after a join made a rolling restart dearer.** Each restart extended every replica and then compacted it: 6,800 extensions for seven restarts of 12 workers.
  Hence no extension for a restart.
- **A restored replica of a mostly dirty view was retired again at once,** so each miss restored it and none kept it. The counters of the default mix showed 424 restorations a minute.
- **Split keys came only to workers that had forwarded a listing.** `TestPeakListingsWaitForReopenedViews` had passed because its successor happened to be one. With other
  timing, the view was listed page after page for over 2 s, and the recalls rose from 0.006 to 0.17 per request.
- **Idle time is measured, not inferred from round trips.** A pause in proportion to the round trip leaves each of 48 workers a runnable chain, which competes equally with
  its clients. The round trip remains as a bound under a CPU quota, which idle processors do not show.
