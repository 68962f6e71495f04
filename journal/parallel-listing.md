# Parallel listing: guessing split keys

## Problem

5 million keys are 5,000 sequential LISTs, or 1,000 s. The target is 15 s with at most 7,500 LISTs, and S3 has no call
that splits a key range. All figures here are from the virtual-time model in `internal/readahead/planner_test.go`.

## Attempts

Keys map to integers through an alphabet learned per position, so ranges can be divided.

| Attempt | Sequential | Hashed | 50 clusters | 1,000 clusters |
|---|---|---|---|---|
| 1. Split in four; after an empty probe, go to the geometric mean | 5,509 LISTs, 11.8 s | 5,275, 431 s | 5,526, 543 s | 5,707, 606 s |
| 2. Two scales (below) | 5,173, 12.4 s | 5,396, 13.4 s | 5,488, 14.2 s | 6,485, 15.7 s |
| 3. Also 320 tasks instead of 256 | 5,249, 12.0 s | 5,703, 13.2 s | 5,502, 13.8 s | 6,550, 15.0 s |
| 4. Also one-page tasks while clients stall | 5,348, 7.0 s | 5,392, 8.2 s | 5,441, 8.7 s | 6,649, 10.3 s |
| 5. Also a window that grows by half up to 64 pages, then doubles (kept) | 5,254, 8.1 s | 6,177, 9.4 s | 5,562, 10.7 s | 6,784, 12.1 s |

Attempt 1 was a wrong guess: a range that ends far beyond its keys shrinks only fourfold for three wasted LISTs, the
guard on wasted LISTs then stopped all splitting, and the listing became sequential. Names have two scales. Inside a run,
extrapolating from the distance covered works and halving does not; between runs it is the reverse. Attempt 2 detects the
jumps between runs and applies one rule at both scales.

More tasks hardly helped, because the time went into the ramp: the window grows at each stall, and a 4-page task delays
the next stall by 0.8 s. Attempt 4 fixed that, but a client that stopped after 10 pages cost 222 LISTs. Attempt 5 gives
back a second or two to keep that under 60.

The window grows on stalls, not on pages read, so a client slower than the store (100 pages at 300 ms) costs under 200 LISTs
instead of listing 5,000 pages that would expire unread.

## Page copies were not built

Sections of 1 to 4 pages land on different workers, so 3,000 clients that page through one listing already spread over
the ring, and a page is a slice of the view's bytes, with nothing to encode.

[listing-throughput.md](listing-throughput.md) has the later cache of XML pages, and
[stampede-lists.md](stampede-lists.md) the rule that has replaced this window.

## Later findings

- On a loaded machine a clustered listing decayed to 30 LISTs a second. The model did not show it until its store was made
  ten times slower: the window grew only if two stalls *began* within 1.5 s, so one long stall stopped the growth. The
  interval now runs from the end of a stall.
- Listing short spans as one section of up to 8 pages halved the number of views (2,610 to 1,372 for hashed names), which
  a warm pass pays for in round trips, but took the cold pass from 8.4 s to 14.4 s. Not kept.
- A pass that followed an earlier one at about 30 s found each section expired as it arrived, and took 2 to 3 times as long
  as a cold pass. Read-ahead now lists a section again from three quarters of its life.
- In a directory under 1,000 writes a second each page waited for the slowest of about 50 HEADs. A holder now asks for a
  revoked key at once if the view was read in the last half second.
