# A dead job's partial file replaced a later write, through its idle orphans

**Found by** the second tester of the mount's fixes. It came with the rule that a kill discards nothing while another process holds the descriptor.

**How it showed.** A job was killed during an overwrite, and its pool's workers stayed. After a rerun on another mount, `mv`, `>>` or `sync` on
the first mount stored the dead job's rows over the complete file.

**Cause.** The path still named the unfinished file, as an overwrite of any version, so every other open, `fsync` and rename uploaded it.

**Fix.** Once the opener is killed and no process that has written is left, the path no longer names the file. A remaining holder can still store
it with its own `close` or `fsync`.

**Test.** `TestWritePath/same_PID_namespace/orphan-of-killed-overwriter`, which failed before. It has the order that `killed-overwriter` had lost. The
tester's four variants hold.

**Cost.** It caused [a bug for a holder that goes on writing](mount-writing-orphan-replaces-append.md).
