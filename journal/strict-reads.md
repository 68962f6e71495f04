# Strict reads

## Problem

A cached read can be up to the staleness bound behind a direct write. Most wrong answers in the README started there: a client is served
the old version, the cache then discovers the new one, and the client combines the two (W1). The only remedy was `sync`, which is a second request, revokes
the path for everyone, and cannot be sent by an unmodified S3 client. Rule R18 gives a request a bound of zero.

## Options

| Option | Cost of one read of an unchanged, cached file | Verdict |
|---|---|---|
| Pass the request to the store | A GET with all its bytes | Wrong, too: the reader sees v2, and the next cached read serves v1, which breaks P2 |
| `Sync`, then a cached read | A round to every view server, a HEAD, and a second round trip. The path stays dirty in its views | Correct, and needs no protocol change. Rejected: polling with it would keep views dirty, and a listing would need a prefix sync per page |
| A miss on demand (chosen) | One HEAD, no bytes; no round if a replica has the version | Reuses the flight and the view update, so R2 to R5 and R14 apply unchanged |

Only the chosen one was built. `TestStrictReads/BlocksComeFromTheCache` measures 1 HEAD and 0 bytes from the store for a 20 MiB file.
In the simulator, 21 concurrent strict lookups take 2 HEADs, and 21 listings 2 LISTs.

## Design

- The flag is `object.Caller.IsStrict`. The header, the keys file, the Go and Python options and `--strict` all set it, and the worker ORs in the key's own flag,
  so a strict key needs nothing of its client. `GetRing` reports that flag, because a mount with a strict key must also turn off the kernel's directory cache.
- A flight with a strict waiter is strict as a whole. The alternative, to answer its cached waiters from a view server and serve the strict one again, can starve:
  the next flight can again be started by a cached lookup. The price is that cached waiters of that flight wait for the store, as in any miss.
- A strict page ignores views as sources, but opens or refreshes its own. It tells the planner nothing, so it causes no read-ahead and no range sync.
- The hot-path combiner needed no change: it already shares only the *next* request, and the flag is part of its key. The S3 page cache holds XML by content.
- The mount drops three shortcuts: the entry timeout of busy directories, the known directory that stands while the store is down, and "a name that was just listed as a
  directory is one". With them, `TestStrictMount` missed a new file that hides a directory.
- Python's per-call `strict=True` is a prefix field of the sidecar request. A second sidecar with `RINGCACHE_STRICT` would have been one line, but has its own
  read history: a strict reread would not have cleared the first sidecar's refusal of a delete, which is the obvious remedy for that refusal.

## Changes to the design

- A replica confirms a strict response only if its storage class is equal too. The design compared fingerprints, and the answer would have had the replica's old class.
- A gateway has `--strict` too.

## The read guard still applies

The first differential test failed with 412 where the store gave 206. Its warm-up had read the old version through the cache, with the same host, key and User-Agent, so the guard
took both for one client. I kept the guard for strict requests: a client that reads a footer from the cache and the data strictly would otherwise mix versions.
So a strict client is served as the store would serve it, except that it can get 412 where the store would splice two versions or delete one that it has not read.

## Checks

| Check | Result |
|---|---|
| Simulator, a third of the seeds with 10% or 50% strict requests | 40,000 seeds, 21.7 million replies, 0 failures; and 20,000 with 0 after the new marker rules |
| Mutations of R18 | 8 of 8 caught by scripts. Two were at first caught only by seeds, one as late as 2,186: my script had let the strict lookup join after the view server was asked, which R4 already handles |

Three further mutations were not caught, and are not in the table:

- *The hedge of a strict page is strict.* Nothing reached it. The flag moved into `pageBuilder`, which a hedge copies, so it cannot be omitted.
- *A strict page reads its markers strictly.* No seed fails without it. A later check found the code unreachable, and removed it (`bugs/check-of-markers-and-strict-reads.md`).
- *No replica cancels the store request.* Without it the lookup restarts without end and overflows the stack, which the runner does not count.

In the data path, ignoring the flag for the attributes beside block 0 fails no test either: the strict HEAD has already removed cached attributes that contradict it.

My first version drew the strict chance at the end of `drawConfig`. That shifted every seed, and seeds 1 to 1,000 no longer reached `changed_markers_synced`. The chance now follows from the
client count, without a draw, so two thirds of the seeds run as before.

`verify` sends strict reads only for its hot, wide and large keys. On the other classes they would reveal the direct writes with which it tests the staleness bound.
For the same reason the existing fault tests keep their workload, and `TestStrictReadsUnderFaults` is a test of its own.
Its first run failed in the harness, which waits for an exact number of clients and did not count the strict ones. With them counted, it checked 38,142 requests, of which 2,124 were
successful strict ones, through a kill, a pause, a partition and lost store responses, and found no violation.
