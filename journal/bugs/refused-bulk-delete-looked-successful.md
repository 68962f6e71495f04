# A refused bulk delete looked successful

**Found by** the tester of the clients and connectors.

**How it showed.** After a direct overwrite, s3fs's `exists` and `rm` raised nothing, and the file stayed.

**Cause.** The guard's refusal was the error of one key in a DeleteObjects response with status 200. s3fs and s3cmd ignore those.

**Fix.** All keys are checked before any is deleted, and one refusal fails the request with 412. The check of each refused key is
recorded, so one repetition suffices.

**Rejected.** An error document after status 200: botocore retries it, and a repeated delete is admitted. No refusal after a mere HEAD:
rclone deletes its source when a HEAD shows that the destination is equal.

**Test.** `TestHealthyCluster/Outdated/RefusedKeyFailsDeleteObjects` failed without the fix. In the tester's script, s3fs now raises.

**Cost.** The other keys of that request are not deleted either. A path that is overwritten between the check and its delete is
still reported as the error of one key.
