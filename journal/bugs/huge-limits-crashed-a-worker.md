# Huge memory and disk limits crashed a worker

**Found by** the tester of the operator's tools.

**Symptom.** `--disk-limit 7EiB` or `--memory-limit 7EiB` ended in the Go runtime's `out of memory`.

**Cause.** Each tier allocates a table of segments in proportion to its limit.

**Fix.** A worker refuses a `--memory-limit` above 8 TiB and a `--disk-limit` above 1 PiB.

**Test.** `TestWorkerRejectsFlagValues` fails without the fix.

**Cost.** Those maximums.
