# A kill dropped a log, and publishes a new checkpoint

**Found by** the tester who checked the fixes of the mount's closes. The dropped log was never released.

**How it showed.** LevelDB, killed after 100 writes without sync, reopened with none, and `job | tee log` left no file after Ctrl-C. The bytes were in the trash. Release 0.2.0 stored them.

**Cause.** [A fix](mount-killed-writer-publishes-new-file.md) made a killed writer publish no new file. A log has the same calls as a checkpoint, and needs the opposite result:

| Calls before the kill | Needs the file stored | Needs the file absent |
|---|---|---|
| `open(O_WRONLY\|O_CREAT\|O_TRUNC)`, `write` | LevelDB's log, `tee` | A checkpoint that is written with `open(path, "wb")` |
| The same `open`, `dup2` to descriptor 1, `close` of the first, `write` | A script after `exec > log` | `dd of=image` |

**Rules that would serve both,** by reading. None was built.

| Rule | Why it fails |
|---|---|
| The signal | SIGINT and SIGPIPE also end a checkpoint's writer, and SIGKILL ends LevelDB. |
| A name, a lock that the process holds, the size of the writes, an `exec` before them | Each guesses the intent. A lock would save LevelDB, but no `tee`, and no file of metrics. |
| An `fsync` of the directory makes its new entries count as stored | LevelDB sends one only with a change of its manifest, so each new log has a period without it. `tee` sends none. |
| Keep the file on its own mount, as a page cache would, and store it at the next open | A job that resumes on that host still reads the partial checkpoint, and a database that restarts on another still opens empty. Both bugs remain, and a file that was listed for days vanishes at the unmount. |

**So one side has to lose.**

| | Drop the file | Store the file |
|---|---|---|
| Harm | Acknowledged records are gone, with no error. The trash has them until it expires. | A partial file is visible. No stored byte is replaced. |
| Programs that it harms | Those that are correct on a local disk. A library's user cannot change its flags. | Those that a kill harms on a local disk too. A temporary name and a rename avoid it. |
| The manual of 0.2.0 | Broken: it says that a killed writer's new file is stored. | Kept |
| Like | An aborted upload to the store | A local disk |
| What a reader can rely on | Little: `dd`, a redirection, an exception and a sidecar all published a partial file anyway. | The same |

The loss is worse than the bug whose fix caused it, so that part of the fix is undone.

**Fix.** A kill stores the bytes of a new or empty file, if no other client has written the path. It still publishes nothing where no guess is needed: over stored bytes, under an immutable rule,
for a commit marker, whose existence says that a directory is complete, and for a file without bytes. Other clients still see no empty version at the start of `command > new`.

**Tests.** `TestKilledWriters/new-file`, `killed-child` and `orphan` fail without the fix, and the differential test requires the new rule. `unfinished-file` and `new-file-after-rerun` guard its limits.
The tester's scripts with LevelDB and `tee` hold.

**Open.** A killed writer publishes a partial new file, as in 0.2.0: `TestKnownIssuesOfDroppedContent/killed-checkpoint` and `killed-dd`. A killed `tee` over an existing log keeps the old one, also as in 0.2.0.
