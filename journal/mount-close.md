# Which close stores a file on the mount

## Problem

FUSE sends a FLUSH for every close, and says neither which is the last nor why the process closes. At `e32fee3` the mount filled the gaps from `/proc`, and had a
fallback for each case in which that gave no answer: a wait of 20 ms for INTERRUPT, and an upload from RELEASE, whose result nobody gets. The fallbacks were
four rows of lost data (L7, L8, L16, L17) and one needless failure (Failures 8). The logic was spread over ten booleans of `handle` and nine of `sharedFile`, and
had no test without a cluster.

## Options

| Option | Verdict |
|---|---|
| Every close stores, without `/proc` (C1). Prototyped earlier: 548 lines removed, 160 added | Rejected for closers that `/proc` shows. A killed overwriter would leave a partial file where readers see it, and the trash cannot hide that. |
| C1's rule 4: bind an overwrite to the store's version after 1 s without a change | Rejected on paper. It is a new time window, and a HEAD for each idle overwrite. |
| Keep what rests on an observation; without one, store at once and retain the replaced version | Chosen |

The rule: **a close stores the file or fails, unless a later close is certain.** Certain means a process with unstored writes (its lock owner, in any namespace), or a
descriptor that `/proc` shows. A search now has three results. Before, doubt counted as "a duplicate remains", which was L17.

`closemachine.go` is pure: `openState.close` and `planUpload`. It asks for a search by returning `actionSearch`. `/proc` is behind `processTable`.

| Before | Now |
|---|---|
| `hasChanges`, `isOverwriting` | `changeKind` |
| `closeError`, `isAbandoned` | `closePhase` |
| `hasSeenKill`, `hasKilledHolder`, `hasLostOpener`, `isOpenerKilled` | `jobState`. Each flag implied the one before it, so they were one ordered value. The last two are merged. |
| `isHidden`, `isEmptyingDeferred` | `truncationState` |
| `restrictKilledOverwrites`, at six call sites | Gone. From `jobLostWriter` on, every upload of the open requires the base. |
| The wait for INTERRUPT, `mayEmpty`, `wasChanged`, `tagError`, `tags.go` | Gone |

**Lines.** The commit removed 726 lines of product code and added 1,129; about 350 of each moved to `procfs.go` and `spool.go`, partly rewritten. So the mount did not shrink. The design's "548 removed" assumed
that `/proc` goes entirely. What was gained is that the decisions are tested in 0.2 s: 31 transitions, 12 upload plans, and the rules over all 737,280 combinations of inputs.

## Where this departs from the design

- **"The first store after a truncation" is not enough.** An unseen `command > f` stores an empty file first. If the job hangs, a rerun finishes, and the job is then killed, its second store replaces the
  rerun's checkpoint, which the worker has proven and would not copy. The same holds for a new path, whose previous version is "empty". So a later upload in doubt is conditional on the file's
  own base (`replaceBaseFirst`), and after a conflict is repeated with a copy. Retaining always would copy a log at each close by a child. Tests: `job-killed-after-rerun`, `killed-creator`.
- **A killed closer's upload also retains,** as does a rename of a file whose opener is unseen or whose job has lost a writer. Nobody certainly meant those.
- **One flag became four ordered states.** With one, the termination of a process pool would make the parent's `close` conditional.
- **The spool is copied at the first failure,** not after the refusal. That also covers a shutdown or a crash during the retries.
- **A refused mapping often has no spool.** The mount downloads a file at its first change, which for a mapping is the write-back, when the base may be gone. My first test found no saved file for that
  reason. The mount now keeps the changed pages in a sparse file. Downloading at the first page fault would cost every reader with `numpy.memmap(mode="r+")` the whole file. After an outage, the next
  upload downloads the base again and applies those pages. The write-back itself cannot wait, since `msync` sends the same WRITE and must not hang.

## Failures 6 and 7

Both concern kills that `/proc` shows, so the new contract does not fix them by itself, and requiring the base for the survivor's own close made row 6 wider.

| For row 6 | Verdict |
|---|---|
| A sync at every `O_TRUNC` open | A HEAD per written file, under the kernel's directory lock for a new one |
| The same in the background | It can observe a write that follows the open |
| Comparing Last-Modified with the open, by the store's clock | Needs a clock probe, and leaves 2 s |
| A sync at the first write by a process other than the opener, or the first mapped page | Chosen. Only then can one process be killed while another goes on, and that write could replace any version anyway. |

Row 7 follows from merging `hasLostOpener` and `isOpenerKilled`: an outsider's `rename` moves the stored version. The job's own `rename`, or its child's, still gets `ESTALE`, which is what
[the earlier bug](bugs/mount-rename-drops-live-job.md) needed.

## Mistakes

- After a killed idle child, the opener's last close counted as a launcher's, and so failed over an undiscovered version. That had been harmless while the open's own close kept its right. It now applies only to an opener without writes.
- I moved the RELEASE's upload to a goroutine, so that an outage cannot fill the kernel's 256 background slots. It read `in.Fh` after go-fuse had reused the request, and removed another file's handle. And an
  unmount no longer waited for it (`shutdown-after-munmap`). The first attempt is inside the request again.

## Cost

20 operations on small files, `up`'s default latency, three alternating runs on three busy cores. Copies to the trash are not among the requests.

| | `e32fee3` | Now | Store requests |
|---|---|---|---|
| `command > existing` | 1.85, 1.96, 1.93 s | 1.74, 2.38, 2.15 s | 60, 60 |
| `open("w")`, write, close | 1.15, 1.22, 1.16 s | 1.20, 1.46, 1.23 s | 40, 40 |
| `command > existing`, unseen | 1.85, 2.33, 2.11 s | 3.60, 4.43, 3.36 s | 60, 100, and 20 copies |
| `open("w")`, write, close, unseen | 1.10, 1.61, 1.20 s | 2.32, 2.58, 2.25 s | 40, 60, and 20 copies |

## What holds differently

All 19 scripts of `mount` and the six of `leads` that use a mount hold unchanged; none meets a refusal or needs the trash. They run in the mount's PID namespace.

In another namespace, the INTERRUPT wait kept the previous version after `SIGKILL` or `SIGTERM` before the first write, and RELEASE kept it during `command > f`. Both now store an empty file, as ext4 does, and the previous
version is in the trash. The bytes are as safe, for the retention; a reader can see the empty file. In exchange, a crash and a kill after a write, which lost the version, retain it too.

Fault tests that changed, for a second reader:

| Test | Change |
|---|---|
| `failed-overwrite`, `emptying`, `emptying-beside-holder`, `killed-creator`, `killed-writer` (now in `crashed-writer`) | In a sidecar they require the unfinished file and a restored copy, instead of the previous version. Otherwise they are as strict or stricter. |
| `close-after-killed-parent` | Requires `ESTALE` or `EEXIST` and the other client's version, instead of replacing it |
| `rename-of-live-job` | The job and its child make the refused rename. An outsider's succeeds, and the job's close fails. |
| `outage-after-close` | Outlasts three times `--timeout`, instead of five failures. Its emptying is now `failed-emptying`. |
| `differential` | Allows an early emptying in a sidecar, or beside another open in the same mode. It no longer waits for a last close's emptying. Seeds and workloads are the same. |
| `equal-version`, `equal-append-before-lost-reply` | The worker now refuses an append to a replaced version before its PUT, so the other client's write comes after the first failure, or while the PUT is held. |

## Every close is in doubt (second check)

By a model that wrote neither the design nor [its first check](bugs/check-of-the-mount.md). That check left one case, found by reading: the opener closes its last descriptor, and a child or a mapping without
a page fault writes the rest. I reproduced both, each also over a version that another client had stored after the open. All four left a partial file and no copy (`TestWritePath//kill-after-openers-last-close`).

| Option | Verdict |
|---|---|
| Search all processes, and the opener's `maps` | Rejected on paper. It still misses a descriptor in a socket's queue, another user's child, and a child's inherited mapping. |
| Copy at the first change after the close | Impossible: the close has replaced the version by then |
| Copy, and purge at a RELEASE without further changes | Rejected on paper. It saves storage but no time, and makes the mount delete from the trash. |
| No close counts as intended | Chosen |

So `causeClose`, `actionStoreInDoubt`, `isOpenersLast` and the search for a duplicate are gone, and a close plans its upload as in a sidecar. Only a request, such as `fsync` or `rename`, replaces a version without a copy.
This departs from rule 13. `/proc` now only holds uploads back; it never waives a copy.

**Cost.** 20 overwrites of small files, alternating with the previous build on one busy cluster: 2.27, 2.20 and 2.63 s, against 1.36, 1.39 and 1.10 s. 20 new files: 2.31, 2.36 and 2.44 s, against 2.40, 2.43 and 2.24 s.
A plain overwrite now also fails where the copy does, as for an archived object.

**Tests that I changed.** `copies-to-trash` requires a copy for a single close on the host too. `TestCloseTransitions` and `TestUploadPlans` each lost the row that had become a duplicate. The two invariants about
intended closes became one that allows no exception.

| The first check's change | Second reader's verdict |
|---|---|
| Copy at an early close | Right, but incomplete, as above. It also missed another client's version under a new file. |
| Directory times from evidence | Right. [Its remainder](mount-lookups.md#rotation-of-large-directories-second-check) is closed. |
| Mappings during a shutdown | Accepted, by reading. The reference to the root sends no request, is closed on exec, and is released when `Serve` returns. |
| Repeating a read after `ExpiredToken` | Accepted, by reading. Only reads are repeated, and `canRetry` bounds them. |
| `copies-to-trash` | As strict: it requires an exact count, and the case without a duplicate was kept |
| `TestCloseTransitions` | As strict, except that "retry after a failure" had lost its close by a child. That is restored. |
| `TestCredentialsThatTheStoreFindsExpiredAreRenewed` | Stricter: the first read must succeed, after exactly two retrievals |
