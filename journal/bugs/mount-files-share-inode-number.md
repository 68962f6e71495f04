# Two files on the mount share an inode number (open)

**Found by** the differential test with 20 seeds, at `ce83fa75`. Of 240 cases, `directory-seed-8` failed in the mount's PID namespace: the last `close` of an emptied file
returned while the store still held the old bytes. The failure depends on timing. That seed passed once alone, and failed 28 of 50 runs of a build that logged each close.

**Cause.** An inode number is a hash of the path and the fingerprint, whose Last-Modified has whole seconds. A file that is open for writing keeps its number through a rename.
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

**Test.** `TestKnownIssuesOfMount/inode-number-after-rotation` is marked as expected to fail. The differential test is unchanged, so its seed 8 can fail. The default seeds are 1 to 4.
