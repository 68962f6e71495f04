# Final attributes move with the blocks (R25)

## Problem

A sync ends final attributes, and a worker that was not a path's owner cannot know whether it missed one (R16). So a ring change moved the bytes and not the attributes, and
over S3 each moved file took a HEAD. That is as many store requests as if nothing had moved. A rolling restart moves every file twice.

## Options

| Option | Result |
|---|---|
| A sync no longer ends final attributes | A weaker promise. It is the only remedy when a store changes a header without a write. |
| Serve them and revalidate in the background | The same, and no fewer HEADs |
| A log of syncs in the store, or at every member | Every write syncs its path. Each would take a PUT or 300 messages, and wait for any paused member. |
| **The former owner vouches for them when it sends the block** | Built. It needs no further message and no stored format. |

## The rule

The recipient caches the attributes as if it had sent a HEAD when it asked. That is right if the two workers together received every sync since the real request.

- **The sender** has them under R16, and in its last epoch only the recipient ranks above it. It can have left the ring, as in a drain.
- **The recipient** was a member of that epoch, has skipped none since, and no third member has ranked above it in those. It owns the path before it asks, so the sender can acknowledge no later sync.
- It has logged no prefix sync of the path and has run no sync of it. After a drain, only those since it adopted the sender's removal count, because the sender received the earlier ones.
- Both have one version of the rules, since attributes can be final only by an immutable rule.

A recipient that has the bytes on its disk gets only the attributes. A miss pulls them before it asks the store.

### Wrong first designs

All four were found by reasoning, before any code.

| First design | The history that breaks it | Now |
|---|---|---|
| Prefix syncs are unchanged. | The announcement to the owner is delayed. A worker joins and takes the attributes. The owner then logs it, and the sync is acknowledged. | An announcement is repeated until it ends in its own epoch. |
| The sender reports the attributes' age, and the recipient compares that with its logs. | Each handover renews the age, so a second one passes a sync that the last recipient has already logged. With the original age, any write in hours would block the slot of a path. | No clocks are compared. |
| A path sync counts from its arrival. | It arrives before the recipient owns the path, waits, and is acknowledged after the import. | It counts until it ends. |
| An announcement follows the adoption of its epoch. | An epoch settles by timeout, and a slow member logs the announcement first. | It has its epoch, and an early one stops the handovers from earlier epochs. |

## Results

`ringcache bench faults --scenario mix --protocol s3 --workers 4 --gateways 1 --rate 1500 --files 20000 --memory-limit 800MiB --warm-up-time 20s --ramp 10s
--phases steady:15s,crash:15s,rejoin:15s,rolling:20s`, mostly two builds at a time on 4 cores of a machine with a load average of 100 to 900. Store requests per 1,000 operations, all runs:

| Phase | `e32fee3` | Before | With R25 |
|---|---|---|---|
| Steady | 32, 14, 14 | 12, 30, 26 | 21, 21, 12, 23, 29 |
| Crash | 178, 176, 179 | 177, 183, 178 | 180, 182, 181, 182, 172 |
| Rejoin after it | 177, 164, 182 | 172, 181, 171 | 81, 78, 79, 85, 81 |
| Rolling restart | 571, 514, 529 | 565, 541, 535 | **30, 29, 34, 35, 36** |
| Rejoin and rolling restart, `--disk-limit 512MiB` | 179, 409 | | 79, 28 |

The rolling restart is near the floor, which is the steady rate. What remains of the rejoin is probably the crashed worker's files that nobody had read since; the requests were not broken down.
No run reported a wrong answer. One run before and one with R25 had a write at a stopping worker end with an unknown outcome.

Latency did not improve measurably, and these runs cannot exclude a loss. The p99 of the rolling restart was 557, 1,016, 1,016, 2,032 and 1,114 ms, against 623, 1,114, 1,114 and 1,016 ms in the runs beside
the last four. That of the rejoin was 45, 393, 139, 721 and 39 ms, against 311, 74, 78 and 86 ms. The two earliest runs without R25, on a quieter machine, had 148 and 164 ms, and 45 and 43 ms.
If it is real, the cause to look at is the 8 slots for the pulls of misses, which now also fetch attributes.

The first version waited for ownership while it held such a slot. That was changed by reading, and the last two runs and the one with a disk have the change.

## What still takes a store request

| Case | Why |
|---|---|
| A crash | The syncs that the worker received died with it. Its successor lacks the bytes too, except for busy files, so one GET brings both. |
| The return after a crash, for files on its disk that nobody read meanwhile | Two histories leave every disk and every member's memory equal: a path sync just before the crash, or none. Only a durable or replicated write in every path sync could tell them apart. |
| Files that a SIGTERM's 10 s did not move | Not built; see below. `ringcache drain` moves all. |
| A path that two joiners rank above its former owner | The second can have owned it in between. That is conservative when both joined in one epoch. |
| A path that shares its slot, of 65,536, with one that the recipient has synced since the takeover | Conservative. A process that was removed and has rejoined counts all its earlier syncs. |
| Provisional attributes | They last one staleness bound anyway. |

### Design for a large disk tier and SIGTERM (not built)

The stopping process would be the sender for its own successor. After it has left the ring it writes its cache ID, its last epoch and the hashes of the records that pass R16 to one file, which
the next start reads and deletes. That covers the time until the stop. For the absence, each member keeps the hashes of the paths that it has synced as the successor of that position, up to a limit, and
the joiner collects those and the prefix logs once, at its join. It must do so at once, because in a rolling restart the witnesses restart next. A member that is missing or over its limit ends the attributes of the
paths for which it ranked second.

## Tests

`TestFinalAttributesOutlastARestartButNoSyncDuringIt` has real processes. The simulator pulls from every earlier holder, also dead ones, in the seeds that check attributes, and its oracle keeps the real
time of the first request. There are four scripts and nine mutations, all caught. A tenth, which let the sender ignore a third member that ranks first, was caught by nothing and was dropped:
the recipient owns the path only after that member's departure, which it checks itself. The end-to-end test took 81 and 107 store requests without the handover, against its limit of 10.
