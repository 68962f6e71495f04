# On MinIO, an object hid the keys under its name

**Found by** the tester of histories.

**Symptom.** Beside the object `d/out`, an acknowledged `d/out/part` was missing from listings, and read as 404 for as long as it was polled.

**Cause.** MinIO 2025-01-20 accepts both keys and answers a GET of each, but its listings omit the keys under an object's name. The cache took a view as proof
of absence once a client had seen one 404, and each further 404 prolonged that.

**Fix** (`store/keylimits.go`). The probe looks for that behavior. On such a store, a PUT, copy or Complete that would create the pair gets 409, with the codes
that versitygw itself uses. A view never tells a client that a path is absent (`coherence/hit.go`), so reads are right however the pair arose.

**Ruled out.** Ending the record of a 404 at a write: a direct write without a sync would stay hidden. Listing under each object's name: MinIO returns nothing for the prefix `e/x/` either, so no request finds those keys.

**Remains.** A direct writer, or two writes that overlap, can still create the pair. Listings then omit what MinIO's own omit, until the object is deleted
(`TestKnownIssueKeyUnderObjectIsNotListedOnMinIO`).

**Tests.** `TestWriteThatHidesKeysOnMinIOIsRefused` and `TestKeyThatMinIODoesNotListIsReadable` run the real server, and fail without the fix. The tester's script now stops at the 409, which it does not expect.

**Cost.** Only on such a store: each write without `If-Match` first takes a LIST and a HEAD per parent directory, in parallel. In one pair of runs on shared cores, 64 clients
created 373 small objects a second at depth 3, instead of 536. A repeated 404 inside a view takes a HEAD.
Every worker's probe sends about 10 more
requests, and a store that keeps answering one of them with a server error is refused.
