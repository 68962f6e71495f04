# Where the time goes at full size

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
