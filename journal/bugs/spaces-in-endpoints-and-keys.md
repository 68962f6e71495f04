# Spaces broke an endpoint list and a printed key

**Found by** the tester of the operator's tools.

**How it showed.** With `RINGCACHE_ENDPOINTS="a, b"`, commands failed once the first endpoint was down. A key with a final space, copied from
`ls` to `--from-file`, named another object: `evict` succeeded and left it cached.

**Cause.** The flag kept the space, unlike the Go client. `--from-file` trims lines, and output quoted only unprintable text.

**Fix.** Commands trim their endpoints, and quote text that starts or ends with white space.

**Tests.** `TestEndpointsMayHaveSpaces` and `TestPrintedPathIsReadBackFromFile` failed without the fixes. The tester's script holds.

**Cost.** None.
