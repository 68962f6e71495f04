# Copies and moves overwrote their own sources and results

**Found by** the testers of the mount, of the clients and of the open leads.

**How it showed.** `cp -r export/data export` with an inner `data/` destroyed the outer files. `fs.mv(d, d)` moved every file into `d/d`. Two sources with one base
name left one file, and `mv` deleted both. Each call succeeded.

**Cause.** Each pair was submitted by itself, and the only check was for a destination inside the source.

**Fix.** All pairs are computed first, and `transfer.CheckPairs` refuses a destination that is a source or has two. That covers `cp` in all directions, and
fsspec's `cp`, `mv`, `get` and `put`. A move onto itself does nothing. Ordering the pairs would not help with a cycle or a repeated destination.

**Tests.** `TestCpLosesNothing` and `test_transfer_overwrites_no_source_or_result` fail on the previous release. The testers' cases hold, except that the Python one
does not expect the refusal of its move up by one level, and stops at it.

**Cost.** With several sources, or a copy into an ancestor, `cp` holds all pairs in memory and starts after the listing. A single tree still streams.
