# Lookups in many directories took a worker above its memory limit

**Found by** the tester of coherence.

**How it showed.** HEADs of absent keys of 930 bytes and 16 segments, each in its own directory, took workers of 256 MiB to 357 to 445 MiB.

**Cause.** There were three. A directory counted as 300 bytes whatever its length. A home kept its records for one to three staleness
bounds however full it was. And ancestors preceded their subdirectory in the eviction queue, so one pass over it freed one level.

**Fix.** Directories count with their paths, and get half of the metadata's memory. Beyond that, each new registration makes its worker drop
the oldest unreferenced ones, and makes the home ask about its oldest records. A subdirectory is queued before its ancestors.

**Wrong guess.** The first version chose the delay of the home's question when the first record became due. An eviction had just made
room at that moment, so the home waited 3 s while its records piled up.

**Two further causes**, found by reading and shown in the simulator:

- A home cannot drop a record that a sharer still has, so a worker with far less memory than the others exceeded its limit. From three quarters of the
  metadata's memory, a home now records a new registration as one of all its directories. Once in each staleness bound, it replaces that record by the
  worker's report, if one message holds it.
- The common prefixes of watched views were not counted, and a view's own counted without their length. They now are. Beyond a fifth of the metadata's memory, a new watch
  and the floor of its view's first round cover the view's whole range, and the watch gets no replica.

**Test.** `TestScriptDirectoriesStayWithinMemoryLimit` in `test/simulation`. The tester's script now peaks at 233 MiB, at 3,000 lookups per second.
The further causes have `TestScriptSmallHomeStaysWithinMemoryLimit` and `TestScriptCommonPrefixesOfWatchesStayWithinMemoryLimit`. The second did not suffice on real processes, as the last section shows.
`TestScriptMergedRegistrationIsRevoked` catches the three mutations of the merged record.

**Cost.** Under that pressure, a directory's entries are dropped with its registration, and its next miss registers again.
A round in a directory of a full home goes to every merged sharer. A write or a miss below a widened watch also goes to that view's holder.

## Evicted views kept their subdirectories

**Found by** a run of the second further cause on real processes. Four clients listed directories of 3,000 subdirectories, with paths of 400 bytes,
through three workers of 256 MiB. Each listing followed lookups in its directory.

**Cause.** A view's size includes five copies of each common prefix, and stops counting when the view is closed. But the holder's own watch, the floors of
its rounds and its timers kept those copies for up to a staleness bound. So a full worker evicted views without freeing them.
The earlier test read the worker's own count, at a worker that held no view.

**Fix.** At its withdrawal, a view drops its common prefixes, and its watch and floors cover its whole range (R11).

| Build | Subdirectories listed | Peak, MiB |
|---|---|---|
| `64f86ac` | 417,000 | 711 |
| Before | 543,000 | 429 |
| After | 1,377,000 | 220 |
| After, with paths of 14 bytes | 2,964,000 | 225 |

**Test.** `TestScriptEvictedViewsFreeTheirCommonPrefixes` measures the heap. With a limit of 4 MiB, it grew by 60 MB without the fix, and by 5.5 MB with it. 15,000 further seeds passed.

**Cost.** A store request below those subdirectories is not cached if it started before the view's last round, and ends after its withdrawal.
