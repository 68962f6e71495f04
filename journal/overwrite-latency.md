# Why write-throughs became slower after 0.2.0

## Problem

The default mix's median write-through [rose](cost-of-the-bug-fixes.md) from 42 to 48 ms natively, and from 46 to 61 ms over S3.

## Cause

Since [each attempt is judged by its own HEAD](bugs/write-was-judged-once.md), an overwrite of a cached version takes a HEAD before its PUT. A third of the mix's writes are such overwrites,
and the median lies between the writes with one round trip and those with two. Creations and deletes make the same store requests as in 0.2.0 (80 of each, counted).

Two clusters ran at once on four busy cores, with `bench --files 10000 --rate 800 --write-rate 20 --ramp 5s --duration 50s`. The second build lacks that one clause of `Machine.HandleGuess`.

| Median write-through, ms | `d893da3a` | Without the HEAD |
|---|---|---|
| Native | 54, 95, 75 | 45, 86, 63 |
| S3 | 87, 69, 64 | 81, 50, 50 |

That is the whole difference.

## Why it stays

- **The HEAD is the fix.** `If-Match` compares only the ETag, so only a HEAD shows a direct change of the metadata, which the trash must keep. A prefix under `--no-trash` does not pay it.
- **Overlapping it with the upload was not built.** The last chunk would wait for the HEAD, as a stream's waits for its client. That saves at most the transfer, which is 11 ms for 1 MiB at the emulator's 90 MB/s, and nothing for a small file.
  Each overwrite that needs a copy would waste a PUT and its connection.
