# The load generator

**Problem.** The number that matters is store requests and p99 in one run, with every answer right. A generator that
checks only status and length, or that waits for one reply before it sends the next, would pass a stale cache and hide a stall.

## Decisions

- **Staleness without shared state.** The size of a written file is its first size plus its generation, and its bytes
  are a function of path and generation. Any process can verify any version from the reply alone. Only the writing
  process knows acknowledgment times, so only it judges staleness. The checker in `internal/history` needs one process
  to see every write, which many generator machines cannot give it.
- **Probes at the worst moment.** An epoch rereads a file after a minute, so it would almost never meet a stale entry.
  Each write is therefore preceded by a stat and followed by one at the bound. This caught Varnish once in about 750 probes:
  its TTL starts when the response arrives, not when the request starts, so it overshoots 30 s by the store's latency.
- **Sleeping with `select(2)`.** An idle Go runtime waits for timers in whole milliseconds, which is a fifth of the p99
  target. The last 2 ms before an arrival are a system call. This was reasoned from the runtime's source, not timed both ways.
- **Own signer and XML scanner.** With them a 4 KiB GET costs the generator 32 µs against nginx's 24 µs in the same run,
  56% of it in the kernel and 6% in signing. So three generator cores per server core saturate a server up to twice as fast as nginx.
- **A closed loop against peers.** A cache that revalidates each path has 20 ms in its p99 at any rate, so "the highest
  rate under 5 ms" is undefined for it. Clients retry a 503 with backoff. Without that, failed reads would speed up the
  epoch until files came back within the TTL.

## What went wrong

- Adding a dataset is a direct write. After a listing of the bucket, the cluster rightly showed the new prefix as absent,
  and a million right answers were counted as wrong. The generator now syncs each new prefix.
- The second directory of `listing` appeared to cost 10,254 LISTs. Half were the refresh of the first. There is now a pause between them.
- Stats sent from the stampede's own process had a p50 of 27 s. They waited in the Go scheduler behind 3,000 runnable
  listings. Stat latency during a load is now taken from `listing`, which has one client.
- A range-sync run sent 13% of its reads to the store, and I looked for a gap in coverage. A worker had crashed and
  restarted empty during the warm-up. Reports now show ring changes.
