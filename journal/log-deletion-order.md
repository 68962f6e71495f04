# The order in which a log's commits are deleted

## Problem

A move, `rm -r` and Python's `rm` deleted all commit markers of one stage in parallel. If two of a table's commits could not be deleted,
the ones between them were gone, and the log had gaps (W8; [the first report](bugs/failed-deletion-leaves-gaps-in-log.md)).

## Options

| Option | Verdict |
|---|---|
| Newest first, the exact reverse of the copy | Rejected. In the design's experiment, deltalake 1.5 silently returned an older table from a log without its newest commits, and gave an error for one without its oldest. |
| **Oldest first, one at a time, up to the first failure** | Chosen. `groupForDeleting` reverses the stages but keeps the copy's order within each. Different directories still run in parallel. |
| Only for the patterns of real logs | Not built. The cluster's patterns are the operator's, so nothing says which of them are logs. The copy makes no such distinction either. |

The cost is one delete's latency for each marker of a directory. That included thousands of per-file markers such as `part-N.done`, which [are now exempt](bugs/check-of-the-delete-guard.md#markers).

`TestMover/leaves_no_gap_in_a_log_after_a_failed_{move,deletion,rm}` deny the deletes of commits 1 and 3, and expect exactly commit 0 to be gone.
All three failed without the change.
