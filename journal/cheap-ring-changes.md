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
| B. One window for all partitions | Polls and misses share 16,384 entries. A reply holds its part for a pause that is 0 while 40% of the processors are idle. Without idle time, a pass takes from 6 s for a joiner to 100 s for one that only frees, which is about when the saved misses repay it. |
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

**No quiet machine was available, so the goals are not shown, and most changes have only a count.** Every run was verified, and none had a wrong answer.

| Change | Measure | Before | After |
|---|---|---|---|
| A and C | Whole partitions fetched in a zone's loss, 12 workers | 4,000 | 185 |
| C | Replicas restored in a zone's loss, 72 workers | 0 | About 31,000, for about 700 reopened views and 48 owners |
| Redirect, with the window | Forwarded stats in a zone's loss and in its rejoin, 12 workers | 6,400 and 4,100; 22,000 and 14,600 with the window alone | 2,000 and 900 |
| Successors | Recall messages per request after a table's server crashed (simulator) | 0.006 or 0.17, by the successor | 0.000 |
| D | Listings that wait for a reopening in a drain (simulator) | 83, and a mean latency of 3.4 ms | 0, and 0.7 ms |
| A join frees records | Records after six workers with 6.0 million files became twelve | 9.2 million | 6.0 million |
| | Resident bytes then | 2.9 to 4.2 GB | 2.5 GB, unchanged |

The timelines have the worst five seconds, the seconds under 95%, and the slowest request. They include that day's changes to the steady cost and to routing.
The small ring had 12 workers on three cores, 13 million files and 15,000 operations/s, in the order new, old, new, at a load average of 150 to 600 from other jobs.
The large one is one run of 70687dd with 72 workers at 96,000 operations/s, in which the virtual processors waited 204 s for their host.

| | Small, 8dba8e2 | Small, new | Large, e32fee3 on a quiet day | Large, new |
|---|---|---|---|---|
| A tenth killed | 48%, 7, 6.0 s | 74%, 5; 83%, 3 (both with the cold start's backlog) | 41 to 60%, 4 to 12, 2.9 to 7.9 s | 100%, 1, 3.0 s |
| Its rejoin | 82%, 4, 2.5 s | 99%, 0, 0.5 s; 99%, 0, 0.3 s | | 93%, 1, 0.8 s |
| A zone killed | 13%, 11, 13.6 s | 46%, 12, 5.5 s; 44%, 11, 7.9 s | 15%, 12 to 15, 9 to 14 s | 42%, 9, 5.8 s |
| Its rejoin | 48%, 5, 9.4 s | 57%, 5, 3.4 s; 100%, 0, 1.8 s | 31 to 42%, 5, 5 s | 73%, 7, 2.9 s |
| Rolling restart | 34%, 20, 19.9 s | 60%, 16, 8.4 s; 67%, 15, 5.5 s | 93 to 99%, 1 to 4, 1.4 to 2.1 s | 90%, 4, 2.8 s |

A later run of ca38906 at the full load, with 257 s of waiting for the host: a tenth 72%, 4, 4.7 s; its rejoin 97%, 2, 0.6 s; a zone 24%, 9, 6.0 s; its rejoin 71%, 5, 3.1 s; a rolling restart 99%, 1, 0.9 s.

Another large run, at two thirds of that load, served 20, 28, 91, 139 and 142% in the seconds after the zone's loss, which is the roofline's shape. It then fell to 6 to 70% for the rest of the run,
with half of the cores unused, while the processors waited 703 s for their host. The host is the likely cause, but that was not separated. Runs without C, the redirect, the pacing or D, one at a time,
never left their cold starts (1,358 s of waiting), and show nothing.

## What stands in the way

- **CPU time.** In the large run the steady load took 10 to 15 of 22 cores, and the zone's bad seconds all of them. In the profile of a zone's loss, grants are 12%, extensions 8%, LISTs 12% and HEADs 5%.
  An extension costs about 1 µs per gained record, against 0.2: the server scores the rivals for each entry of the partition, and the owner copies the whole replica to grow it.
  Keeping the previous owner index, and replicas of several segments, would remove both.
- **The first 1.1 s.** A third of the listings, and the stats that have lost both copies, wait for the takeover.
- **Freeing after a rejoin took 23% of the survivors' profile** in the rolling restart that followed. It now waits while a removed member can return, and is slower without idle time. Only the run of ca38906 has that change.
- **Many small listed directories.** `TestKnownIssueRingChangesAtPeakLoadCostThroughput` served 100% in its rolling restart, but 71% after its zone (one run on busy cores), against a limit of 80%. Each moved listing is a first
  listing, whose new view costs a round, a recall from every member and a fetch by each: 250 such views in ten seconds.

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
