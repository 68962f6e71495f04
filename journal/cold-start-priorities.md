# What a cold start does first

This continues [cold-start](cold-start.md), whose conclusion was that only less work helps.

## The problem

48 workers served under 95% of their load for 13 to 14 s, against a goal of 8. 300 workers on 150 machines had listed their 2 million pages after 20 s,
but their owners had half of the records after 50 s, and nine tenths after 77 s, on machines that were a third idle.

## Where the time went

Eight workers with 11 million files on three cores reproduce the first case: 3.2 ms of CPU time a page. The least is that of the earlier table. Two vCPUs
share a core on these machines, so a step takes about 1.7 times as long in a full machine as in its microbenchmark.

| Step | Least, ms per page | 3cd9345 | Now, before the last LIST |
|---|---|---|---|
| Signing, sending and receiving the LIST | 0.15 | 0.28 | 0.20 |
| Parsing, with the digests of its runs | 0.15 | 0.57 | 0.24 |
| Snapshot and owner index | 0.1 | 0.17 | 0.07; the index is later |
| Grant, transfer and installation | 0.3 | 0.55 | A tenth of the partitions |
| Misses: HEAD, registrations, round and call | 0 | 0.65 for 1.8 a page | 0.55 misses a page, most of them in the first two seconds |

**The misses are elastic.** With a parser twice as fast, and no installations, the ring listed exactly as many pages a second as before, and misses took 60% of the profile.
A caller whose miss is answered sends the next, so they take whatever CPU time is freed. That is why three earlier changes of the order had failed.

## What was built

| Change | Gain by itself |
|---|---|
| **One pass over a page.** The first object is tokenized, and later ones are compared with its markup, so every store's extra elements are fast. Entries are encoded at once, instead of decoded three more times. | 0.31 to 0.13 ms a page in the microbenchmark; 0.22 to 0.14 with checksum elements |
| **Misses wait for the LISTs,** up to 0.45 s, if their worker is saturated and is opening views, and dense views are opening under their prefix. The miss is sampled at once, and counts as latency-bound, because the wait hides demand from the cost rule. | 48 workers: 38,000 HEADs against 115,000, and the last LIST after 10 s against 12 |
| **Partitions wait for the LISTs** on a worker without idle processors. Stats are redirected meanwhile. | The last LIST after 10 s against 13; at 72 workers, 12 to 13 s against over 15 |
| **A slower pass without idle time:** 19 to 23 s instead of 6 | The rate after the last LIST: 100% against 70%, on different machines (below) |
| **Garbage is bounded** by an eighth of a heap of metadata, in a burst too | Resident bytes per file at the end of the LISTs and half of the installation: 232 and 242 against 324. No difference in time. |
| HEADs use the LISTs' transport | Not measured alone |
| A replica has two segments, so an extension copies nothing, and the index grows toward its expected size | Copying was about a third of an extension's profile. Not timed alone. |

The price of the waiting misses is the rate during the load: 3 to 5% in the worst five seconds, against 11 to 18%. In an open loop with enough callers it saves no HEAD
(9,800 against 9,200 in the simulator), and adds up to 0.45 s to a miss.

## 300 workers

The records arrived at 60,000 to 95,000 a second and worker: one window of 16,384 for each round trip of 200 ms.

| Cause | Evidence | Change |
|---|---|---|
| A view server computed one reply at a time, and each waited for a turn behind the parsers | 10 to 30 computed replies a second and server | Replies are computed concurrently. One waits only for another that moves the same owner index. |
| The window did not grow with the pass | 410 round trips for 6.7 million records | It grows to a sixteenth of the pass with idle processors. The pause grows alike, so the pace is unchanged. |
| A stat that found the owner's lock taken became a miss, and was forwarded | 41,000 forwarded stats a second, with half of all callers waiting in workers | It is redirected outside the read loop too. Redirected stats now count as demand, or their views would expire. |
| Every used view was polled until it had proven itself, for a read-ahead that a dense range does not need | 100,000 poll messages a second; in the simulator, 1.15 per request | Prefetched views report through the relays: 0.003 per request |
| Rendezvous hashing of every listed path | 13% of the cold profile, 10% of a zone's loss | AVX-512 for eight paths at a time: 315 to 81 ns a path with 300 members, and 50 to 4 with eight |
| A round for each probe | 258,000 revocation messages a second | A probe joins a batch that is waiting anyway |
| After a tenth's loss, each miss extended one partition with a call of its own | 12 million pairs of a view and an owner | Polls extend them once no restart is likely. In the simulator, 0.017 fetch messages per request became 0.000. |

These were not run on 300 workers again by the time of writing.

## Results

One run each, on an idle 32-core machine whose processors waited 8 to 111 s for their host. The last LIST is the second after which they fell to the rate of the listings.
**These runs still had the pass of 6 s.**

| | 3cd9345 | New |
|---|---|---|
| 48 workers on 18 cores: the last LIST | 15 s | 10, 10, 10 s; 12 s in the machine's first use of its memory |
| Seconds under 95% | 16 or more | 13 to 14, of which the last four or five were at 70% |
| 72 workers on 22 cores: the last LIST | Not run | 12, 13 s |
| A zone killed, 48 workers: seconds under 95%; slowest request | Not run | 4; 3.8 s, in the profiled run |
| Most resident bytes per file, with all records installed | 355 on eight workers | 293; 272 to 286 on eight workers |

With the slower pass, eight workers on three shared cores kept the full rate from their last LIST on, and through the ten seconds of installation.
The default mix took 5.08 store requests per 1,000, beside 5.13 for 3cd9345. 150 clients listed a cold directory of 5 million entries with 1.11 LISTs a page and no error.

**3,000 clients were not shown.** Six workers and the generator shared four cores of a busy machine, for a directory of 100,000 entries under writes. They got 1.7 million entries a second,
333 listings timed out, and two workers left the ring for slowness. 3cd9345 was no faster in its first 30 s. A page with one dirty name was checked and copied entry by entry, which was 23% of the profile, and 42%
at 3cd9345. Its clean runs are now copied whole, which takes 3%. The run after that change had under half of its cores, and was stopped after 150 s.

## What stands in the way

**The goal of 8 s is not met.** The first two seconds go to 23,000 misses, which are the samples, and to opening connections. The pages then take 1.5 ms each
instead of 0.8, and no step is over a fifth: parsing 17%, the LIST with its signature 16%, peer messages 12%, and the scheduler 7%.
The last second lists the gaps between the views. Each page is still copied twice before it is served, and a partition four more times.
Each view still costs every member a revocation, a watch and a watermark, which was 12% of the profile of 300 workers.

## What failed, and wrong guesses

- **Faster probing.** Once samples had shown density, the misses' whole cost became credit. The simulator's 72 workers took 7 s instead of 8, but slow readers in many slices
  took 262 requests per 1,000 instead of 212 in their cold start, and two cost tests exceeded their limits. It was removed. Real callers are latency-bound, and their LISTs fill the cores after two seconds.
- **Postponed partitions alone lengthened the time under 95%.** After the last LIST, a pass of 6 s and the redirects filled the cores, and held the rate at 70% for five seconds.
- **The 350 resident bytes were garbage of the cold start.** The same process had 290 fifteen seconds later: 207 of metadata, 23 of the executable, and the rest garbage and fixed tables.
- **The emulator is no limit.** It used 4 to 5 of its ten cores.
- **Range hints for stats** were rejected on paper: a client of the target sends 80 requests a second over 47,000 views, so it would hardly use a hint twice.
