# The emulator's storage and content

The emulator must be durable, must list 2 billion objects that it does not store, and must never be a benchmark's bottleneck.
The figures are single runs on 4 cores of a 32-core AMD EPYC guest that other jobs kept at a load average of 20.

## Storage

| Option | Verdict |
|---|---|
| One file per object | Not built. Keys such as `a`, `a/` and `a//` need an encoding, and byte order needs an index anyway |
| An own log and an in-memory tree | Not built. It needs recovery and compaction, none of which is this product |
| Pebble | Not built. Its dependencies would be compiled into every `go run ./cmd/ringcache` |
| **bbolt, with bodies over 64 KiB in files** | Chosen. Readers see only what is committed, and one writer makes each condition trivially atomic |

bbolt's own `Batch` waits a fixed time for company, which would add to every write. A loop that commits whatever arrived
during the previous commit adds nothing, and reached 18,000 durable 4 KiB PUTs/s from 128 callers (`BenchmarkDurablePut`).

## Datasets

Every naming is monotonic in the index, hashed names included: name i is a random point in the i-th of `count` equal intervals.
So one binary search (1 µs at 5 million keys) serves lookup and `start-after`, and no naming needs an inverse of its own.

Content is the XOR of two windows into fixed random tables, chosen by a hash for each 4 KiB. Generating and comparing runs at
16 GB/s on one core (`BenchmarkVerify`). The seed is in the ETag, so a checker needs no knowledge of which version to expect.

## Throughput without limits

Unsigned requests from `wrk` over loopback: 110,000 GETs/s of 4 KiB, 6,000 listing pages/s of 1,000 keys, and 4.1 GB/s over four streams.

## A choice that tests depend on

S3 documents that a write between Create and Complete *may* win over the upload. The emulator always lets it win, so that code
which assumes that a successful Complete is visible fails here and not in production.
