# Where the time goes at full size

[many-machines](many-machines.md) has this table for later code.

## The question

On one machine, a killed worker's cores go to the survivors, every round trip takes microseconds, and 72 workers are the most that fit.
So these need many machines: with 300 workers, 2 billion files and 1.2 million operations/s, how far are the cold start, a steady request
and the recovery from a zone's loss from the hardware's limits? Do the machines compute, send or wait meanwhile, and which are last?
The earlier run of that size ([whole-target](whole-target.md)) kept no figures for single machines.

A run with 27 workers comes first. It shows whether three workers can share a machine of eight cores, which would take 1,200 cores
for the full size instead of 1,700.

## Method

- **Code:** b80f859. One run; nothing here is a comparison.
- **Machines:** virtual, with 8 AMD EPYC cores and 32 GiB each, on shared hosts. 100 ran three workers (`GOMAXPROCS=4`, 9 GiB each, one zone per machine) and an emulator
  frontend, 33 a generator, and 15 a store shard. Their network is a userspace tunnel that uses their cores.
- **Load:** `ringcache bench peak` with its defaults, except `--clients 30000 --callers-per-connection 64 --ramp 110s --duration 135s`. That is twice the target's
  callers, to allow for this network. At 155 s the workers of one zone got SIGKILL.
- **Measured on every machine:** `/proc/stat` and each process's CPU time every second, the workers' metrics every 2 s, and their goroutine stacks every 5 s.
  Each generator timed ten TCP round trips a second. 18 workers gave a CPU profile of each phase.
- A worker has *finished* loading when it has 90% of an even share of the 2 billion files.

This is the metadata half of the main job. The 400 GB/s of reads were not run: `bench` has no workload for them yet, and this network cannot carry them.
The 71 million verified operations had no wrong answer.

## The table

| | Start of 300 workers | Cold start under load | Steady load, 115 to 150 s | A zone killed |
|---|---|---|---|---|
| Took | 15.5 s | 98 s to load; never the full rate | 833,000 operations/s of 1.2 million, at 260 µs of worker CPU time each | 75 s to reload; 1 to 7% of the rate for all 90 s |
| Limit | About 11 s | About 3 s | 1.2 million, at about 30 µs | About 2.5 s |
| Half of the workers finished | 15.2 s | 56 s | | 59 s |
| 90% | 15.4 s | 64 s | | 61 s |
| The last | 15.5 s | 98 s | | 75 s |
| Long tail | 0.1 s | 34 s | | 14 s |
| A request with the generator's backlog: median, p99 | | 40 s, 57 s | 5.8 s, 17 s | 28 s, 75 s |
| The network's round trip: median, p99 | | 3.9 ms, 86 ms | 30 ms, 89 ms | 2.3 ms, 41 ms |
| Worker machines until 90% had finished: the workers computing | Not measured | 26% | 20% | 28% |
| The workers in the kernel: sockets and page faults | | 18% | 7% | 8% |
| Sending: the tunnel and other system time | | 17% | 20% | 13% |
| The emulator's frontend | | 10% | 6% | 12% |
| Taken by the host | | 4% | 4% | 3% |
| Disk | | 0% | 0% | 0% |
| Idle | | 26% | 44% | 36% |
| Callers that wait inside a worker, of 30,000 | | 27,000, for misses | 1,600; the others are in the network | 27,000, for misses |
| Store requests in progress; queued in the worker; waiting for a core to parse | | 27,000; 22,000; 9,700 | 20,000; 1,100; 700 | 87,000; 53,000; 2,900 |
| LISTs/s | | 94,000 | 77,000 | 98,000 |
| Why the last were last | | Slower machines: the host took 11% of their CPU time, against 1.7% of the others' | The network | Slower machines (7.7% against 1.7%), and a fault of the store |

The limits are calculated.

- **Start:** 300 probes of 104 requests at 3,500 a second. The first worker starts the lease's wait while the others probe, so about 11 s in all.
- **Cold start:** 2 million pages. The store's 400 prefixes allow 1.4 million LISTs/s, which is 1.4 s. At 0.4 ms to parse a page, and about as much to receive and distribute it,
  they take 1,600 core-seconds, which is 2 s of 800 cores. A page takes the store 0.2 s. The real emulator here is slower: its frontends need 0.6 ms a page, on the workers' cores.
- **Steady:** a socket read and write for each operation (19 to 26 µs in an epoll echo server at this rate), and 80,000 LISTs/s that are received and hashed, but not parsed.
- **Zone:** a takeover of 0.8 s, and a third of the cold start's work on two thirds of the cores.

## What it shows

**The cold start takes 20 times its limit until 90% have finished, and the machines are busy with other work than the pages.** It took 5.6 million LISTs in 60 s for 2 million pages.
Refreshes of the earliest views can explain up to 2 million of the excess; the rest was not traced. The workers used 21,000 core-seconds, or 11 ms a page. A third of the profile is receiving and parsing pages, and 23% is the event loop.
Clearing new memory, probably page faults, is 22%, within those and the snapshots. The workers sent 810,000 messages a second, of which 463,000 were revocations: every new view goes to every sharer.
So give each less to do: no refresh of an unchanged page at full cost, memory that is faulted in before the load, and one round for many views.

**Its tail is slow machines.** 23 workers on 13 machines left the ring for slowness between 40 and 100 s, in 23 epochs. The host took a median of 12% of their CPU time, against 0.7% of the others'.
Until they left, the five busiest workers each held 600 to 900 callers, against a median of 59. Each departure moved paths in the middle of the load.

**The steady rate was limited by the test network, not by the workers.** Only 1,600 callers were inside a worker. The round trip grew from 3.5 ms when idle to a mean of 33 ms, so 30,000 callers
could not send more than 900,000 a second. A generator's rate followed its round trip (correlation -0.98), while its machine was half idle. With 27 workers, the same load per machine had a mean of 8.5 ms,
and a median request of about 10 ms. So the tunnel's delay grows with the number of machines, or with the packets of their shared hosts. That was not separated.
The run therefore has no latency of the product itself. The CPU time is the product's: 260 µs per operation, of which 24% is LISTs, 16% the event loop, 13% reading and answering frames, and 12% the Go scheduler.
Peers sent 373,000 messages a second, or 0.45 per operation. Fewer packets would help on any network: 115,000 were forwarded listings, 80,000 polls, 63,000 fetches and 47,000 recalls.

**After the zone's loss, everything waited for a small part.** The survivors reloaded in about a minute, as slowly as from cold. But the rate stayed at 1 to 2% afterwards, with the machines 59% idle.
One store shard of 15, whose host took 44% of its CPU time, had fallen behind in the burst of LISTs. It grew to 8 GB and stopped answering. Each caller soon drew a path of that shard, and waited
until its timeout. 109,000 reads failed. That is a fault of the test's store, so **this run does not show how long the recovery takes with a sound store.** It does show two things that a real store can cause too:

- Workers kept about 500 requests each in progress, 95,000 in all, and their windows stayed above 1,000 in the one worker that was examined. Slowness without a 503 did not make them back off, and their retries probably kept the shard down.
- A fifteenth of the store that hangs takes nearly the whole rate, because nothing fails those requests early and so frees their callers.

## Runs that failed, and wrong guesses

- **The first run at full size, of e32fee3, never started:** [simultaneous-starts](simultaneous-starts.md). It used 157 core-hours, because the script started the load at a fixed time
  and nobody looked before its end. The second waited for every worker's `/readyz` first, and used 164.
- The run of 27 workers (e32fee3; 9 core-hours) suggested that twice the callers would cover the network's delay. It had the full rate after 35 s, and 30 s after a zone's loss, with no error.
  Its machines were 48% idle in the steady load. Neither its round trip nor its recovery carried over to 300.
- A next run needs about 60,000 callers or more generators, and a store that does not depend on its slowest machine: choose the shards' machines by their stolen CPU time under load.

## On one machine, after the changes to recovery and routing

Earlier runs of those changes had a contended host and no baseline, so neither a slower cold start nor a self-sustaining overload was excluded.

### Method

- 48 workers (`GOMAXPROCS=3`) on 18 cores of a 32-core virtual machine, and the emulator and the generator on 10. `bench peak` with 67 million files, 64,000 operations/s and 800 callers.
- e32fee3 and 64775de ran alternately, three times each. The phases of [the fault timeline](fault-timeline.md) were short: cold 27 s, steady 5, tenth 7, rejoin 6, zone 13, rejoin 9, rolling 12 (three or four restarts), slow 13.
- A script scraped two zones' workers every second, took goroutine stacks of four, and profiled three. Its cost is in the CPU figures of both builds.
- **The first pair had a contended host:** its processors waited 220 to 390 s, against 4 to 52 s. No run had an error or a wrong answer.

### Side by side

Each cell has the three runs' worst five seconds in percent of the rate; seconds under 95%; slowest request in seconds.

| | e32fee3 | 64775de | Goal, for 72 workers |
|---|---|---|---|
| Cold start | 3, 5, 5; 21, 14, 15; 19.9, 13.1, 13.1 | 13, 19, 17; 14, 13, 13; 11.0, 9.4, 9.4 | 8 s under 95% |
| A tenth killed | 85, 62, 64; 2, 4, 4; 2.1, 2.8, 3.0 | 100, 100, 100; 0, 0, 0; 1.5, 1.3, 1.2 | 95%; 1.5 s |
| A zone killed | 38, 40, 33; 10, 9, 9; 6.3, 5.5, 5.5 | 50, 92, 88; 7, 2, 2; 3.1, 2.2, 2.1 | 4 s under 95%; 3 s |
| Its rejoin | 39, 71, 82; 5, 4, 3; 7.9, 5.2, 5.0 | 100, 100, 100; 1, 1, 1; 1.2, 1.2, 1.0 | 95%; 0.5 s |
| Rolling restart | 100, 100, 95; 0, 0, 1; 7.1, 2.5, 3.0 | 100, 100, 100; 0, 0, 0; 3.7, 0.46, 0.31 | 99%; 0.5 s |
| One worker stopped 96% of the time | 78, 93, 83; 3, 5, 4; 3.1, 3.8, 2.4 | 100, 100, 100; 0, 0, 0; 0.41, 0.38, 1.8 | 95%; 0.5 s |
| Steady: µs per operation; p99 in ms | 208, 245, 264; 6,029 (backlog), 29, 86 | 154, 141, 137; 9, 6, 7 | 55; 5 |
| Cold start of 72 workers, 22 cores, 100 million files, 96,000/s | 2, 4, 4; over 23, 16, 16; over 24, 14.2, 14.7 | 8, 10, 11; 18, 17, 17; 14.7, 13.6, 13.6 | 8 s under 95% |

No overload sustained itself. **At 72 workers the cold start is about a second longer than that of e32fee3,** and serves over twice as much in its worst seconds. The first run of e32fee3 there
was the machine's first use of its memory: clearing it took 25% of the CPU time, against 4 to 5%. The faults were not run at 72 workers.

### The table

This is 64775de with 48 workers. A worker has finished when it has 90% of an even share of the records, sampled once a second. The shares of CPU time are of the first seven or eight seconds.

| | Cold start | A zone killed | Its rejoin |
|---|---|---|---|
| Took, in seconds under 95% | 13 to 14 | 2 (7 with the contended host) | 1 |
| Limit (calculated) | 4.5 s for the workers; 6.5 s for this emulator | 1.1 s | 0 |
| Half, 90% and the last of the workers had finished | 14, 14, 15 s (contended: 15, 16, 16) | 9, 9, 9 s (contended: 11, 11, 11) | Not measured |
| Workers' cores: computing | 68% | 63% | 57% |
| In the kernel: sockets and page faults | 26% | 25% | 31% |
| Idle | 3% | 10%, nearly all in the first second | 10% |
| Profile | Parsing 19%, events 24%, serving connections 17% | Grants 10%, extensions 10%, parsing 8%, serving connections 28% | Grants 14%, serving connections 38% |
| Callers that wait in a worker, of 800 | 660 for stats, half of those at the store; 50 for listings | 330 for stats, 140 of those at the store; 80 for listings | 30 |
| What limits the rate | CPU time | First the callers, then CPU time | Not traced: one second at 68 to 73%, with 17 of 18 cores busy |
| Why the last were last | No tail: they share the cores | No tail | |

The limits follow [cold-start](cold-start.md) and [cheap-ring-changes](cheap-ring-changes.md): 67,000 pages at 0.8 ms on 18 cores, or 1.3 LISTs of 0.6 ms for each on the emulator's ten, after 1.5 s of probing.
The profile's parts overlap, since events also run on connections' goroutines.

**The closed pool is a limit of its own.** In the first second after the zone's loss, the ring served 3 to 9% on 5 of 18 cores, and sent no HEAD. By calculation, a seventh of the requests have neither an owner nor a view server,
so every caller is blocked within 0.1 s, until the takeover. More or faster cores would change nothing there. The next second served 45% on 16 cores, and the third over 100%.
The cold start has both limits: the callers all wait for misses, and the cores are full for all but its first two seconds.

### What was tried, and not kept

No change was a gain beyond the noise, so none is in the product.

| Change | Reason for it | Result |
|---|---|---|
| Up to 16 times the pause between partitions on a saturated host | A redirect is so cheap that a record repays its installation only after about 40 s (calculated) | 12 workers on three busy cores, one run: cold start 16 s against 18, but the zone 11 s against 5. The replicas were still incomplete, so more paths lost their only copy. |
| First refreshes are spread only with idle CPU time | They start 9.5 s after a view opens, within a long cold start | 72 workers: 6 to 10% fewer LISTs in 18 s, but 21, 20 and 19 s against 18, 17 and 17. These runs always came second, and the host took 20% of the generator's cores against 1 to 5%, so this is no fair comparison either way. |
| That, and subranges are joined only for a backlog at the store, and refreshes have a weight of 2 | Joined subranges halve the LISTs in progress (35 against 74 a worker), and misses take the CPU time that this frees. With a saturated store, half of the waiting stats were queued behind LISTs. | 48 workers: cold start 13, 10 and 14 s against 14, 13 and 13, with half the rate in its worst seconds; zone 6, 4 and 2 s against 7, 2 and 2. |

The wrong guess was that the order of the work decides the cold start. It is bound by its total CPU time.

### What stands in the way, largest first

1. **Cold start, 13 s against 8:** it takes 3.4 ms of CPU time a page, against 0.8. No step is over a fifth. In a small ring's profile, misses with their registrations (about two for each HEAD) are about a quarter, and grants and installations about a sixth.
   Even with unlimited CPU time the simulator needs 8 s at 72 workers, of which the first three list under a quarter of the pages. So the goal needs fewer copies, cheaper misses **and** faster probing.
2. **An operation, 120 to 154 µs against 55, and p99 of 6 to 9 ms against 5:** in the phase with the slow worker, which had the full rate, half of the workers' CPU time is in the kernel, and the Go scheduler has 24% of the profile. Parsing has 3%.
3. **A zone's loss has no slack:** it fills the cores from the second second on, so a contended host turned 2 s into 7, and 72 workers on 22 cores have a fifth less CPU time each. Grants and extensions are 20% of it.
4. **The slowest request of a rejoin, 1.0 to 1.2 s against 0.5:** not traced. Sixteen workers start at once on full cores, and a rejoin of five took 0.3 to 0.4 s.
5. **The slowest request with a nearly stopped worker, 1.8 s in one run of three:** probably a request whose view server is that worker ([routing-around-owners](routing-around-owners.md)). Not traced, nor is the 3.7 s of the contended rolling restart.
6. **The takeover:** the 1.2 to 1.5 s after a tenth's loss are at their goal's edge. Shortening them needs a third source for listings and stats, or shorter leases. Both are safety rules, and neither was designed here.
