# A rename or an append stored the partial file of a killed job that a launcher had started

**Found by** the tester of the mount's fixes, 3 of 3 times in each of six cases. A launcher opens a file with `O_TRUNC`, starts a job and closes its own descriptor. The job is killed and leaves
idle children. After a rerun on another mount, `mv` or `>>` stored the partial bytes over the rerun's.

**Cause.** The [earlier](orphan-kept-a-killed-overwrite-attached.md) [fixes](mount-killed-job-stores-partial-file.md) each recognized one more sequence of kills after which a job is dead. In
every other sequence, any rename or open could use the job's right to replace any version. Here the opener was never killed.

**Fix** (`restrictKilledOverwrites` in `internal/cli/fuse/close.go`). That right no longer depends on whether the job is dead. Once a signal has ended any holder of an open, a rename, a new open for writing
or a reader's `fsync` makes its upload conditional on the version that it was opened on. An opener that has closed its descriptors also counts as killed with its job,
since the condition does not detect a rerun that stores the previous bytes.

**Not chosen.** The same rule without a kill. A live program that renames its file before closing it would lose to a direct write that preceded its open and that the cache had not found.

**Test.** `TestNamespace/killed-job-of-launcher` failed before the fix. The tester's script holds in all eight variants.

**Cost.** If a process of a live job was killed, one of those calls followed, and another client writes the path, the job's `close` gives `ESTALE` instead of winning. The close of a killed
process searches the opener's descriptors if a writer has unstored changes.

**An earlier appender, fixed.** The tester of the follow-up fixes showed, 3 of 3 times, that the `close` of an append that was opened before the kill still stored the partial bytes over a rerun's. A `close` or `fsync`
now restricts the other opens too, and fails with `ESTALE`. `TestNamespace/earlier-appender` failed before that, and the tester's script holds.

**An earlier direct write, partly fixed.** The same tester showed that the restriction fails a live program that has terminated a process pool, if a direct write preceded its open. An `O_TRUNC` open takes its base from the cache,
so the condition names an outdated version. The call gives `ESTALE` and stores nothing.

The kill of a process without unstored writes now restricts nothing while the opener keeps the descriptor (`recordKillLocked`), since the opener's own `close` would replace any version anyway. The restriction starts if the opener
closes its descriptor or is killed. `TestNamespace/undiscovered-overwrite` failed before that, `launcher-closes-after-kill` guards the late start, and the tester's script holds in both modes. It costs a search of the
opener's descriptors at each such kill.

The failure remains if the killed child had written, or if a launcher closed its descriptor only after the job's first write (`TestKnownIssuesOfMount/undiscovered-version-and-killed-writer`). A sync at each open with `O_TRUNC`
was not chosen: it adds a store request to every overwrite, and fails the open during an outage that the `close` would have outlasted.

**A bug of that fix.** The tester of these fixes killed a child that had written through a mapping, which counted as idle. In a mapped file every killed holder now counts as a writer. `TestNamespace/killed-mapping-writer` failed before that.
