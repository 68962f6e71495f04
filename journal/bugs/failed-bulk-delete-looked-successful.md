# A bulk delete that the workers refused looked successful

**Found by** the tester of the S3 fixes. It came with the refusal of writes that the store cannot fence, and was never released.

**How it showed.** On MinIO without `--allow-unconditional-writes`, `s3fs.rm` and `s3cmd del --recursive` succeeded and deleted nothing.

**Cause.** The 501 was the error of each key in a response with status 200, and these clients ignore those. Only the guard's 412 failed the
whole request. A key's 503 was lost in the same way.

**Fix.** A key's status of 500 or more fails the request. The guard's refusal takes precedence, and stays the error of one key once status 200
is out: an SDK would retry anything else, and a repeated delete is admitted.

**Test.** `TestFailureOfTheCacheFailsDeleteObjects` failed without the fix. In the tester's script, all four deletes now fail and name the flag.

**Cost.** Such a response does not say which of the other keys were deleted, and an SDK repeats all of them after a 503.

**Failed attempt.** Once a delete has been sent to the store, status 200 is out. The first fix then sent an `Error` document, and the next tester showed
that s5cmd takes that for success, where it had reported the key. So after status 200 a failure is the error of its key again, as on S3, and s3fs and
s3cmd miss it as they do there. That case of the test failed before this change.

**After status 200.** The tester of the history then showed that this is the usual case: when one worker crashed, `s3fs.rm` succeeded and left 2 to 9 of 900 files. The result
now keeps each key's error and ends without its last chunk. After one failed delete, s3fs, s3cmd, s5cmd, boto3 and pyarrow all repeated the request and deleted the key. With a
lasting failure all five failed, after 2 to 51 s, and with the message of a lost connection instead of the key's. The test's row failed before, and the tester's script holds in 2 of 2 runs.
