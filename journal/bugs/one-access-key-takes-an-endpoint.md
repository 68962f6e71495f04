# One access key takes all requests or connections of an endpoint

**Found by** reading, while tracing the testers' finds of one tenant blocking another.

**How it showed.** In a test, one key's 16 held requests filled a limit of 16, and another key's hit got 503. The same held for native
calls, and for the connections of both ports. Idle S3 connections needed no valid key.

**Cause.** Each of the four limits was one counter for all keys.

**Fix.** `auth.Shares` refuses a key that holds seven times as many units as are free. One busy key gets seven eighths, and a second seven eighths of
the rest. An S3 connection counts toward the first key that it proves, and until then toward one share for all unauthenticated connections.
A forwarded call counts toward its client's key. An equal split was not used, because most keys are idle most of the time.

**Tests.** `TestOneAccessKeyCannotTakeEvery…` in `internal/s3/s3server` and `internal/native/rpc`. All four fail without the fix.

**Cost.** With several keys in the keys file, one key alone gets an eighth less than before, and each S3 request takes two more
atomic additions (not measured). An S3 connection that sends no request belongs to no share, and is closed after 10 s.
