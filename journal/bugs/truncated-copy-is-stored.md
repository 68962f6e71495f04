# A failed copy in Go, or an interrupted pipe, stored a truncated object

**Found by** the tester of the open leads.

**How it showed.** After a failed `io.Copy(writer, file)`, a deferred `Close` stored the first MiB. Ctrl-C on `producer | ringcache cp - PATH` stored the cut stream in 22 of 4,500 tries.

**Cause.** `io.Copy` prefers `File.WriteTo`, so the writer never saw the failure. The producer's EOF could overtake the signal that cancels `cp`.

**Fix.** `WriteTo` and `WriteRangeTo` abort a `*Writer`. An upload from a pipe waits for the signal in ten steps of 10 ms, so that a stall of the process does not use the wait up.

**Tests.** `TestFailedCopyFromAFileStoresNothing` fails on the previous release, and `TestSignalShortlyAfterTheEndOfAPipeFailsItsRead` without the wait. The tester's cases hold, the pipeline in 1,500 of 1,500 tries.

**Cost.** 100 ms per upload from a pipe.

**What remains.** A producer that dies alone gives the same EOF as one that has finished.
