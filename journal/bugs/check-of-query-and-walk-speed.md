# Check of extents, the arena's holes, Python's small requests and the mount's walks

A tester who had not written them ran them as separate processes on the emulator, beside d893da3a.

**Found.** [Extents evict the queried columns](extents-evict-queried-columns.md), and [concurrent globs exhaust descriptors](concurrent-globs-exhaust-descriptors.md). Both are new.

**Held.**

| Area | Tried |
|---|---|
| Extents and page writes | Ranges at page, block and extent boundaries beside direct replacements: on workers of 384 MiB, on workers of 256 MiB in two zones (peak 250 MiB), and with 100 ms for each disk write. No byte was wrong |
| The arena | Three passes over 6,400 files of 7 to 600 KiB, twice the memory, beside overwrites. Peak 468 MiB of 512, against 465 |
| `find` and `glob` | Keys with empty components, dots, wildcards and schemes gave the results of d893da3a. 40 directories of 6,000 files were complete, also in strict mode |
| Kept responses | 18,000 random seeks and reads of five kinds, a third of them after an overwrite, and a checkpoint load of 200 tensors |
| Faults | A denied listing of any of four siblings failed the glob. 1,065 globs and 3,100 column queries were right across the kill of a worker |
| A mount, after stats and then direct writes | First listings (mount, CLI, S3, and one of three pages), lookups, `mkdir`, `rmdir`, a rename, and the time of a directory that was polled while absent or has a marker |
| `rm -r` on a mount | Each file was in the store or in the trash, also beside a direct writer |

The stated cost showed: a repeated `stat` of a new directory missed a direct write, and a direct delete, for 22 s.

**The stream's one failed read** did not repeat in ten runs with its seed. Its client gives up after five restarts. Some restarts are 412 `ObjectChanged` for a footer that it reads without a HEAD, as in 0.2.0.
That could add up to five, but was not shown to.

**Not run.** Pins, TLS, and DuckDB itself.

**Changed tests.** `TestColumnReadsFetchOnlyTheirPages` keeps each count, and clearing the credit follows from the change.
`TestRequestsOfTreeWalk` has the same walk and limit on HEADs, and adds one on LISTs. Its rule is justified, since R4 permits the extra HEAD. It is weaker in one respect: no test now counts a walk's HEADs under the default rule.
Four walks under that rule took 22 or 23 HEADs, including the lookups of two ancestors, and 45 to 47 LISTs.
