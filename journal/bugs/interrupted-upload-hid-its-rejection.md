# A large upload to a missing bucket got 503 on versitygw

**Found by** the tester of the write path as a lead, and shown by the tester of the operator's tools: 24 of 36 PUTs and parts of 2 to 80 MiB to a missing bucket or upload got 503 instead of 404.

**Cause.** versitygw rejects such a request before its body and closes the connection, and the reset overtakes the response. The worker then asked the store only about a PUT's conditions.

**Fix.** After an interrupted PUT of an absent key it also sends a HeadBucket, and after an interrupted part a ListParts, for at most 1 s.

**Test.** `TestInterruptedUploadReportsWhatIsMissing` fails without the fix. The tester's script holds on versitygw and MinIO.

**Cost.** One more request after such a failure. Other early rejections, such as a 403, can still end as 503.
