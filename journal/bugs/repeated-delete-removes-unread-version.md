# A repeated delete removed the version that its refusal had protected

**Found by** the audit of the manual's limits, which stated it.

**How it showed.** A client reads an outdated version, and its delete gets 412. A retry loop or a rerun of `rm` after `cp` then deletes the direct write, which nobody has read.

**Cause.** The refusal erased the record, so that a deliberate delete could go through. A deliberate delete and a move's retry are identical requests, so the default has to be the safe one.

**Fix.** After a refusal, the record says that the new version is unread, and the path's owner refuses deletes of it until the client reads or copies it, another write replaces it,
or 15 minutes pass. `If-Match: *` deletes deliberately. `verify` reads the key before it repeats a delete.

**Rejected.** A lasting refusal at the endpoint or at the owner's successor: neither sees a read through another endpoint, so a client that had started over would stay refused.
The endpoint does tell the owner which version it last showed, because the owner misses the combined lookups of a hot path. A new listing does not end the refusal: `rm -r` lists first.

**Tests.** The repeated deletes in `TestDeletes` and `TestRecordAtTheOwner` failed without the fix, as did `TestRefusedDeleteIsRepeatedAfterARead` without its read.
`TestHealthyCluster/Outdated` repeats them on real workers. Four existing cases expected the repetition to succeed; they now expect the refusal, and success after a read.

**Cost.** A program that repeats a refused delete without reading, as the earlier manual allowed, now fails for up to 15 minutes. A refusal at the endpoint takes one more HEAD.
The lasting refusal is lost with the owner's record.

**A second fix.** A HEAD at first ended the refusal if the sizes differed. The tester of this fix showed that `rclone deletefile` retries by itself, after a HEAD, and so deleted the version.
Now only a GET or a copy ends it. That case of `TestDeletes` failed before, and the tester's script holds.

That made a HEAD after a copy restore the refusal, so s3fs's `mv` kept failing; a copy now ends it for good, and its case failed before. It also keeps refusing `rclone deletefile` of a file that rclone has seen only by an
outdated HEAD (`TestKnownIssueDeleteAfterAnotherProgramsReadIsRefused`): `rclone move` sends the same requests when it takes an outdated destination for current.
