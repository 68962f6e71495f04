# A failed deletion leaves gaps in a table's log (open)

**Found by** the fixer of [the order of copied markers](marker-precedes-earlier-marker.md), by reading the code.

**How it shows.** The store denies the deletion of Delta commits 1 and 3 of 5. A move or `rm -r` fails, and has deleted commit 2. The data files stay, and a move's destination is complete.

**Cause.** The markers of one directory and stage are deleted concurrently (`runDeletions` and `walkMarkersFirst` in `internal/cli/transfer`).

**Not fixed.** No fix was attempted. Deleting the groups of `groupForWriting` in reverse would close the gaps, but it makes the deletion of a log sequential, as it made its copy: 58 s instead of 8 s for 1,000 commits.
A move would also check the directory's higher markers once per commit instead of once per 32.

**Tests.** `TestMover/known_issue:_leaves_no_gap_in_a_log_after_a_failed_move` and `_rm` are expected to fail.
