# A killed writer published a partial new file

The rule for kills below [lost the logs of killed programs](mount-kill-cannot-tell-log-from-checkpoint.md). It now covers only commit markers and files without bytes, and the bug is open again for other new files.

**Found by** the tester of the recorded suspicions. The empty first version was known from a flaky test.

**How it showed.** SIGKILL before any `close` left `first half, ` in the store, although the mount had seen the kill. Other clients also saw an empty version
at the start of `command > new`, or once the writer started a subprocess, whose copy of the descriptor is closed.

**Cause.** The close machine held back only what would replace stored bytes. An absent or empty previous version counted as nothing to protect.

**Fix.** A creation is unfinished until its first close, as an overwrite is (`truncationCreated`), and a close of the still empty file waits for a later one that `/proc` shows.
Unlike an overwrite, the file stays visible on its mount, also after the kill of a child, since its parent may rename it next. A creation with `O_EXCL` is still stored at its
opener's first close, because `set -C; exec 3> lock` needs that result. The bytes of a killed writer [go to the trash](mount-dropped-content-was-lost.md).

**Where this departs from the decision** that a killed writer publishes nothing. A file that is created with `O_APPEND` or `O_RDWR`, and without `O_TRUNC` or `O_EXCL`, is stored as before.
A kill stores the changes in place of a database. SQLite with `synchronous=OFF` never syncs its new journal, so dropping that would leave half a transaction without the means to undo it.
With the exception, such a kill left a journal of 3 MB, and the next connection had all 3,000 old rows. A log that is opened for appending is valid at every length.
A log that its program opens with `O_TRUNC` and never syncs is now only in the trash after a kill.

**Mistake.** My first version searched all of `/proc` at the close of every new, empty file. With 450 processes, 20 such files took 4.0 s instead of 1.3 s. That close now searches only the opener and the closer.
So a descriptor that only a third process holds still gets an empty version.
One of 160 further differential runs then found that the search took a reader's descriptor for a duplicate of a creation with `O_RDONLY`, whose last close stored nothing. Such a search is now undetermined.

**Tests.** `TestKilledWriters`: `new-file`, `after-subprocess`, `redirection`, `killed-child` and `orphan` fail without the fix, and `log-and-journal` guards the exception. The differential test
now requires the new rule. The tester's script holds.

**Cost.** Three alternating runs of 20 files each, on three cores of a busy machine:

| | 0.2.0 | Now |
|---|---|---|
| `open` and `close` of a new, empty file | 1.40, 1.28, 1.26 s | 1.31, 1.34, 1.26 s |
| `command > new` | 2.28, 2.32, 2.33 s | 1.89, 1.99, 1.82 s |
| `: > new`, which searches all processes | 1.29, 1.30, 1.85 s | 2.96, 2.99, 3.10 s |

## Open

| Case | Two histories with equal observations | Marked test in `TestKilledWriters` |
|---|---|---|
| The writer is outside the mount's PID namespace | A process writes and exits, or writes and is killed. Both send one FLUSH from PID 0. [A wait for INTERRUPT](../mount-close.md) was tried earlier, and missed crashes and kills after a write. | `known-issue-unseen-kill` |
| Such a writer closes a duplicate of an immutable file, and writes more | That close is the last, or is not. Leaving the upload to the RELEASE would let the last `close` succeed and the upload fail. | `known-issue-unseen-duplicate` |
| A killed `command > file` replaces a rerun's output that equals the earlier version | The store has the earlier version, or an equal one of the same second, or of a moment during the PUT. Its conditions compare only ETags. Never storing a killed command's output would fix it, and hide the log of every killed job. The rerun's bytes are in the trash. | `known-issue-equal-rerun` |
