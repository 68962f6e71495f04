# A second open stored half of an immutable file

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** The `truncate` command stored an immutable file that another process was still writing, whose next write got `EACCES`. Release 0.2.0 has this bug too.

**Cause.** The command calls `open`, `ftruncate` and `close`. Only `truncate` by path was refused, and a close ignored the file's other opens. So `echo x >> file` did the same.

**Fix.** An `ftruncate` through an open without changes gets `EACCES`, as its `fsync` does. A close leaves an immutable file to another open that has changes and is certain to be closed:
one of its writers has yet to close it, or it has had no close at all. The first open then gives up its changes, or its RELEASE would store the file. The rule needs no `/proc`.

**Tests.** `TestDroppedContent/truncate-command` and `second-writer` fail without the fix, and the tester's script holds.

**Cost.** The kill of the last writer dropped the other's bytes too, until [a later fix](mount-kill-dropped-closed-immutable-file.md). That is still so for processes that share an open.
