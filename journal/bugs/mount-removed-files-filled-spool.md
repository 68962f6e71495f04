# Copies of removed files filled the spool directory

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** Removing four open files of 24 MiB left 28 of 100 MiB in `--spool-dir`, and a write of 50 MiB got `ENOSPC`. Release 0.2.0 did not have this bug.

**Cause.** Each copy could take half of the free space, so several took nearly all.

**Fix.** The copies together must leave as much free as they take. A download in progress counts with its whole size, so concurrent removals cannot each use the same space.

**Test.** `TestDroppedContent/full-spool` fails without the fix, and also requires that closed copies no longer count. In the tester's script, 52 MiB stay free. No test has concurrent removals.

**Cost.** The readers of further files get no copy, as in 0.2.0.
