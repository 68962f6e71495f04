# Check of the mount's closes, mappings and lookups

By a model that did not write the change. Real programs ran on a mount in the host's PID namespace and on one in its own ("sidecar"); the kill, rotation and tool cases also ran on ext4.
The rule: after each case the previous or the new version is whole, at its path or in the trash, and a close that returned 0 is in the store.

## Found and fixed

Each test was seen to fail without its fix.

| Steps | Got | Cause | Test |
|---|---|---|---|
| On the host, kill `{ a; b; } > f` after `a`, or a program after `numpy.save(file, ...)` or `numpy.memmap(f, mode="w+")` | A partial file and **no copy**, as at `e32fee3`. A sidecar kept one. | Every close of a non-empty file by a live, visible process counted as intended. numpy closes a duplicate. | `TestWritePath//kill-after-early-close` |
| Mount B stats checkpoint 1 while A writes it. A then writes 2 and 3. `ls -t` on B | `1 3 2`, against ext4's `3 2 1`: a rotation **deletes the newest**. `e32fee3` gave ties. | A renamed or deleted file, a new subdirectory, or a file added within the same second dated from the `stat` that found it | `TestNamespace/rotation-across-mounts` |
| SIGTERM, then the last `munmap`, or a rename of a mapped file | Changes only in a saved file, with status 1; `EBUSY` | The detached mount ended before the RELEASE, and the write-back child used the mount point | `TestNamespace/mapping-during-shutdown` |
| One `ExpiredToken` for the listing of a lookup (N6) | The checkpoint's `open` gave `EIO` | The worker renewed its credentials, but did not repeat the read | `TestNamespace/checkpoint-after-rejection`, `TestCredentialsThatTheStoreFindsExpiredAreRenewed` |

**Early close.** An upload that drops stored bytes now retains them, unless the closer is the opener, has no other descriptor, and no mapping was used. That reuses the search of one process, and can only add a copy.
Rejected on paper: the search of all processes at every overwrite, which reads all of `/proc` three times; and always retaining, which doubles the time of every overwrite.
20 plain overwrites took 1.21, 1.10 and 1.31 s, against 1.22, 1.20 and 1.47 s at `e32fee3`. 20 redirections by dash, whose shell keeps the descriptor, took 2.66, 2.25 and 2.55 s, against 1.90, 1.96 and 2.23 s.
An opener that writes, closes its last descriptor and leaves the rest to a child or an untouched mapping still gets no copy.
I changed the expectation of `copies-to-trash` for the close of a duplicate from 0 copies to 1, and added the case without a duplicate.

**Directory times.** This departs from C6 rule 2. A change now gets the latest time that is known to precede it: the previous `stat`, the newest Last-Modified, or the first key of a subdirectory. A deletion can so seem older
than it is. That risks a cleanup by age of a directory whose files are all that old, which is the lesser harm.

**A wrong guess.** I first reported 200 with `SlowDown` as failing. The emulator's `error-in-body` ignores `code` and always sends `InternalError`. The test uses status 500 with that code, which is how the SDK reports such a body.
Likewise, `ExpiredToken` for only the data prefix made the mount give up a mapping, since the worker's control HEAD succeeded. With the token expired everywhere for 8 s, the changes were stored.

## What held

- Kills beside a rerun, `torch.save`, SQLite killed inside a transaction in both journal modes and read on another mount, git, tar, rsync, `sed -i`, and the rename of a directory with five dirty mappings and an open WAL database.
- `munmap` during 6 s of dropped requests, 503 or lost responses. SIGKILL of the mount with unsent changes or during a write-back kept the previous version, and nothing hung.
- 100 s of renames, appends and overwrites on both mounts, with 9 killed and 3 paused workers and failing or lost writes: 2,478 calls succeeded and 61 gave `EIO`. After each, the store held an allowed version, and after each success that one.
  The repetition after the last fix had 2,590 and 65, and no violation either.
- The differential test with the seeds 7001 to 7012 before the fixes, and 8001 to 8006 after them. Two earlier runs of the latter failed, on a full disk and in the build.
- All 19 `mount` scripts and the 6 `leads` with a mount, before and after. Passed descriptors were checked only by the existing tests.
- Lookups are no slower, so the `ordered` audit needs no fix for them; I did not run it. 16 threads created 11.1, 12.3 and 11.4 files a second in one directory, against 12.0, 11.3 and 10.7 at `e32fee3`.
  Unlinks, which also hold the directory's lock, fell from 23, 25 and 20 a second to 15, 16 and 15, probably by the trash's HEAD.

## Verdicts

| Row | Verdict |
|---|---|
| L8, open for a refused mapping | Confirmed. The kernel sends RELEASE after `munmap` has returned. The saved file has the content. |
| L18, assumption | Confirmed. A tagged rewrite of equal bytes during a held append lost its tag. No condition covers tags, and after the PUT the old ones cannot be read. `docs/consistency.md` states it. |
| W14, open for a deletion before the first `stat` | Confirmed: the store keeps no trace |
| W14, open from 1,000 entries | Confirmed, but **as a known issue, not a limit.** Such directories sort in the order of their stats, even on the mount that wrote them, so a rotation by time can delete `step-1000` and keep `step-900`. The same holds for a directory whose listing fails. Marked in `TestKnownIssuesOfMount/rotation-of-large-checkpoints`. A higher limit would make each `stat` of a growing directory list many pages. |

| Changed fault test | Verdict |
|---|---|
| `failed-overwrite`, `emptying`, `emptying-beside-holder`, `killed-creator`, `killed-writer` | As strict on the host. In a sidecar, rule 13 orders the change, and the copy is restored and compared. |
| `close-after-killed-parent` | Ordered by rule 13's flag. It gained the case without a conflict. |
| `rename-of-live-job` | Ordered by Failures 7. The job's own rename is still refused, and its close reports the loss. |
| `outage-after-close` | Stricter, but it no longer runs in a sidecar. My outages during `munmap` did. |
| `differential` | The early emptying and the lock refusals are ordered by rule 13 and C4, and are allowed only under their conditions. It is stricter about the last close. |
| `equal-version`, `equal-append-before-lost-reply` | As strict: each still reaches an unknown outcome beside another client's equal bytes, with the same assertions |
| `misses-during-outage`, `mkdir-with-slow-store`, `TestProbeOfSlowStoreFails` | Ordered by C6 rule 1. The first now also requires hits during the outage, and the right answer after it. |
| `append-with-unreadable-tags` (deleted) | `unreadable-tags` is stricter: a 403 used to let the append through |
| `tag-check-after-failed-removal` (deleted) | Needless: the worker reads the tags at each upload, whatever the mount has downloaded |
