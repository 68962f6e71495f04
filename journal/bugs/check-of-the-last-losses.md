# Check of the last losses and of the mount's savings

By a model that had written none of them. All runs were on three shared cores at a load average near 70.

## A rotation deleted a sampled directory without a copy

The [one rule](../mount-lookups.md#one-rule-for-wrong-orders) exempted the files of the sampled directory itself, since that "sorts as newer than smaller ones". It does not always. Its time lags behind the
`stat` by a millionth of the sample's age, and by up to an hour behind an anchor. A directory of 10,001 files from 2024 got a new file beyond its sample, a second after a small directory was written.
`ls -t` showed it as 94 s older, and its files were deleted without a copy.

**Its own files now keep a copy if the mount has reported an exact time between its reported time and its `stat`.** Only then can an unsampled change have made the order wrong.
`TestTimesOfLargeDirectories` fails without that.

| Option | Verdict |
|---|---|
| Report the present | Rejected: sampled directories would sort in the order of their stats again. |
| Copy only the files that are newer than the reported time | Rejected: a rotation deletes the older ones too. |
| No exemption | Rejected: every `rm -r` of a dataset would copy it. |

**Cost.** `rm -r` of a large directory copies it if the mount has just shown something as newer: within 32 s for each year of the sample's age. A time that was reported before the `stat` counts wherever its path is.
After a second `stat` of the directory, later times are compared only with that one.

## Tried without a finding

| Trial | Result |
|---|---|
| A rotation over depths 2, 3 and 4 | Both victims are in the trash. |
| A working directory, a directory descriptor, an `O_PATH` descriptor, a listing, a reader and a writer, idle through 100,000 directory lookups and then a rename | All correct; 23 MiB |
| The same with a full spool directory (25,000 lookups), and a working directory with an absent one (10,000) | Correct, with a warning. The table keeps the space that it has taken. |
| 840 creates on two and four threads, with a direct write after every ten: a file, a directory, behind up to 16 similar names, then `O_EXCL` or an append | Every first lookup found it, on the emulator and on MinIO. No file came back after a listing had shown its direct delete (12 each). |
| MinIO: the rename of 20 MB, and the delete and restore of a multipart object | Equal bytes. MinIO enforces conditions on the source, so only the tests cover a store that does not. |
| `evict` on an unused tier, which is then used again | No byte or key of the prefix remains. The other prefix takes no GET. The command prints `evicted 0 B`. |
| The new mount, end-to-end and unit tests, 20 times each with the race detector | No test failed. One start failed to compile, because the build cache was pruned under it. |
| 31 of the 119 reproductions of earlier bugs: all 19 of the mount, and 12 mostly on moves and guards | All hold. |
| `ringcache bench` on three workers of 1 GiB | No error and no wrong answer |

`TestReadAhead/cold-files-of-several-blocks` required every first block within the lookup's 1 s. It now repeats its round until one has the expected counts, and still fails on the earlier build.

## Repeated column queries stay slower

With a read-ahead of 128 KiB, the medians of six queries were 0.28 and 0.24 s, against 0.14 and 0.11 s from the page cache. No way to remove that was both safe and free.

| Option | Verdict |
|---|---|
| The page cache, where the kernel reads only 128 KiB ahead | Measured twice: 70 and 83 to 88 MB from the store, against 47 and 53. That is 1.8 times the columns, and the goal is 1.3. |
| Put the bytes of a direct read into the page cache by a notification | Rejected on paper. The notification waits for the lock of a page, which a READ to this same process can hold, so a killed mount could never exit. |
| The page cache after several queries | It fetches whole files after all, and evicts other data from the workers. |
| Lower the mount's read-ahead around such an open | It needs root, and changes concurrent opens too. |

## Verdicts on changed fault tests

| Test | Verdict |
|---|---|
| The two restore scripts with a wait of 100 ms | Confirmed. Without it they fail only at their precondition, that the old ring still holds its leases. With neither the wait nor that line, 100 rounds of other seeds broke no invariant and kept the takeover times. With both, 100 rounds passed. Their three mutations are caught, as are the three of the new scripts. |
| `TestNamespace/misordered-rotation` | Confirmed. It requires more copies, and none before the `stat` or inside the sampled directory. The dropped assertion was a cost, not a protection. |
| The two replaced tests of misordering | Confirmed. Each delete that needed a copy in them still needs one. |
| `TestOnlyProvenBytesAreCached`, `TestProbe/copy` | Stricter. The old case passed by the HEAD that proves nothing. |
| `TestEvictErasesOnlyItsKeysFromUnusedDirectory` | Stricter. |
| A restore that was applied before a crash | Stricter: it requires success instead of an unknown outcome. |

## Verdicts on what remains

These rest on reading the code and the arguments.

| Row | Verdict |
|---|---|
| N9 [cannot fall](../delete-guard.md#why-the-records-allow-n9-no-lower) | Confirmed, as long as `aws s3 sync` and `rm` of an uncopied file must be refused: both runs send the same requests. That refusal is a choice, since the trash keeps the file for 7 days. The rates were not measured again. |
| A late write with `--allow-unconditional-writes` | Confirmed open. Nothing can fence a request at a store that ignores its condition, and the default refuses it. |
| A refused mapping after the last `close` | Confirmed open. No call is left that could fail. |
| Ranges without `If-Match` | Confirmed open. The requests do not name the read that they belong to. |
| A marker that is restored unread | Confirmed open. Every answer of the store equals that for an unchanged marker. |
| The order of a sampled directory | Rejected as it was written, and corrected above. A delete through another client, or an overwrite, still gets no copy for this reason. |
| A deletion before the first `stat` | Confirmed open. The store has no trace of it. |
| The store's consistency, spellings and clocks; tags during an upload; one name for one store; a running clock | Confirmed. Each has two runs with equal observations. |
| The 15 minutes of a PUT, and an immutable file that is uploaded twice | Confirmed as a trade: a rule exists, and costs a HEAD for each file. |
| A restore within 11 s, a second restore, or one that no member can notice | Confirmed. |
| A shorter outage lease after the loss of the control prefix | Confirmed. |
| A shorter outage lease after a restore of `ring.json` alone | Accepted as a trade, not as impossible: the record would cover it, and delay every restart of all workers. |
