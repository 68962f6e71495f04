# Two files on the mount shared an inode number

**Found by** the differential test with 20 seeds, at `ce83fa75`. Of 240 cases, `directory-seed-8` failed in the mount's PID namespace: the last `close` of an emptied file
returned while the store still held the old bytes. The failure depends on timing. That seed passed once alone, and failed 28 of 50 runs of a build that logged each close.

**Cause**, before the fix. An inode number is a hash of the path and the fingerprint, whose Last-Modified has whole seconds. A file that is open for writing keeps its number through a rename.
If the old path gets the same bytes again, in the second in which the first version was stored, the new file has the same number. `getCurrentFileLocked` compares a number only
with the outdated files of its own path, and `fillAttributes` compares that of a version with none.

**Effects**, after `touch log`, an open of `log` for writing, `mv log log.1` and `touch log` within one second:

| Effect | `ce83fa75` | `e32fee3` | `ce83fa75`, with 1.1 s before the second `touch` |
|---|---|---|---|
| `log` and `log.1` have one device and inode number | 10 of 10 | 10 of 10 | 0 of 10 |
| `cmp` exits with 0 after different bytes of one length are written to each (one try) | Yes | Yes | No |
| The last `close` of the emptied `log.1` returns before the store has the empty file | 10 of 10 | 5 of 10 | 0 of 10 |

In the last row, the search of `/proc` takes a descriptor of the other file for a duplicate, and defers the truncation. The RELEASE then stores it: every try had the right bytes
in both objects 0.5 s later. No loss was seen.

**Wrong guess.** The trace shows a store fault just before the failure. It applied to the close of a reader, and had no part in it.

**Fix.** The node table already gives a new node the next free ID if an unlinked node of the same path and fingerprint remains. The inode number now includes that offset.
A file that is open for writing takes its number from the version's node, pins that node, and unlinks it once its own path or stored content changes. So the number stays
reserved until the last RELEASE, and a later file gets another node. A listing reports the same numbers.

**Rejected without a trial.** Skipping the numbers of open files at each lookup would change the new file's number when the old file is closed. A counter per path would never be freed.

**Limits.** A file with a nonzero offset can get another number once it is closed and its node has been evicted, after lookups of 65,536 other files. A directory's number is still
the hash of its path, so a removed directory that is open shares it with its successor.

**Test.** `TestNewFileAndOpenFileHaveDistinctInodeNumbers` has seven cases: readers and writers whose file is renamed or unlinked, and writers whose file is replaced, stored, or stored and
renamed. All seven fail without the fix. With it, the first and last effects above occur in 0 of 10 tries, and `cmp` exits with 1. The differential test is unchanged.

**Check**, at `78fe0361`, by a model that had not written the fix. The audit passed once each with `-all-interfaces -strict -rules -partitions` and `-scenario hardware`, as did tar, `cp -a`,
rsync, git and SQLite on a mount; 56,615 cycles of open, write, rename and unlink, with one worker killed and one paused, gave no shared number (6,702 of 7,411 before the fix) and no wrong bytes,
and resident memory leveled off near 195 MB. Two effects occur with and without the fix: in up to 0.2% of the cycles, a `stat` just after a new file's `close` still reports the open file's
number and time, and `tail -F` misses the lines of a writer that keeps the log open until after its rotation.
