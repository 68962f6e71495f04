# Caching written bytes

## Problem

The reload of a checkpoint that was just saved took 100% of its bytes from the store. Blocks are keyed by ETag and size, which a
multipart upload has only after its completion. Parts reach any worker, in any size.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Preload after each write | The store still serves 100%, and an immediate reload gains nothing. |
| Stage parts in the block cache under a secret key | Rebalancing, pins, `evict` and restarts all see such keys. Each byte goes to disk twice, and only the secret keeps a read away. |
| Keep parts where they are, and a table from blocks to parts | The table's worker becomes a single point of loss for hours, and every miss has to ask it. |
| Keep the upload's spool, and assemble blocks after the acknowledgment | Chosen. A spool has no key and no name, so no read finds it and a crash frees it. |

The package comment of `writecache` has the steps, and the argument that a block has its version's bytes. The central rule is that the
object's ETag must be the one that S3 derives from the listed parts. A match of each part's number and ETag is not enough: a store can
answer a repeated completion, with another list, with the first one's ETag. A store with other ETags gets no caching of multipart uploads.
Whether Amazon S3 derives the ETag in that way under SSE-KMS is unverified.

A client sends part n to the owner of run n - 1 in its zone, so parts of 8 MiB never move again. A worker that has failed a part gets only its
random share for a minute, because otherwise a full disk would fail every retry. Blocks go to the zone that has all parts, and
otherwise to the owners in the whole ring.

## Admission

The policy admits any block without history, so a checkpoint would have evicted the dataset. Its ticks advance only with misses, so they
cannot tell that a tier which only has hits is in use. A tick now also starts every 30 minutes. A written block takes free space, then idle
segments, then unread written ones. In a tier that is full of data in use, a checkpoint is therefore not cached.

## Results

`bench training --workloads checkpoint` (8 ranks, 1.64 GB) on an idle 32-core machine: 8 cores for workers, 6 for clients, and the
emulator unpinned. Three alternating runs.

| | Before | After | The store alone |
|---|---|---|---|
| Store bytes of the reload | 100% | 0 | |
| Reload, native, s | 0.85, 0.97, 1.26 | 0.33, 0.39, 0.41 | 0.45 to 0.55 |
| Reload, Python, s | 1.01, 0.93, 0.96 | 0.50, 0.49, 0.52 | |
| Save, native, s | 0.71, 0.85, 0.66 | 0.78, 0.75, 0.74 | 0.36 to 0.42 |
| Save, Python (with the change below), s | 0.94, 0.98, 1.08 | 0.76, 0.77, 0.79 | |
| Workers' CPU time for a native save, s | 4.3 to 4.9 | 4.7 to 5.0 | |

On three busy cores for everything, one run each: the native save took 3.9 s against 2.9 s, because the assembly of the first ranks' files
competes with the other ranks' uploads. The gateway and the mount also reloaded no byte from the store, with TLS.

## Python's writes

Each MiB was copied into a buffer, joined with its header, read into a new slice and copied into a part. Now a write of 1 MiB or more goes from the
caller's memory to the socket, and from there into the part. One file of 4 GiB on the idle machine, in GB/s, three runs:

| | Before | Without the copies | The store alone |
|---|---|---|---|
| Calls of 64 MiB | 0.67 to 0.74 | 1.89 to 1.90 (89%) | 2.10 to 2.15 |
| Calls of 1 MiB | 0.46 to 0.51 | 1.30 to 1.34 (62%) | |

Small calls still waited for each response, which after the first 8 MiB is now read one chunk later. That step was not measured on the idle machine.

## What failed

- A written block under a pin that was at its limit could stay in memory only, and so never got its pin. It now follows the ordinary policy.
- Eight blocks that were written at once all passed the check of the pin limit, and exceeded it. Fetches had the same race, less often.
- A test of `cp` held the store's GET of a file that it had written through the cache, and waited forever. It now writes straight to the store.

## Left

- The save takes twice the store's time. Workers spend 3 CPU-seconds per GB on it, of which staging is about a tenth.
- The loss of the path's owner during an upload, or one part sent straight to the store, leaves the whole file uncached.
- No metric counts staged bytes. [A later check](bugs/staged-bytes.md) added checksums and erasure.

## Copies on a store that ignores the source's condition

A copy was cached from its source's blocks if a HEAD afterwards still found the named ETag. A source that was replaced before the copy and restored before that HEAD passed, and the cache then served
other bytes than the store had, under the copy's ETag. `TestCopyThatIgnoresItsSourceConditionHasTheStoredBytes` reproduces that, once the emulator's `ignore-conditions` covers the source.

No later request can show what a copy has read, so the HEAD is gone, which saves a store request per rename. The response itself is the proof, in one of two ways: the store enforces the condition, which the probe now
tests for a copy and for a copied part, or the copy has the source's ETag. Computing the MD5 of the cached bytes would also prove it, but one worker would have to read the whole file before any block could be served.

The trash had the same flaw in a narrower form. Its HEAD compares Last-Modified too, so the restore had to fall in the version's own second. On such a store, a copy of a new version that has another ETag is now
made again 7 s later, when no write can bring that fingerprint back (`TestUnconditionalCopyOfANewVersionIsRepeated`).
