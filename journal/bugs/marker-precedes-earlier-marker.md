# A failed copy had written the later commit markers of its directory

**Found by** the tester of the clients.

**How it showed.** The copy of Delta commit 2 of 5 failed, and the destination had commit 4 after a gap. Likewise it had `trainer_state.json` without the model's index.

**Cause.** The markers of one directory and kind had one stage, whose copies run concurrently.

**Fix** (`groupForWriting` in `internal/cli/transfer/markers.go`). The last 32 of them by name are written one after another, and after the others. Directories still proceed in parallel.
The order of Last-Modified was rejected: it has whole seconds, and an earlier parallel copy has scrambled it.

**Test.** All 6 cases of `TestMarkersOfOneDirectoryAreWrittenInOrder` failed without the fix. The tester's script holds.

**Cost.** Up to 32 more copies in sequence for each stage.

**Open at first.** A gap among the earlier markers was still possible. Ordering all of them makes the copy of a long log, or of a directory in which each file has a marker, sequential:
32 times as long. A reader of a log starts at its last checkpoint, so it meets such a gap only if that is over 32 commits old, or when it asks for an old version.

## Unpadded numbers

The tester of this fix copied Iceberg's `v1` to `v12.metadata.json`. The copy failed at `v5`, and the destination had 1 to 4 and 10 to 12, because names were compared as bytes.
Numbers in names now compare by value, also in Python's `put` and `get` of a tree. The cases with 12 commits, and `test_put_stores_unpadded_markers_in_numeric_order`, failed before. The tester's script holds.

## Hexadecimal numbers

The tester of the numeric order copied `0008.done` to `000b.done`. The copy failed at `0009`, and the destination had `000a` and `000b`, whose digits have the value 0. In Python's `put`, that was new with the numeric order.
The markers of a directory and stage now compare as text if their names have equal lengths. The cases with 11 commits, and `test_put_stores_markers_in_order`, failed before. Both cases of the tester's script hold.

Beside a marker of another length, such as `summary.done`, they still compared by their decimal digits. A number is now padded only if another name has a number of another width after the same prefix (`getSortKeys`, and
`_get_sort_keys` in Python). `TestMarkersAreGroupedInTheOrderOfTheirNumbers` and `test_put_orders_hexadecimal_markers_beside_a_longer_name` failed before.

A first attempt let names that differ only in hexadecimal digits swap their positions. Its test showed that this put `10` before `2` among `1a`, `1b`, `2` and `10`.
Those names are also valid as unpadded hexadecimal numbers, in another order, so no rule is right for both. They keep the decimal order, which the manual states.

## More than 32 markers

**Fix.** The limit is gone: no two markers of one directory and stage are written concurrently. The three cases of `TestMarkersOfOneDirectoryAreWrittenInOrder` with 40 commits now assert that, and failed before.

**Cost.** One run each, with three workers on busy cores, a store latency of 20 ms, and a `.crc` file beside each commit:

| Transfer | Commits | Before | After |
|---|---|---|---|
| `cp` in Python | 1,000 | 7.7 s | 57.6 s |
| `mv` in Python | 1,000 | 19.3 s | 94.5 s |
| `ringcache cp -r` within the store | 300 | 4.4 s | 21.5 s |
| The same, download | 300 | 4.4 s | 17.7 s |
| The same, upload | 300 | 1.8 s | 9.7 s |
| `rename` on a mount | 300 | 11.8 s | 30.6 s |

It also costs availability. A copy [fails if a listed marker is rewritten](marker-of-an-unlisted-run.md) before its turn, and that interval is now longer. With 300 commits and `_last_checkpoint` rewritten after 12 s,
Python's `cp` had finished in 4.7 s. Now it raises `VersionChangedError` after 17 s, with everything copied but that file. The rename of a long log also holds the mount's other requests under it for longer.
