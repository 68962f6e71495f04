# The upload after `munmap` repeated without end, kept its locks, or had no complete copy

**Found by** the tester of the mount (the endless upload), and the list of recorded bugs (the rest).

| How it showed | Cause | Fix |
|---|---|---|
| After some 500s and another client's write, `flock` gave `EAGAIN` and `rename` `EIO` for good | After an unknown outcome, a conflict was reported as the earlier error, which the retry loop took for an outage | That conflict has its own error, which is not transient |
| Other lockers hung for a whole outage | The locks ended with the last attempt | They end after the first. The next holder joins the same file, so it sees the changes. |
| The saved copy had only the changed pages | The file was downloaded at the first write-back, when its version could be gone | The first page fault downloads it, and fails with `SIGBUS`. That deleted `repairSpoolLocked` and the file of unapplied pages. |

**Mistake.** With the locks released, the tester's script reached its `rename` between two attempts, and that failed with the mapping's conflict. A rename now treats a released file like a killed job's: it moves the other client's version.

**Tests.** `TestNamespace/conflict-after-outage-after-close`, `lock-during-outage-after-close`, and the assertions of `TestKnownIssuesOfMount/refused-mapping-after-close` fail without the fix. The tester's script holds.
`kill-during-write-back` waited for the late download, and now holds the write-back behind another process's upload.

**Cost.** A mapping of a file that is open for writing downloads all of it, even to read one page. The first byte of a cached file of 128 MiB took 0.18, 0.16 and 0.36 s, against 0.08, 0.08 and 0.11 s.

**Open.** `munmap` cannot report a conflict or a refusal. The content is then in `--spool-dir` and [the trash](mount-dropped-content-was-lost.md). If the spool's own disk fails a write-back, only the log names the file:
the partial copy that 0.2.0 tried then was on the same disk.
