# The mount reported success while an earlier attempt was pending

**Found by** the tester of the connectors. The store answered one request with 500 and applied it 2 s later. After
`mv a b; mv b a`, an `unlink` and a rewrite of the same bytes, or a write of the previous bytes, it destroyed the data. Every
system call had succeeded.

**Cause.** The mount repeated the mutation and returned the repetition's result. The first attempt's condition holds again
once the path has its old ETag.

**Fix.** A call fails with `EIO` unless its only unknown attempt is seen to have been applied. An upload is still repeated,
because shells ignore the result of `close`. A DELETE is not, in `unlink` or in the shared move procedure. This makes the
case the stated one of a failed write: it does not stop a late request from matching a later write of the same bytes.
Giving that later write another ETag was considered. It would protect only the writes of the same mount.

**Test.** `TestWritePath//pending-attempt` failed before the fix, and `TestMover` covers the rename. The tester's script does
not expect the refusal, and ends at the first `EIO`.

**Cost.** A single 500 from the store now fails a `close`, `fsync`, `unlink` or `rename`, as it fails a write of the Go client.
