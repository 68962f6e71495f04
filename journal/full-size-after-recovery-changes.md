# The full size, after the changes to recovery

## The questions

[The last run](many-machines.md#the-full-rate) took 53 s to recover from a zone's loss, kept a stalled machine, and lost 22 workers without a fault. Since then, views, reopenings, the rules for slowness,
the serving path and the clients' connections have changed. Each change was measured on at most 90 real workers, or in the simulator, and no smaller ring has yet predicted the recovery of 300.

1. How far are the cold start, a tenth's loss, a stalled machine and a zone's loss from their limits now, and what does the ring wait for in each?
2. Does a worker still leave in five steady minutes, and does its machine confirm the logged cause?
3. What does an operation cost with TLS, in CPU time and latency, from 85 clients and from thousands?

They need 300 workers with their own cores and links, so one run at full size, with [the project's scripts](many-machines.md#scripts-for-the-full-size).

## The first run

One run of 789fd20a, with TLS, a random run ID and the default settings, except for 10 GiB and four threads a worker, and no disk tier. The machines were those of the last run, with six cores for each shard.
The load was 30,000 callers on 85 clients. Their network is a userspace tunnel that uses their cores, and their processors differ by up to a factor of two.

**It took 594 core-hours, not the planned 310.** Starting the machines and copying the files took 136, where the plan allowed at most 70. Three machines did not get the files, and the script waited 90 s for them: 65.
Then a first attempt was stopped after 86 s of load. The host of one shard took 54 to 70% of its CPU time, [the rate fell to 2%](bugs/one-shard-slows-the-whole-bucket.md), and about 26,000 operations failed. None of its 10.8 million answers was wrong.
The five shards with the most stolen time or the least speed were then replaced, so **the run below had a chosen store.** An earlier entry had advised that, and the scripts did not do it.

|  | cold, 60 s | steady, 300 s | tenth, 25 s | rejoin, 20 s | slow, 40 s | rolling, 35 s | zone, 60 s | return, 30 s |
|---|---|---|---|---|---|---|---|---|
| Mean share of the rate, % | 95.1 | 99.2 | 99.1 | 99.0 | 99.3 | 99.3 | 73.5 | 7.6 |
| Worst five seconds, % | 6.6 | 98 | 77 | 98 | 99 | 99 | 14 | 0.7 |
| Full rate first; for good, after s | 24; 24 | 0; 0 | 5; 5 | 0; 0 | 0; 0 | 0; 0 | 26; never | never; never |
| Failed operations | 0 | 0 | 1 | 0 | 0 | 0 | 754 | 510 |
| A request, with the backlog: median; p99; slowest, ms | 11,010; 26,214; 41,943 | 3.6; 37,749; 150,995 | 6.7; 113,246; 159,384 | 4.4; 121,635; 167,772 | 3.7; 130,023; 192,938 | 3.7; 142,606; 209,715 | 12,583; 159,384; 251,658 | 28,312; 251,658; 285,213 |
| The median generator's p99, ms | 17,826 | 27 | 1,114 | 47 | 33 | 39 | 15,204 | 44,040 |
| The network's round trip: median; p99, ms | 6.8; 54 | 3; 41 | 3.5; 40 | 3.3; 47 | 3; 36 | 3; 41 | 3; 36 | 1.7; 14 |
| Worker µs per operation | 245 | 113 | 150 | 156 | 128 | 135 | 188 | 1,894 |
| The targets were out after: the first; all, s |  |  | 0.59; 0.93 |  | 2; 2.5 |  | 1.2; 1.2 |  |
| Ring changes; other workers that left | 0; 0 | 0; 0 | 2; 0 | 5; 0 | 2; 0 | 14; 0 | 1; 0 | 6; 0 |
| Members at the end | 300 | 300 | 270 | 300 | 298 | 298 | 198 | 298 |
| LISTs/s | 101,518 | 81,645 | 88,713 | 81,192 | 82,988 | 82,964 | 86,175 | 81,510 |
| HEADs/s | 19,003 | 469 | 2,741 | 497 | 546 | 530 | 5,741 | 1,152 |
| Peer messages/s | 360,061 | 97,333 | 189,307 | 114,197 | 156,162 | 145,173 | 146,569 | 145,022 |
| `ring_recalled`; `view_reopened`, per second | 0; 0 | 0.018; 0.39 | 30; 65 | 2; 0.05 | 2.7; 3 | 3.8; 11 | 10; 94 | 0.033; 0 |
| Half; 90%; the last of the workers had 90% of their records, s | 23; 28; 42 |  | 1; 8; 10 | 1.1; 2; 18 |  |  | 16; 26; never | 1.5; 25; 27 |
| Taken by the host, %: the last tenth of the workers; the others | 17; 4.9 | - | 7.5; 4.7 | 6; 5.4 | - | - | 13; 2.8 | 3.4; 2.8 |
| Idle, %: the last tenth of the workers; the others | 24; 34 | - | 41; 44 | 53; 46 | - | - | 23; 40 | 73; 61 |
| Workers' machines, %: the workers computing | 28 | 9.7 | 22 | 18 | 11 | 12 | 28 | 17 |
| The workers in the kernel | 13 | 5.4 | 7.9 | 6.7 | 5.8 | 5.8 | 8.7 | 4.1 |
| The emulator's frontend | 9.3 | 4.5 | 7.2 | 4.7 | 4.6 | 4.7 | 8.9 | 4.6 |
| Taken by the host | 5.8 | 6.3 | 4.4 | 5.1 | 4.8 | 4.7 | 3.5 | 2.9 |
| Disk | 0 | 0.00042 | 0.00015 | 0.00088 | 2.8e-05 | 3.2e-05 | 0 | 0.0012 |
| Idle | 23 | 52 | 34 | 43 | 51 | 51 | 31 | 60 |
| Sending: the network and all other time | 21 | 22 | 24 | 22 | 22 | 22 | 20 | 11 |
| Calls inside the workers: all; the median worker; the fullest | 20,764; 53; 780 | 881; 2.4; 16 | 16,764; 56; 600 | 2,990; 4.3; 244 | 1,637; 5.1; 16 | 1,412; 3.6; 55 | 23,595; 81; 1,028 | 31,916; 97; 487 |
| Waiting misses: all; the median worker; the fullest | 12,314; 37; 197 | 25; 0.08; 0.25 | 7,218; 26; 47 | 863; 0; 141 | 247; 0.8; 1.4 | 97; 0.24; 17 | 10,315; 51; 113 | 39,134; 92; 262 |
| Calls that wait for admission: all; the median worker; the fullest | 3,123; 0; 626 | 0; 0; 0 | 25; 0; 15 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5,950; 0; 823 | 162; 0; 161 |
| Store requests queued in the workers: all; the median worker; the fullest | 3,255; 3.3; 125 | 696; 0.45; 25 | 2,110; 0; 190 | 798; 0; 98 | 1,026; 0; 66 | 947; 0; 39 | 8,949; 6.3; 2,399 | 2,316; 0; 973 |
| Packets/s of a worker machine: median; most | 35,256; 44,815 | 24,839; 34,071 | 33,313; 43,137 | 28,607; 35,999 | 27,176; 34,740 | 27,503; 35,935 | 33,991; 43,061 | 10,145; 19,562 |
| Packets/s of a generator machine: median; most | 37,033; 39,027 | 34,911; 35,284 | 38,395; 39,208 | 36,904; 37,150 | 35,698; 35,985 | 35,689; 35,853 | 28,081; 29,817 | 4,718; 6,071 |

None of 629 million answers was wrong. `verify` checked 353,353 requests without a violation, until four seconds after the zone's loss. Its two later runs had not reported when the machines stopped.

- **Steady.** No worker left, although a host took up to 55% of a machine. The p99 of all requests, 38 s, is the backlog of two generators, which sent 52 and 65% of their rate. The host of the slowest took 63% of its CPU time.
  An operation took 113 µs with TLS, as it had without. Two workers on one machine take 87 µs at the same rates.
- **[The cold start](cold-start-of-300.md)** waits for views until 15 s, and for partitions until 24 s. Its work would take these machines 18.6 s without any idle time.
- **The tenth:** listings waited for three seconds, then misses while 100,000 replicas a second were restored and extended.
- **The zone:** the recalls from every member were gone (at most 72 a second). But five of the 100 machines had 3 to 11% of idle time, and held the callers: [reopenings had doubled their views](overloaded-view-servers.md).
- **The ring then collapsed, and did not recover in 110 s.** One worker could not refresh its views, every caller soon drew one of their paths, and [the new rules for slowness kept it in the ring](slow-departures.md).
  The old rules had removed seven such workers. The zone's return deepened the fall, and about 55,000 operations failed. The wrong guess was that a worker which the ring's own work saturates should never leave.
- The phases with 6,375 clients came after that, so they measured only the connections: 88,000 TLS handshakes a second, at 0.5 ms each, with no failed `Dial` and no departure.

## The questions for a second run

The collapse led to three changes, each tried only in the simulator: an overloaded server offers its views to another member, misses wait at their owners for a backlogged server, and load excuses a slow worker for only 20 to 40 s.
Rings of 24 and 72 workers had not shown it.

4. Do 300 workers now keep their rate through a zone's loss and its return?
5. What do 6,375 separate clients cost a sound ring?

That needs neither the five steady minutes nor the other faults.

## The second run

One run of d7c622da took 204 core-hours, on other machines of the same sizes. Four of the 20 shards were exchanged beforehand for faster spares. With the binary compressed, copying the files took 18 s instead of 155.

**Its hosts were far busier, so it is no comparison of the two commits.** In the cold start they took 40% or more of 11 workers' machines, and up to 67%. In the first run that was one machine, at 53%.
The cold start had not ended when the zone was lost, so no phase was steady, and the clients' phases met a backlog of over a minute.

|  | cold, 50 s | steady, 20 s | zone, 60 s | return, 50 s | clients-10, 15 s | clients-35, 15 s | clients-100, 25 s |
|---|---|---|---|---|---|---|---|
| Mean share of the rate, % | 12.8 | 33.5 | 34.5 | 57.8 | 25.4 | 68.3 | 79.5 |
| Worst five seconds, % | 3.5 | 0.35 | 2 | 13 | 9.7 | 50 | 55 |
| Full rate first; for good, after s | never; never | never; never | 59; 59 | 36; never | never; never | 11; 11 | never; never |
| Failed operations | 5,310 | 689 | 2,181 | 0 | 0 | 0 | 0 |
| A request, with the backlog: median; p99; slowest, ms | 39,846; 44,040; 50,332 | 147; 46,137; 56,623 | 39,846; 48,234; 58,720 | 62,915; 75,497; 96,469 | 67,109; 88,080; 109,052 | 79,692; 100,663; 121,635 | 83,886; 113,246; 142,606 |
| The median generator's p99, ms | 44,040 | 44,040 | 46,137 | 67,109 | 79,692 | 88,080 | 104,858 |
| The network's round trip: median; p99, ms | 3.3; 105 | 3.1; 91 | 3.7; 91 | 4.7; 87 | 5.4; 91 | 10; 98 | 8.7; 110 |
| Worker µs per operation | 1,924 | 409 | 434 | 310 | 920 | 321 | 207 |
| The targets were out after: the first; all, s |  |  | 0.97; 1.3 |  |  |  |  |
| Ring changes; other workers that left | 22; 14 | 2; 2 | 7; 4 | 8; 3 | 0; 0 | 5; 3 | 5; 4 |
| Members at the end | 299 | 299 | 196 | 293 | 293 | 293 | 290 |
| LISTs/s | 101,112 | 83,397 | 89,242 | 83,366 | 91,968 | 86,123 | 83,254 |
| HEADs/s | 29,453 | 1,285 | 4,070 | 2,561 | 1,782 | 4,298 | 1,665 |
| Peer messages/s | 621,522 | 341,202 | 221,344 | 261,971 | 379,130 | 371,341 | 218,180 |
| `ring_recalled`; `view_reopened`, per second | 233; 5 | 29; 3.4 | 107; 124 | 18; 3.8 | 14; 0.21 | 64; 8.2 | 18; 4.7 |
| Half; 90%; the last of the workers had 90% of their records, s | 42; 48; never |  | 20; 31; never | 1.6; 15; 33 |  |  |  |
| Taken by the host, %: the last tenth of the workers; the others | 43; 7 | - | 33; 7.8 | 22; 9.9 | - | - | - |
| Idle, %: the last tenth of the workers; the others | 14; 35 | - | 16; 36 | 40; 42 | - | - | - |
| Workers' machines, %: the workers computing | 23 | 12 | 26 | 22 | 23 | 21 | 15 |
| The workers in the kernel | 10 | 5.8 | 9.2 | 7.2 | 7.9 | 8.2 | 7.3 |
| The emulator's frontend | 8.5 | 5.3 | 9.3 | 5.1 | 5.7 | 5.6 | 5.3 |
| Taken by the host | 10 | 11 | 9.6 | 9.3 | 9.5 | 10 | 13 |
| Disk | 2.3e-05 | 0.00011 | 0 | 0.0011 | 0.00037 | 0 | 0 |
| Idle | 32 | 52 | 31 | 38 | 37 | 33 | 39 |
| Sending: the network and all other time | 15 | 13 | 14 | 18 | 17 | 21 | 21 |
| Calls inside the workers: all; the median worker; the fullest | 29,255; 50; 2,180 | 16,279; 38; 922 | 28,359; 105; 1,209 | 21,557; 52; 317 | 53,818; 176; 414 | 52,686; 145; 2,362 | 57,333; 153; 2,986 |
| Waiting misses: all; the median worker; the fullest | 15,591; 42; 422 | 7,654; 25; 77 | 14,539; 70; 280 | 15,974; 26; 179 | 33,801; 116; 143 | 19,995; 68; 180 | 23,399; 79; 196 |
| Calls that wait for admission: all; the median worker; the fullest | 9,837; 0; 1,872 | 843; 0; 275 | 4,012; 0; 695 | 279; 0; 115 | 1,065; 0; 216 | 3,891; 0; 1,729 | 2,273; 0; 851 |
| Store requests queued in the workers: all; the median worker; the fullest | 7,005; 6; 588 | 4,611; 0; 685 | 13,269; 17; 1,644 | 13,544; 0; 3,625 | 13,790; 0; 3,308 | 6,024; 0; 1,089 | 7,305; 0; 1,549 |
| Packets/s of a worker machine: median; most | 25,530; 29,872 | 20,017; 24,124 | 25,519; 29,458 | 26,275; 33,748 | 27,020; 35,110 | 36,340; 49,120 | 31,726; 60,285 |
| Packets/s of a generator machine: median; most | 8,454; 8,834 | 14,756; 16,850 | 15,247; 16,343 | 25,240; 28,513 | 26,730; 28,178 | 43,249; 48,538 | 42,378; 47,163 |

None of 117 million answers was wrong. `verify` ran throughout, and checked 32,350 requests without a violation. Seven of them failed.

- **The ring did not collapse for good.** It regained the rate 59 s after the zone's loss, once three workers on starved machines had left for slowness. After the zone's return it fell to 8% in a second, and recovered when two more had left.
  Retransmissions stayed under 200 a second in every phase, against 5,000 to 16,000 in the collapse. No operation failed after the zone's phase.
- **[Starved workers kept rejoining.](bugs/starved-workers-keep-rejoining.md)** Seven workers on four machines were removed as silent, and were back within seconds, one of them four times in 34 s. Their hosts had taken 45 to 73% of the CPU time.
  The cold start had 22 ring changes, and 5,310 failed operations. Every departure of the run that no fault caused was on a machine that lost 32% or more.
- **6,375 separate clients** with TLS served 80% of the rate in their 25 s, and 108% in a second, with no failed operation. A worker had up to 14,758 connections and 15,934 open files, and at most 3.8 GB. An operation took 207 µs, with the recovery's work.
  So question 5 has only a lower bound.

## What stands in the way

| Goal | Before | First run | Second run | In the way |
|---|---|---|---|---|
| A zone: full rate in 10 s, and no other worker leaves | 53 s; seven left | 26 s, then a collapse; none left | 59 s; four left | The work for each pair of a view and an owner: 120,000 to 195,000 extensions a second for 15 s. Equal shares of paths overload the slowest machines. |
| A cold start: 14 s, no failure | 40 s; 95 failed | 24 s; none | Over 70 s; 6,000 | 15,800 core-seconds, or 18.6 s of these machines. Starved workers that rejoin. |
| A tenth: 95% | 46% | 77% | Not run | [Three seconds of listings](overloaded-view-servers.md) that wait for reopenings and the homes' rebuild, then misses behind the restorations |
| A stalled machine: 3 s; 80% | It stays; 35% | **2.5 s; 99%** | Not run | Met |
| No ring change without a confirmed cause | 21 in five minutes | **None** | No steady phase | Met |
| The median generator's p99: twice the network's | 790 ms; 64 ms | **27 ms; 41 ms** | No steady phase | Met. The network's figure is the p99 of all generators' probes. |
| 64 µs for an operation | 113 µs, without TLS | 113 µs, with TLS | No steady phase | [A flat profile](tls-on-the-poller.md): 33 µs in the kernel and the wake-up, 21 for LISTs. The first run had [7 µs of savings](shared-store-connections.md) that caused a bug and are gone. |

The common cause is that 30,000 callers need a mean latency under 25 ms, and each soon draws a path of the slowest worker. So the ring runs at the pace of its worst machine until that leaves, and leaving costs more of the same work.
Two designs would address that, and neither was tried: shares of the ring that follow a worker's speed, and no replicas for views that only stats use.

## The default mix

All these changes left it as it was. `ringcache bench --duration 45s` ran on `ringcache up --memory-limit 2GiB --disk-limit 0`, natively and over S3 at once, on an idle machine of 32 cores. The commits alternated.
No run had an error or a wrong answer. The host disturbed the third pair.

| | d893da3a, native | ff33ff20, native | d893da3a, S3 | ff33ff20, S3 |
|---|---|---|---|---|
| Store requests per 1,000 operations | 5.14, 5.10, 5.12 | 5.11, 5.12, 5.16 | 6.53, 6.25, 6.22 | 6.21, 6.13, 6.15 |
| p99 of cached reads, ms | 0.89, 0.98, 12.3 | 0.93, 0.88, 5.6 | 1.37, 1.32, 12.8 | 1.31, 1.36, 6.2 |
| Worker µs per operation | 90, 98, 134 | 94, 93, 128 | 267, 289, 415 | 275, 286, 375 |
