# Check of the cold start's changes

A model that had not written the changes of [cold-start-priorities](../cold-start-priorities.md) checked them. It found no wrong answer, and two safety conditions that no test covered.
The measurements are in [fault-timeline](../fault-timeline.md).

| Change | Check | Result |
|---|---|---|
| The one-pass LIST parser | Against `encoding/xml`: 1.9 million fuzzed documents, generated sequences of listings with known runs, and ten responses of MinIO and versitygw, with and without URL encoding | Equal entries. All 4,758 truncations of the real responses were rejected. |
| AVX-512 placement | Against single placement: 1 to 1,024 members, with and without weights, through transitions, 920,000 hashes. Again with `GODEBUG=cpu.avx512f=off`, which stood in for a processor without it. | Equal |
| Concurrent grants, replica segments, HEADs on the caller's goroutine, redirects | Six workers built with `-race`, under `bench faults` and `ringcache verify`, through a cold start, a zone's loss and rejoins, twice | No race, and no violation in 136,556 requests. A quarter of those failed; the first errors that were read were from killed workers. The rings were overloaded, and no miss was seen to be postponed. |

## Mutations

The changes had added none. Of five new ones, the simulator caught three, which are now in its table. **No script and none of 1,000 seeds caught the other two:** a waiting grant that takes the owner index
of a newer snapshot, and a view that keeps that of an older one. Either gives an owner the wrong partition, so that existing files are absent. The code was right.
`TestGrantsKeepTheirSnapshotAcrossARefresh` now fails with each. The simulator still has no script for them.

Postponed misses and the fetch window are policy, and have tests but no mutations. No fault test was changed. The placement's test now uses the batch functions, on more hashes, and is as strict.
