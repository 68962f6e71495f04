# `ringcache sync` reported success for a missing bucket

**Found by** the tester of the operator's tools.

**Symptom.** `sync s3://Sample/x` printed `synced`, so a mistyped name left the real bucket stale without a sign.

**Cause.** A sync only revokes, and asks the store nothing.

**Fix.** After the sync, the command checks each bucket once. It fails only if the store says that the bucket is missing or its name invalid, so it still works in an outage.
A missing key remains a success, because that is how a direct delete is synced. The clients' and the S3 endpoint's syncs are unchanged.

**Test.** `TestClientCommands/standard_streams_and_sync` fails without the fix.

**Cost.** One HeadBucket per bucket and command, for which it waits at most 2 s.
