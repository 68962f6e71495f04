# Zone-local blocks

## Problem

Placement ignored zones, so 58 to 79% of the bytes in `bench training` came from other zones. At 400 GB/s that is about $460,000 a day on AWS.
A zone's loss also took a third of every client's blocks.

All figures are from four shared, busy cores over loopback, with 6 workers in 3 zones and the emulator's defaults. Nothing ran across real zones.

## Placement

A run's zone owner is the member of the zone that ranks first in the existing rendezvous order. The owner in the whole ring is then the zone owner of its own zone,
so existing disk tiers keep their use, clients without a zone are unaffected, and a join or a loss in one zone moves nothing in another.
A separate hash per zone would have made every existing block a stray one.

- Objects of at most 64 KiB stay with their path's owner: one round trip matters more there than $0.000001.
- A zone with under a quarter of the largest zone's weight is ignored. Otherwise the first worker to return after a zone's loss gets the load of a hundred.
- **Rebalancing gives a block one recipient:** its next owner in the ring if this worker was that owner, and otherwise the next in the zone. Sending it to both would
  move 1.67 times the bytes in clusters whose clients name no zone, and a worker cannot tell.
- **Only the owner in the ring pins.** I first meant to pin every zone's copy. But a worker that has handed a block back after a rolling restart is its zone owner two times in three,
  so pinned space would grow with each restart. Instead a zone fills a pinned prefix through the owner, so "later objects included" still holds.

## The first block

The client does not know the size or the version, and only the path's owner may state them.

| Option | Warm read | Why not |
|---|---|---|
| Lookup, then the block | Two round trips in turn | An owner without the block sends a GET whenever the version has expired, and tells range sync that a view would not help. After a zone's loss that refetches every small file. |
| The zone owner proxies the lookup | Two in turn | It also takes the lookup out of the client's hedges and detours |
| A stat and the zone's bytes at once | One | A cold file takes a HEAD and a GET |
| **A hit-only lookup and the zone's bytes at once** | One | Chosen. After a miss the client knows whether the zone has a copy, and sends a stat or a read. |

A directory whose last four reads were small skips the request to the zone, so the small-file mix costs what it did. A large file there takes the first row.

| Cached 100 KB files, three runs | No zone | Zone |
|---|---|---|
| One caller, median, µs | 171, 159, 161 | 158, 207, 198 |
| 64 callers, files/s | 30,600, 26,200, 27,000 | 29,100, 24,500, 28,400 |
| Bytes from other zones | 67% | 0.03% |

The floor for one caller is the slower of the two round trips. On loopback the second request's thread wake-ups show as up to 48 µs. Across real zones the bytes leave the slower link.

## Cold files: a wrong first design

A cold small file must take one store request, and that is the owner's. So at first the owner fetched it and the zone copied it. Warm reads were right, but two thirds of a cold dataset
crossed zones, and were cached twice. I had taken that for unavoidable.

It is not: the owner needs only the headers, and a time before the store read. It now has the zone owner send the GET, and dates the response at the start of that call. An earlier start
is always the safe side of R4, and the zone owner shares no GET and answers from no cache. So the state machines see an ordinary store request. After 2 s or any error, the owner asks the store itself.

| Cold, native, two runs beside the previous build | Previous | Owner fetches | Previous | Zone owner fetches |
|---|---|---|---|---|
| `retinanet` stall, s | 1.43, 1.73 | 2.16, 2.64 | 2.42, 2.25 | 2.57, 2.38 |
| `cosmoflow` stall, s | 0.96, 0.96 | 1.23, 1.14 | 1.22, 1.08 | 1.23, 1.25 |
| Bytes from other zones, per byte read | 0.65 | 0.66 | 0.65 | 0.00 |

## Filling from the store or from another zone

The data was preloaded without a zone and then read once from one zone; three runs each. Prices are $0.02 per GB between zones and $0.40 per million GETs.

| Files | From a zone, s | From the store, s | $ per TB read: zone | Store |
|---|---|---|---|---|
| 3,000 of 100 KB, 16 callers | 0.86, 0.74, 0.85 | 3.49, 3.33, 3.34 | 13 | 2.70 |
| 100 of 3 MB, 4 callers | 0.28, 0.25, 0.28 | 1.01, 0.97, 0.96 | 12 | 0.08 |
| 8 of 64 MiB, 1 caller | 0.49, 0.40, 0.46 | 0.55, 0.60, 0.54 | 14 | 0.04 |

If a waiting caller is an accelerator at $12 an hour, the copy saves $460, $32 and $0.70 per TB. So it pays for the first two, and **not for long sequential reads**, whose read-ahead hides the store.

**The default copies from any zone that has the block, and otherwise asks the store.** It does so for large files too, although the table argues against that, because:

- The fee is paid once per block and zone, and before this change it was paid on every read. A dataset that only one zone reads never pays it.
- `preload`, a drain and a cached checkpoint promise that the store is not asked again, and the emulator's unlimited bandwidth flatters the store.

`--zone-fill-from-store` is the other design. Always filling through the owner in the ring was not built, except for pins: it pays the fee for cold data too.
A miss asks the other zones how many of its blocks they have, which adds a round trip to a store request. They count only blocks that are cached or already requested from the store,
so two zones never wait for each other. Two zones that miss at the same instant both ask the store.

## Capacity

A zone has a third of the space. With 1,000 files of 1 MB and 1.5 GiB of tiers, in shuffled epochs:

| Readers | From the store in later epochs | From other zones |
|---|---|---|
| No zone | 0% | 65% |
| One zone | 50% | 0% |
| One zone, after a preload without a zone | 4% | 40% |
| All three zones, a third of the files each | 12% in the third epoch, and falling | Not separated |

So one zone that reads more than it holds trades time for fees. Spilling into idle zones would bring the fees back without telling anyone, so the manual says to omit the zone.
One zone's workers also have a third of the fetch memory: a cold `unet3d` stalled 1.00 and 1.13 s against 0.80 and 0.92 s.

## Faults

- With 9 workers, reading 76 MB took 0.95 to 1.4 s directly after another zone was killed, with no store bytes, and 1.8 to 2.0 s with a paused worker in the zone.
- `verify --zone` ran twice for 70 s while whole zones were killed and paused: 183,466 and 128,853 requests, no violation. Its small files never reach the zone's copy, so the second run
  used a build with 100 KB files and without the directory hint. There, at a surviving endpoint and natively, no read failed, and the slowest GET took 1.9 s.

## Left

- A lookup with a suffix range, or in a directory of mostly small files, still fetches at the owner. The zone then copies up to 4 MiB.
- `verify` has no file between 16 KiB and 1 MiB.
- A busy block's spare copy goes to the second choice in the ring, not in each zone.
