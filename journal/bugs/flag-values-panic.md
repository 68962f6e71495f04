# A tiny staleness bound, or an ID that is not UTF-8, made a worker panic

**Found by** the tester of coherence and the tester of the operator's tools.

**How it showed.** With `--staleness-bound 1ns`, the first listing ended two of three workers with a division by zero. With a byte that
is not UTF-8 in `--id`, the worker panicked while it registered its metrics.

**Cause.** The poll interval is at most a fifteenth of the bound, and a label's value must be UTF-8. Neither flag was checked for that.

**Fix.** A worker refuses a bound under 1 ms, and an ID or a zone that is not UTF-8. The ring document's JSON would have changed such a zone.
The tester's script expects workers that start, so it now ends at that refusal.

**Test.** `TestWorkerRejectsFlagValues` in `cmd/ringcache`.

**Cost.** Bounds from 15 ns to 1 ms worked before, and are refused.
