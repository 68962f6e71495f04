# Check of 0.1.0's tests, the mount's `mkdir` and admission in a takeover

By a model that wrote none of these changes. All runs used three cores of a busy machine.

## 0.1.0's tests against 0.2.0

The tests are those of e32fee3. None of the failures is a loss or a new wrong answer. Three effects were missing from the changelog.

| Mount test | Cause | Verdict |
|---|---|---|
| `equal-append-before-lost-reply` | The worker refuses an append to a replaced version before its PUT, for which the test waits. `fsync` and `close` give `ESTALE`, and the other client's bytes stay (3 runs). | Internals. 0.1.0 documents that error too. |
| `outage-after-close` in a sidecar | The `close` now stores the empty file itself, so it reports the store's failure as `EIO`. The previous version stays (3 runs). | Changelog: "every `close` stores the file" |
| `mapping-after-close`, which hung the earlier run | It waits for the file's lock in an outage that it never ends. The mount now repeats the upload and keeps the lock. After an outage of twice `--timeout`, the change is stored (3 runs). | **Added to the changelog** |
| `rename-of-live-job` | An unrelated process's `rename` moves the stored version, and the job's `close` gives `ESTALE`. | **Added to the changelog** |
| `first-lookup-with-slow-store` | It holds listings forever, and gets `EIO` instead of `ENOENT`. | Changelog: "a lookup of an absent name waits" |
| Six other cases of `TestKnownIssuesOfMount` | They fail because their bug no longer shows. | Fixed bugs |
| Six more | They are still skipped: a crashed or killed writer in a sidecar (2), a descriptor in a socket's queue, a move that missed a direct write (2), and a writer without a lock beside a SQLite reader. | As in 0.1.0. The manual now has a rule for each. |

| Python tests without an evident cause | Cause | Verdict |
|---|---|---|
| 13: `*_leaves_the_copy_to_a_concurrent_reader`, `test_unclosed_file_is_discarded`, one case of `test_exit_inside_a_block` | They write through a local cache. The refusal was hidden by `pytest.warns`, by `suppress`, or by a patch of a private name that no longer ran the write. | Changelog: local caches are read-only |
| 5: `*_after_a_failure` | The read-ahead has fetched their 40 MiB before the fault. They pass with 80 MiB. | Internals |
| `test_move_that_has_copied_does_not_report_not_applied` | It skips a DeleteObject that is no longer sent. It passes without the skip. | Internals |
| `test_batch_takes_one_call` | Its replacement of `read_batch` lacks the argument `strict`. It passes with that. | Internals |

The changelog's remedy for local caches was incomplete. In 0.1.0, a write through `simplecache::` expired the local copy. A program that removes the prefix only from its writes
would read the old copy indefinitely. **The changelog now says to remove it from those reads too.**

## `mkdir` after an unanswered lookup

d4bd85fb holds: its test passes, as does the rest of `TestNamespace`. Its remainder stays a known issue. The kernel answers `EEXIST` by itself after a successful LOOKUP, and a LOOKUP
does not say whether a `mkdir` or a path walk has sent it. So a rule must treat both alike.

I built two rules. The test read `large/config`, and then five of 1,105 immutable files under `large/data/`. It held the store's requests for 32 s, and read the five again (one run each).

| Rule for a known directory whose lookup takes over 0.5 s | `mkdir` of a removed directory | Files readable on the mount | By a native client |
|---|---|---|---|
| Report it (kept) | `EEXIST` | 3 | 3 |
| Wait for `--timeout` | No `EEXIST` | 0 | 3 |
| Report it only if the cache has a key under it, else wait | No `EEXIST` | 0 | 3 |

Both rules end the mount's reads in an outage, once absences and listings have expired. That is too high a price for a `mkdir` that fails with the wrong error and changes nothing.
No existing case of `TestNamespace` noticed that loss. Two ways to identify the caller were not built:

- `/proc/TID/syscall` needs ptrace access and the same PID namespace, so the bug would remain in sidecars.
- `mkdir` holds the parent's lock, on which an entry invalidation would block. But so does every slow lookup in an outage, and a blocked notification could keep a killed mount from exiting.

A complete fix needs a request that asks whether the cache holds any extended key under a prefix.

## Found on the way: the outage lease omits small listings

My first version of that test had five files in the directory, and today's build read none of them. Nor did a native client, unless it had been their first reader.
A mount lists a directory when it looks it up. That listing's view answers the files' lookups, so they create no entries, and `IsExtensible` excludes a listing's view of under one page.
It expires with the staleness bound, and the next read needs the store. Reads wait or fail, and none is wrong. The two unreadable files above fit that too, but were not traced.

The fix changes the protocol's cost rules, so this is a known issue: `TestKnownIssueOutageLeaseOmitsSmallListedDirectory`. Without its listing, that test's reads succeed.

## Admission in a takeover (b9afa738)

**By reading, it cannot hang a call.** Every started call releases its slot after twice its target delay, also while it waits for the takeover. Each release starts or refuses waiting calls,
deferred calls have a timer, and a wait ends after 18 s.

`ringcache bench faults` ran five workers with 1 GiB, so with at most 4,096 waiting calls each. A closed loop looked up 2 billion files in a store that serves 24 requests at once.
The phases were `steady:8s,crash:18s,pause:22s,steady:10s`. "Without" is the same tree with that commit reverted. No run had a wrong answer or an unfinished call.

| Clients | Build | Successful stats a second | Slowest stat, s | Failed calls |
|---|---|---|---|---|
| 4,000 | Without | 944; 911; 951 | 17; 19; 21 | 0; 0; 1 |
| 4,000 | With | 949; 927; 954 | 20; 18; 23 | 0; 0; 0 |
| 10,000 | Without | 967; 967; 975 | 41; 40; 40 | 2,436; 10,378; 1,128 |
| 10,000 | With | 981; 882; 892 | 34; 32; 26 | 283; 174,652; 416,956 |
| 10,000 | With, and burst | 791; 757; 752; 740 | 27; 20; 23; 30 | 145,242; 206,287; 147,344; 125,396 |

The first two rows ran side by side, the next two alternated, and the last ran two at a time. Other tests shared the cores.

With 10,000 clients, a takeover can push one worker's queue over its bound. Before, the takeover emptied that queue into the store's. Now it overflows, and the worker refuses on arrival for
8 s at a time, in one run until the end, 30 s later. These clients send their next call at once, which inflates the count. That is the [documented bound](../../docs/operations/overload.md), but a takeover now reaches it sooner.

**A fix that failed.** I counted a takeover as a burst, which cannot overflow until 4 s after it. In the package's model that removed all 449 refusals of a short burst. On real processes
it only delayed them by 4 s (the row "burst"), so it was not committed.

`go run ./test/audit -scenario rolling -strict -all-interfaces -workers 5` once failed with this commit, with six refused reads while the ring had one or two members.
My one run of its first 140 s passed, so the cause is unproven. I did not repeat the CPU-bound overload for which the commit was made.
