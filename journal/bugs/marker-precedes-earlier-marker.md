# A failed copy had written the later commit markers of its directory (partly open)

**Found by** the tester of the clients.

**How it showed.** The copy of Delta commit 2 of 5 failed, and the destination had commit 4 after a gap. Likewise it had `trainer_state.json` without the model's index.

**Cause.** The markers of one directory and kind had one stage, whose copies run concurrently.

**Fix** (`groupForWriting` in `internal/cli/transfer/markers.go`). The last 32 of them by name are written one after another, and after the others. Directories still proceed in parallel.
The order of Last-Modified was rejected: it has whole seconds, and an earlier parallel copy has scrambled it.

**Test.** All 6 cases of `TestMarkersOfOneDirectoryAreWrittenInOrder` failed without the fix. The tester's script holds.

**Cost.** Up to 32 more copies in sequence for each stage.

**What remains.** A gap among the earlier markers is still possible, and the cases with 40 commits are expected to fail. Ordering all of them would make the copy of a long log, or of a directory in which each file has a marker, sequential:
32 times as long. A reader of a log starts at its last checkpoint, so it meets such a gap only if that is over 32 commits old, or when it asks for an old version.

## Unpadded numbers

The tester of this fix copied Iceberg's `v1` to `v12.metadata.json`. The copy failed at `v5`, and the destination had 1 to 4 and 10 to 12, because names were compared as bytes.
Numbers in names now compare by value, also in Python's `put` and `get` of a tree. The cases with 12 commits, and `test_put_stores_unpadded_markers_in_numeric_order`, failed before. The tester's script holds.

## Hexadecimal numbers

The tester of the numeric order copied `0008.done` to `000b.done`. The copy failed at `0009`, and the destination had `000a` and `000b`, whose digits have the value 0. In Python's `put`, that was new with the numeric order.
The markers of a directory and stage now compare as text if their names have equal lengths. The cases with 11 commits, and `test_put_stores_markers_in_order`, failed before. Both cases of the tester's script hold.
Hexadecimal names beside a marker of the same stage and another length still compare by their decimal digits.
