# A failed copy in Go, or an interrupted pipe, stored a truncated object

**Found by** the tester of the open leads.

**How it showed.** After a failed `io.Copy(writer, file)`, a deferred `Close` stored the first MiB. Ctrl-C on `producer | ringcache cp - PATH` stored the cut stream in 22 of 4,500 tries.

**Cause.** `io.Copy` prefers `File.WriteTo`, so the writer never saw the failure. The producer's EOF could overtake the signal that cancels `cp`.

**Fix.** `WriteTo` and `WriteRangeTo` abort a `*Writer`. An upload from a pipe waits for the signal in ten steps of 10 ms, so that a stall of the process does not use the wait up.

**Tests.** `TestFailedCopyFromAFileStoresNothing` fails on the previous release, and `TestSignalShortlyAfterTheEndOfAPipeFailsItsRead` without the wait. The tester's cases hold, the pipeline in 1,500 of 1,500 tries.

**Cost.** 100 ms per upload from a pipe.

**What remains.** A producer that dies alone gives the same EOF as one that has finished.

## A source with its own WriteTo (open)

**Found by** the tester of the clients. `io.Copy(writer, decoder)` of a truncated zstd stream failed, and `Close` stored 393,216 of 1,048,576 bytes, although the manual said that a failed `io.Copy` aborts the writer.

`io.Copy` prefers the source's `WriteTo`, so the writer receives some calls of `Write` and then `Close`. A complete stream of that length gives exactly the same calls, and must be stored, so no fix is possible in the writer.
The manual now names `ReadFrom` and `defer writer.Abort()`. `TestKnownIssueFailedWriteToDoesNotAbortWriter` is expected to fail.

The `Writer`'s own `ReadFrom` does not help: `io.Copy` tests the source first, and returns the error of its `WriteTo` only to the caller. The one remedy is a `Close` that stores nothing without a separate commit call,
which would discard the files of every program that follows the manual of `64f86ac`.
