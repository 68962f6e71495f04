# A condition with a control byte got 503

**Found by** the tester of the S3 endpoint. `If-Match` with byte 0x7f reached the store client, which could not send it. Clients retried
the 503, and each attempt lowered the worker's connection limit.

**Cause.** Nothing validated conditions. They also arrive as parameters of presigned URLs, in DeleteObjects and over the native protocol.

**Fix.** All of these answer 400 `InvalidArgument`.

**Test.** `TestConditionWithControlByteIsRejected` failed without the fix. In the tester's script, the other key keeps its read rate.
