# Bytes and faults on many machines

[A later entry](full-size-after-recovery-changes.md) has the runs after release 0.2.0.

## The questions

One machine has no network links, and a killed worker's cores go to the survivors. So these need many machines.

1. Do bytes from the disk tier grow in proportion to the machines, and reach 85% of what their network carries? Do they stay in their zone,
   does one model's load use every link, and how long does a zone's loss stall the other zones? A factor of four with three zones needs 3, 6 and 12 workers, and as many clients.
2. After the changes to recovery, routing and renewals, where does the time go with 300 workers, 2 billion files and 1.2 million operations/s?
   Does the ring recover from a zone's loss with a sound store? [The earlier run](where-the-time-goes.md) shows that 27 workers predict neither
   the recovery nor the round trip of 300, so this needs the full size.

[The final code](#the-final-code) has the latest runs. Both questions first ran once, with 51b4ab8, on virtual machines with shared hosts. Their network is a userspace tunnel that uses their cores, and their processors differ by up to a factor of two.
The two clusters took 13 and 229 core-hours.

## Bytes

Each worker and each client had a machine of four cores, in three zones. A worker had 512 MiB of memory. Each client ran `bench read-shuffled` with eight callers and its zone's name, for 20 s after 30 s of filling.
Just before, the same clients read from plain TCP servers on their zone's workers for 8 s, over eight connections each. The bytes between zones are the kernel's counts for each socket.

| Workers | Plain TCP, GB/s | ringcache | Share | From disk | Between zones | GB per worker CPU-second |
|---|---|---|---|---|---|---|
| 3 | 0.83 | 0.73 | 87% | 59% | 0.6% | 0.94 |
| 6 | 2.50 | 1.93 | 77% | 56% | 0.2% | 1.04 |
| 12 | 5.24 | 4.97 | 95% | 59% | 0.3% | 1.08 |

- Four times the machines gave 6.8 times the bytes, because the first three were slow ones: plain TCP grew 6.3 times. The workers' machines were half idle, and a disk reads 1.0 to 1.6 GB/s.
- **The dataset was a third of the intended size.** Each generator reads its own share of `--files`, so a zone held only its clients' files, and memory served two fifths.
- **A model:** 24 clients read one cold file of 2 GiB in 13.5 to 17.6 s, which is 56% of the plain rate. The store sent it 1.05 times. The twelve workers sent 4.3 to 5.6 GB each.
  8% of the bytes crossed zones, which is one copy for each other zone. What limited the rate was not traced.
- **A zone's workers were stopped with SIGSTOP** under that load. The slowest read in the other zones took 2.1 s, and in that zone 1.9 s. No read failed.

## The whole ring

150 machines of six cores ran two workers and an emulator frontend each, 20 of five a store shard, and 79 of three a generator. The load was `bench peak` with 30,000 callers, 32 to a connection.
The measurements are those of [the earlier table](where-the-time-goes.md#method). Four generators had not ended their run in time, so their reports are missing.
No verified answer was wrong. `verify` checked 132,125 requests up to the zone's loss, with no violation or error.

| | Cold start | Steady, 110 to 140 s | A tenth killed | A zone stopped |
|---|---|---|---|---|
| Took | Half of the workers had 90% of their records at 75 s, and 90% at 87 s (earlier: 56 and 64 s) | 950,000 operations/s (833,000) at 200 µs each (260) | Not recovered in 25 s | Not recovered in 43 s |
| Limit, calculated as before | About 3 s | 1.2 million at about 30 µs | About 1 s | About 2.5 s |
| The median generator's share of its rate | 4 to 9% for 20 s, 45% at 40 s, 70% at 80 s | 78 to 84% | 33%, then 53 to 71% | 5%, 16% after 10 s, 38% after 30 s |
| The network's round trip: median, p99 | 4 ms, 82 ms | 20 ms, 106 ms | 10 ms, 101 ms | 4 ms, 76 ms |
| Workers' machines: the workers computing | 27% | 13% | 18% | 24% |
| The workers in the kernel | 13% | 8% | 9% | 8% |
| Sending: the tunnel | 22% | 28% | 24% | 24% |
| The emulator; taken by the host | 9%; 4% | 5%; 3% | 5%; 2% | 8%; 2% |
| Idle | 26% | 42% | 42% | 33% |
| Peer messages/s, the most frequent | 300,000 revocations, 71,000 polls, 68,000 registrations | 80,000 polls, 79,000 recalls, 42,000 revocations | 132,000 recalls, 95,000 revocations | 83,000 recalls, 99,000 revocations, 52,000 fetches |
| Failed operations | 66 | 0 | 1 | 1,191 |
| The tail | At 60 s the workers had 3.2 (p10), 3.9 and 5.2 million (most) of 6.7 million records | Generators had 55% (p10) to 100% (p90) | | Records fell from 6.8 to 5.2 million a worker, of 10 million needed |

There is no latency figure: the generators never caught up with their backlog. The ten failures that the merged report quotes are `SlowDown` from admission.

**The cost of a recovery is for each pair of a view and an owner, not for each page.** All pages were listed within 20 s. But 47,500 views and 300 owners make 14 million partitions of about 140 entries,
and the ring installed 95,000 a second, on machines with idle time. A zone's loss must extend 9 million, at 59,000 a second. Meanwhile stats took the slow path, the rate fell, and views were replaced.
With 48 workers a partition is six times as large, which hid this.

**The steady rate is again limited by the test network.** The wrong guess was that smaller generators with a third of the load each would relieve it. A machine's tunnel carries about 40,000 packets a second,
and an operation took 3.4 at its generator, probably because a connection with one request a second acknowledges each response by itself. A next run should use one client for each generator, so that requests carry the acknowledgements.

- The silent zone was removed after 5.5 s, and the killed tenth after 0.8 to 1.8 s. By then the ring had removed workers that were only late.
- The tenth's 30 workers needed 9 to 13 s to rejoin. Eight rolling restarts cost about 5% of the rate, and came with over 20 epochs. A nearly stopped machine cost 8% for ten seconds.
- About ten workers were out of the ring for slowness at any time. Hosts took up to 47% of a machine's CPU time. The fullest worker usually held 1,000 to 2,600 callers, against a median of 30.
- **3,000 clients listed a cold directory of 5 million entries.** Each had its first page within 0.83 s, and none had an error. But they read only 8 pages in 30 s: [hot-paths](hot-paths.md#one-page-for-thousands-of-clients).
  The LISTs per page are unknown, because `verify` ran beside it.

## The whole ring again

The run above led to concurrent grants, a window of partitions that grows with idle CPU time, cheaper placement, first listings without a revocation, and new rules for slowness and premature removals.
Each aims at a cost that 48 workers do not have. Do they shorten the cold start and the recoveries of 300, and does one client for each generator let this network carry the full rate?

This run had cbdd782, the same machines and phases, and 79 clients for the 30,000 callers. It took 236 core-hours. No verified answer was wrong. `verify` did not finish.

| | 51b4ab8 | cbdd782 |
|---|---|---|
| Cold start: half, 90% and the last of the workers had 90% of their records | 75 s, 87 s, never | 30, 42, 63 s |
| Partitions installed a second, at 3 to 30 s | 95,000 | 357,000 |
| Workers' machines then: computing, kernel, tunnel, emulator, idle | 27, 13, 22, 9, 26% | 29, 17, 20, 11, 20% |
| The median generator's rate at 30 to 35 s | 33% | 42% |
| A silent zone is removed after | 5.5 s | 1.2 s |
| Half and 90% of the survivors had 90% of their records | Not within 43 s | 23 s, 38 s |
| The median generator's rate 40 s after that | 38% | 50% |
| The tenth has rejoined after | 13 s | 3 s |
| Members before the first fault | 290 | 298 |
| 3,000 clients on one directory: entries/s; slowest first page | 0.7 million; 0.8 s | 22.7 million; 1.8 s |

The listing took 1,350 LISTs while its clients read about 250 pages in 30 s. That includes the read-ahead, so the ratio for a whole directory is still unknown.

**The second question has no answer, because one store shard of 20 collapsed at 35 s and stayed down for 220 s.** The rate was 5 to 10% for most of that time, and 200,000 operations failed.
So there is no steady figure, and the faults ran under far less load than in the first run, which favors the second column.
The first refreshes came as a wave of 145,000 LISTs a second. The shard, whose host took 17% of its CPU time, grew from 0.2 to 4.4 GB. The workers kept sending it 5,500 requests a second that failed, and all callers soon waited for it.
The [circuit breaker](hanging-store.md) had been built for a part that does not answer at all. The wrong guess was that 20 shards with idle cores, and that breaker, made the earlier collapse impossible.

## The final code

### The questions

1. **Bytes.** Memory served two fifths of the first run's bytes. With a dataset of twelve times the memory, do bytes still grow with the machines, and reach 85% of plain TCP?
   That needs separate links and disks: 12 workers, 12 clients and one store shard. The same machines first form rings of 3, 3 and 6, so that slow machines affect both sides of the comparison.
2. **The network's packet budget.** Two full-size runs were limited by the tunnel. How many small requests a second does a machine of 2, 3, 4 or 6 cores carry over 300 connections, at what round trip,
   and with how many packets each? One machine has no tunnel. Four more machines for one minute of the run above answer it, and decide the sizes of the next run.
3. **The full rate.** With a store that sheds its overload, and one client for each generator, do 300 workers serve 1.2 million operations/s on 2 billion files for five minutes? What are the p99, beside the network's own, and the CPU time of an operation?
4. **Faults at that load,** with `verify` beside them: a rolling restart, a slow machine, the loss of a tenth, and a zone's loss of power. The second run's faults had almost no load.
5. **The cold directory.** How many LISTs does a page cost when 3,000 clients list 5 million entries on 300 workers, with no other load?

Questions 3 to 5 share one run at full size, for the reason given at the top: neither the recovery nor the round trip of a small ring carried over to 300 workers.

### Bytes from disk

One run of 28dbbd8, which took 12 core-hours with the packet test. The machines and the load were those of [the first run](#bytes), with 6 GiB of files for each worker's 512 MiB of memory.
Plain TCP ran for 7 s before and after each measurement. "From disk" is the workers' own count, and the kernel's count of the devices' reads agreed within 0.4 points.

| Workers | Plain TCP, GB/s | ringcache | Share | From disk | Between zones | GB per worker CPU-second | Taken by the hosts |
|---|---|---|---|---|---|---|---|
| 3 | 1.17 | 0.77 | 66% | 96% | 0 | 0.84 | 14% |
| 3, on other machines | 1.19 | 1.12 | 94% | 95% | 0 | 0.84 | 9% |
| 6, on the rest | 2.73 | 2.29 | 84% | 97% | 0.5% | 0.97 | 15% |
| All 12 | 5.49 | 3.97 | 72% | 92% | 0.1% | 0.80 | 20% |

- Twelve workers served 4.2 times the mean of the two rings of three, and 95% of what the same machines had served as three rings. No read failed or was wrong.
- **The 85% of plain TCP is missed.** The workers' machines were 40 to 55% idle, and waited for their disks 3 to 5% of the time. A probable cause is the hosts, which took 3 to 35% of a machine's CPU time:
  hashing gives each worker of a zone equal bytes, so the slowest sets the rate, whereas plain TCP takes more from the faster ones. That cannot explain the first row, which has one worker a zone.
- The ring of twelve read 6% of its bytes from the store, although every file had been read once. The small rings read none. **The guess that the fill had skipped disk writes was wrong:** no worker logged a disk error, as a skipped write does.
  The evidence points to the clients' hedges around a slow block owner, whose second choice fetches the block from the store. Those GETs had 2 MiB, against 7.6 in the fill. The worker that fetched least in each zone (0 to 0.13 GB)
  had lost 25 to 35% of its CPU time to its host, and the four that had lost under 8% fetched 0.5 to 1.1 GB. The run did not count hedges.
  Four local workers reproduced it in three runs of three. After a fill of 768 MiB they fetched nothing in 4 s. With one stopped for 150 ms of every 200, the other three fetched 57, 105 and 79 MiB, and that one none.
- **A model:** 24 clients read one cold file of 2 GiB. Two zones took 11.5 to 15.1 s, and the zone with the slowest hosts 23 to 32 s. The store sent it 1.04 times. Each worker sent 3.2 to 6.4 GB, and 8% of all bytes crossed zones.
- **A zone's workers were stopped with SIGSTOP.** The slowest read took 1.8 s in one other zone, 3.2 s in the slow one, and 2.2 s in the stopped one. None failed.

### The packet budget

Five machines each sent a Poisson stream of 96-byte requests over 300 connections to twelve echo servers, for 6 s at each rate.

| Requests/s | Packets a request | Median round trip, ms: 2 cores | 3 | 4 (two machines) | 6 |
|---|---|---|---|---|---|
| 8,000 | 2.5 | 5.1 | 5.4 | 3.9, 2.9 | 3.7 |
| 15,000 | 2.3 | 5.4 | 3.3 | 4.7, 2.0 | 4.9 |
| 25,000 | 2.2 | 8.2 | 9.4 | 4.7, 2.3 | 7.3 |
| 35,000 | 2.2 | 18.4 | 8.0 | 6.3, 3.3 | 6.6 |

So 40,000 packets a second is no fixed limit: every machine carried 77,000. But the tunnel combined two or three packets for one of twelve peers, which it can seldom do with 150, and two cores were nearly full.
The budget for the full size therefore stayed under 40,000:

| Machine | Packets/s, calculated |
|---|---|
| 85 generators of four cores, with one client each | 14,100 operations at 2.3: 32,000 |
| 150 with two workers, of six cores | 8,000 operations at 2.3, and 14,000 for peers and the store: 32,000 |
| 20 shards of five cores | 4,000 LISTs at about 5: 20,000 |

### The full rate

One run of 3a48ee3a on those machines, and one more for `verify`, took 328 core-hours. Each phase began by the clock. The workers had `GOMAXPROCS=4`, 10 GiB and no disk tier; the other settings were the defaults.

```sh
ringcache bench peak --clients 30000 --callers-per-connection 30000 --shard-count 85 --shard-index "$INDEX" \
    --bucket ringcache --run-id peak1500 --start-at "$START" --ramp 85s --duration 460s --result-file peak.json.gz    # GOGC=400
```

- **There were 85 clients,** each with its own connections to all workers and 353 callers. The target's 15,000 clients would have about 175 times the connections, and more packets for each operation. That is untested.
- The run's ID was chosen for an even hash of the 400 prefixes: the busiest shard had 23, where 28 is typical.
- Each generator timed 20 TCP round trips a second to ten workers' machines. CPU times are from `/proc` every 2 s, and the workers' metrics were read every 5 s.
- The hosts took 11% of the workers' machines' CPU time in the steady phase, and 33% of the worst one's. In the first run that was 3%.

No answer of 613 million was wrong. `verify` ran from 10 s before the first fault until 45 s after the zone's loss, in two runs. It checked 62,730 requests, with no violation, and one delete of unknown outcome.
Its slowest read took 19 s. `docs/scaling.svg` of f47cf784 has every second.

| | Cold start, 85 s | Steady, 300 s | Rolling restart, 25 s | A slow machine, 20 s | A tenth killed, 30 s | Its rejoin, 15 s | A zone silent, 60 s |
|---|---|---|---|---|---|---|---|
| Mean share of the rate | 90% | 99.8% | 101% | 76% | 104% | 105% | 60% |
| Worst five seconds | 3% | 93% | 99% | 35% | 46% | 103% | 12% |
| Seconds under 95% | 39 | 7 | 1 | 12 | 9 | 2 | 46 |
| Failed operations | 95 | 0 | 0 | 0 | 1 write | 0 | 11 writes |
| Median request, with the backlog | 20 s | 6.4 ms | 7.2 ms | 4.1 s | 6.6 s | 39 ms | 23 s |
| The median generator's p99 | 25 s | 0.79 s | 107 ms | 7.1 s | 8.9 s | 1.4 s | 26 s |
| The network's round trip: median, p99, in ms | 9.2, 94 | 5.4, 64 | 5.4, 64 | 5.1, 64 | 8.4, 71 | 7.8, 105 | 5.6, 65 |
| Worker µs per operation | 201 | 113 | 129 | 149 | 145 | 157 | 261 |
| Workers' machines idle | 39% | 50% | 48% | 54% | 47% | 45% | 35% of the survivors |
| LISTs/s | 107,000 | 82,000 | 84,000 | 82,000 | 89,000 | 75,000 | 93,000 |
| Members at the end | 291 | 278 | 276 | 277 | 248 | 278 | 177 |

**The packet budget held.** In the steady phase a generator had 37,000 packets a second (2.6 an operation), a workers' machine 29,000, and a shard 15,000. The ring served 1.8 million operations/s while it cleared the cold start's backlog.
The 8.7 million operations still due at 85 s were dropped, as at the end of every ramp. No shard collapsed.

**Cold start.** Nine tenths of the members had 90% of their records at 30 s (42 s before), and the rate was full from 40 s. The first refreshes still came as a wave of 170,000 LISTs a second at 30 s. The store refused 37,000 requests then,
the rate fell back to 40%, and nearly all of the 95 failures came. Those that the report quotes are `SlowDown` from admission.

**The p99 of the steady phase is 36 s, which is the backlog of a few generators.** The hosts took 42 and 38% of the CPU time of the two slowest. Their median round trips were 27 and 21 ms, and 353 callers need a mean under 25 ms.
Over all generators, the logarithm of the p99 follows the stolen time (correlation 0.8). But the goal is missed without them too: the best generator had 82 ms, against its network's 44.
The ring changed 21 times in those five minutes, as workers on slow machines left, and they stay out for nine minutes. In ten seconds without a change, the median generator's p99 was 37 ms against 29, and an operation took 99 µs.

Of the steady profile, system calls are 27%, LISTs 14%, and the Go scheduler 15%. Peers sent 134,000 messages a second: 31,000 recalls, 22,000 reports, 18,000 for membership and 15,000 fetches.
Even between ring changes, every worker sent about 40 reports and relayed 11 calls a second. That was not traced.

**Rolling restart.** Seven workers drained and restarted, 3 s apart. A restart of all 300 was not run.

**A slow machine cost far more than [one slow worker on one machine](fault-timeline.md).** Both of its workers were stopped for 96 ms of every 100, for 15 s. One left for slowness after 9 s. The other was removed as failed after 2 s,
**joined again 2 s later while it was still slow, and then stayed.** The rate fell as low as 5% in a second, with the machines half idle, and was full as soon as the fault ended.
[Three rules let it stay](bugs/jitter-hides-a-stalled-worker.md), and the network's jitter alone suffices in the simulator.

**A tenth** was removed after 0.8 to 1.1 s. It met the slow machine's backlog of 6 s, so every caller was busy from the start, which probably lowered the 46%. The rate was full after 9 s. The rejoin took 3.4 s.

**The zone's** workers got SIGSTOP, and its machines were partitioned from all others within 2.5 s. It was removed after 1.3 s. The rate was 12% for five seconds, about 30% for twenty, and full after 29 s, when 88% of the survivors had 90% of their records.
Then seven more workers left for slowness within 14 s, and the rate fell to 42%. It was full again from 53 s, with a backlog of 25 s left at the end. No read failed. The writes that failed had an unknown outcome.
The ring extended 127,000 partitions a second (59,000 in the first run). The surviving machines were 29% idle meanwhile.

None of these causes has been fixed, so the run was not repeated.

### The cold directory

| 3,000 clients, each with its own connections | Pages that the average client read | LISTs | For each page | Slowest first page | Million entries/s |
|---|---|---|---|---|---|
| 300 workers before the load above, stopped after 40 s | 1,130 | 2,574 | 2.3 | 1.7 s | 82 |
| 12 workers and the clients on six shared cores (240408c3), to the end in 626 s | 5,000 | 8,946 | 1.8 | 1.5 s | 24 |
| The same (28dbbd8), beside other jobs, stopped after 510 s | About 2,600 | 6,315 | 2.4 | | 15 |

The first two had no error or wrong answer, and the third left no report. The first row includes the read-ahead and the fastest clients' lead, so a whole directory would cost less. Five workers left for slowness during it.
**The goal of 1.2 is missed.** The clients drift apart: by 460 pages after 30 s on 300 workers, and by 100 to 350 pages on one machine, which takes them up to a view's life or more. The second run had 1,051 refreshes for 2,265 sections read ahead.
The [delays that kept clients together](stampede-lists.md) gave 1.1 to 1.2, and were removed with the design that had them.

## Scripts for the full size

Each earlier run had scripts written for it alone, and lost something to them: a load that began before the ring served, reports that never came, a `verify` that did not finish.
`scripts/scale` is [in the project](../docs/development/benchmarks.md#the-full-size) now.

### The questions for a small cluster

A rehearsal on one machine has no tunnel, no host names, no partition, and one `/proc/stat` for all roles. So these need machines, though only a twelfth of the full size, each with its full load:

1. Does the whole sequence run there, and does the table build from the collected files, within the limit on their size?
2. What does a separate client cost a generator's and a worker's machine in packets, memory and CPU time? 5,100 clients of 24 workers give each machine as many connections as 5,100 of 300.

### The design

| Problem | Choice | Rejected |
|---|---|---|
| A report waits for the last operation, and needs the store to answer | `--series-file` writes each second as it ends, and the table uses only that | A deadline for the report, which would still lose a killed generator's run |
| Fault figures comparable with those of 85 clients, and thousands of clients too | The faults run with 85. Then `--rate-steps` moves 10, 35 and 100% of the same load to separate clients, on the same files. At 35%, each has about the target's rate. | Light clients throughout: the table below shows what they would add to every figure. A separate, lighter run: the cost rule would let its views expire. |
| A generator syncs its prefixes as it starts, which recalls every view | All processes start before the load, and the light ones wait | |
| A fault meets the previous one's backlog | The tenth follows the steady phase. The slow machine has 25 s to clear, and the last rolling restart 17 s. The table shows each phase's backlog at its start. | Waiting for the backlog, which needs the machines to coordinate |
| A `verify` that hangs reports nothing | Overlapping runs of 130 s | |

### The rehearsal

One run of 5cd4d1c4 took 15 core-hours: 24 workers on 12 machines of six cores, two shards of six, and seven generators and a verifier of four, with TLS, 160 million files and 96,000 operations/s.
Its phases were the defaults, except for 60 s of steady load, 35 s of `slow` and 25 s of `rolling`. The sequence ran at the first attempt. None of 36 million answers was wrong, and `verify` checked 249,254 requests without a violation.
For 385 s, a generator's result had at most 141 KB, and that of a workers' machine 72 KB. The scripts took 0.13% of a workers' machine.

| At 13,700 operations/s a generator | One client a machine | 728 a machine, 5,096 in all |
|---|---|---|
| A generator's machine: packets/s; for each operation | 21,000 to 22,000; 1.6 | 57,000 to 59,000; 4.2 |
| The generators' cores; their connections; their memory | 0.8 to 0.9; 360; not compared | 1.6 to 1.7; 34,000; 1.5 GiB, or 45 KiB a connection |
| Its median request, ms | 4.4 to 4.9 | 5 to 10 |
| A workers' machine: packets/s; the workers' cores | 15,000 to 20,000; 0.8 to 1.0 | 40,000 to 45,000; 1.4 to 1.7 |
| A worker's open files, at most | 636 | 11,187 |
| The network's round trip: median, p99, in ms | 3.0, 29 | 7.3, 107 |

The generators' rows are those of the two machines whose light clients started at most a second late. The workers' machines are four of the twelve.

- **Separate clients take 2.6 times the packets, and 1.6 times the workers' CPU time,** because no two requests share a packet or a system call. With 150 peers, the tunnel combines even fewer. So the faults run without them.
- **A client has two connections to each worker,** once it has listed. A limit of 20,000 files admits 11,808 in all, and by calculation one of 300 workers needs about 2,000 more for its peers than one of 24. That allowed 3,740 clients, and not the 5,100 first guessed.
  Since then, a client whose calls do not overlap needs one connection, and that limit admits 15,904. But in a local rehearsal of 300 light clients, the fullest worker still had two connections for each, and the median worker about one. So the default is 6,375, which fits with two.
- **Nine of the 14 light processes began late, by up to 49 s.** Each dialed 364 clients in turn, at up to 160 ms each. The probable cause is that `Dial` waits for the seeds that are outside the ring, where two workers were, and each process had twelve seeds.
  It has three now, and at full size 32 clients. The table shows the delay.
- The zone met a backlog of 2 s, because seven restarts are a larger fault for 24 workers than for 300. `slow` and `rolling` are longer now.
- The host of one workers' machine took 43 to 58% of its CPU time. All three departures that no fault caused were there. After the zone's loss, the rate was full after 21 s, and for good after 41 s. Meanwhile the fullest worker held 657 of the 1,363 calls in the ring, on average.
