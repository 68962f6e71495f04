# A bulk delete hid the cache's own refusal

**Found by** the tester of the S3 endpoint. The manual had recorded the case of a late 412.

**How it showed.** s3fs and s3cmd deleted five archived files, whose copies to the trash failed. Both exited with 0, and all five files remained.

**Cause.** Those clients ignore the errors of single keys. DeleteObjects therefore failed as a whole for a status of 500 or more, but `TrashCopyFailed` is 403. An `ObjectChanged` after status 200
was left as its key's error on purpose: SDKs repeat a cut response, and the guard once admitted a repeated delete.

**Fix.** Both errors now fail the request, or cut its response. The guard refuses a repetition until the client has read the file, which the scripts "that is repeated" of `TestDeletes` check.
A denial by a grant or an immutable rule stays its key's error, as a denial by a bucket policy does on S3.

**Test.** `TestFailureOfTheCacheFailsDeleteObjects`. Four of its cases failed without the fix, one of which had asserted the complete response.
