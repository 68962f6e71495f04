# Refreshes that do not parse what is unchanged

## Problem

Every file in use is listed about every 25 s. At the target's size that is one page for every 20 operations. In a profile of 12 workers (1.3 million files and
1,333 operations/s each, 8dba8e2), parsing took 15.7% of the CPU time, and the snapshot and its comparison 2.7%. Each page also allocated 180 KB. About 99% of the pages had no change.

## Options

| Option | Result |
|---|---|
| A digest of each page, with stable split keys (the prototype of proposal F) | Not built. A view opens with subranges of 1.9 pages and is refreshed with full ones, so its first refresh would be parsed whole. Keeping the opening's boundaries instead costs more LISTs for good. A growing view moves its split keys too. |
| Render each known entry as XML, and compare | Not built. It needs no hash, but it must know each store's fields and their order. |
| **A digest of each run of 64 entries, found by the hash of its first key** | Chosen. Page boundaries do not matter, and a change costs the parse of one run. It takes 0.6 bytes per file. |

The store client returns the same entries with or without the runs, so no coherence rule changes, and no entry needs a slow path for being young.
The client aliases the old snapshot where the page equals it. `newSnapshot` then compares bytes (equal pointers make that free), and copies offsets, markers and young indexes.
That second part does not depend on the digest, so the simulator runs it.

Two things make equal text parse differently, and each has a test: `EncodingType`, which can follow the entries, and common prefixes, which sort between them.

## Hashes

`BenchmarkParseRefreshedPage`, a page of 246 KB, on a shared machine:

| | µs per page | Allocated |
|---|---|---|
| Full parse | 478, 508 | 90 KB |
| First listing, with digests | 515 | 93 KB |
| Unchanged, GMAC from `crypto/cipher` | 60 | 2 KB |
| **Unchanged, HighwayHash-128** | 45 | 2 KB |

XXH3-128 was not tried: it would be faster, but its seed is not a key that resists chosen inputs.
