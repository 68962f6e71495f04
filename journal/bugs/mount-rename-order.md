# A rename on the mount copied a source twice, and published markers early

**Found by** the testers of the mount and of the open leads. A source that was overwritten during a directory rename was copied
again, over a destination that clients had read. A file that another mount moved back was lost under both names. `_SUCCESS`
appeared with 168 of 900 files.

**Cause.** The mount had its own procedure, with unconditional copies in map order.

**Fix.** It uses the [shared procedure](move-deletes-uncopied-version.md), and only moves its handles and locks itself.

**Tests.** `TestNamespace/write-during-rename` and `marker-last` failed before the fix. The scripts hold for the mount.

**Cost.** `mv` of one file sends 4 HEADs instead of 2, and took 202 ms instead of 144 on the emulator (one run of 20, on a
loaded machine).
