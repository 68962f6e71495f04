# One 500 from the store failed a checkpoint

**Found by** the tester who followed other projects' bug reports.

**How it showed.** One 500 on a PUT, a copy or a completion failed the call on the mount, in Python and in the commands, and the upload was aborted. boto3 succeeded.

**Cause.** Native clients repeat only what is proven not applied. A repetition by the client would get a new condition, and could replace a write that had followed the first attempt.

**Fix.** The worker resolves the outcome for them, since it has the body and the condition. It sends a HEAD. If the path is unchanged, it repeats the request once under the same condition. If the path
has the request's result, the write has succeeded. Otherwise the outcome stays unknown, and a rejected repetition is never reported as "not applied". The failed request stays in the worker's table,
so it [cannot undo a later write](late-request-removed-equal-rewrite.md) there. S3 clients repeat requests themselves, and are unchanged.

**What stays open.** A lost response still fails a PUT or a copy with the client's own condition, such as a file opened with `O_EXCL` (`TestMutationsOfUnknownOutcome/known_issue:_exclusive_creation`).
Another client's equal write looks the same, and both would have won. A random ID in the metadata would separate them; it was not built. A completion is identified by its upload, and has no such limit.
A lost response also fails a write with tags, a PUT whose ETag is no MD5, a copy whose ETag differs from its source's, and every request whose condition the store ignores.

As with boto3, a creation is stored again if another client has deleted it between the failed attempt and the HEAD. The simulator does not model the repetition.

**Tests.** `TestMutationsOfUnknownOutcome`, with three faults on four operations, and `pending-attempt` on the mount. That test and one of moves had required a failure after one 500. They now fail both of the worker's requests.

**Cost.** One or two HEADs and one request after a failure. A call can now succeed while its first attempt is still at the store, so the open cases of that other entry need no visible error.
