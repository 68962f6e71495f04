# Hits during installs

## Problem

While a directory of 5 million entries was loaded, stats of other paths had a p99 of 16 to 123 ms, against a target of 5.
Timers around the node's lock showed 2,400 waits of over 2 ms in a run of 13,000 stats, behind 1,660 holds of 2 to 32 ms.

**Method.** `ringcache bench listing --naming hashed` with 3 workers, the emulator and the generator on the same 8 cores of
a shared 32-core guest. There an idle cluster's p99 drifted between 0.6 and 7 ms, so one row is not comparable with
another to better than a few milliseconds. As a control, a second, otherwise idle cluster on the same cores took the same
stats during the load.

## Attempts

| Change, each on top of the last | Stat p99, ms, each run | Control |
|---|---|---|
| None | 54, 34 | |
| 1. Bulk insert: no search of the watches for each entry, prefetched hash slots | 102, 15, 18, 27, 25, 22, 31, 25, 137 | 7.0, 6.2 |
| 2. Hits run during the merge; the hash index is filled under the lock afterwards | 15, 16, 7.6 | 9.2, 9.9 |
| 3. The hash index is filled beside hits too | 11, 11, 10, 10, 9.2 | 7.6, 7.8, 7.7 |
| 4. Two processors at most parse and assemble pages | 8.6, 9.3, 7.8 | |

**1 was a wrong guess**: that the merge was slow because of its instructions. It did cut the merge's share of the worker's
profile from 35% to 23%, and was kept for that, but the rest is page faults. The first touch of a page took 2.4 µs in this
guest, and up to 1.8 ms for 32 pages. Huge pages were no way out: one fault then took up to 11 ms.

Slicing an install into several events was rejected on paper. Syncs, flights and other installs would run between the
slices, and every rule about floors and watches assumes that an install is one step.

**2** keeps it one event, and releases the lock to readers only. A hit then needs an entry outside the section, which the
merge does not write, so it is ordered before the install. The simulator looks a key up at the end of each merge, and fails
at seed 482 if paths in the section are not held back. A test runs real hits beside merges under the race detector.

**3.** Even with prefetching, a hash insert took 220 ns, and was half of the remaining lock time. The merge now
inserts into a copy of the index's headers: an empty slot is filled atomically, and a resize leaves the old slots to the
readers. Afterwards 27 of 9,400 stats waited over 2 ms for the lock.

**4.** Store pages return in waves of a hundred or more. With a limit of one parse and one assembly per worker, alternately
with no limit: 7.9 and 6.8 against 10.4 and 9.2 ms, at the same time to the end. One shared limit was kept.

## What remains

A page costs the workers 4.4 ms of CPU, and they arrive at 900 a second, on the cores of the emulator and the generator.
The control, which loads nothing, then has a p99 over 5 ms too. A lower rate of LISTs would trade the cold
listing's time for it, and would only help a cluster that shares its cores with its store. With one worker on its own 5
cores the p99 was 3.7 ms, against 1,909 ms before these changes (one run each). On 4 cores, with the emulator and the
generator sharing the other 4, it was 20 ms (one run). That was not profiled; there the limit leaves only one processor idle.
