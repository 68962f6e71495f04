# A worker's rejected store credentials looked like its clients' fault

**Found by** the review of the documentation.

**How it showed.** After the store had revoked a worker's key, clients got its 403 until the store lease ended. An expired token gave 400 for a HEAD.

**Cause.** Every 4xx response was passed on. The response does not always tell the cause: that to a HEAD has no error code, and a revoked role session gets
`AccessDenied`, as does an absent key without `s3:ListBucket`.

**Fix.** A code that names the credentials becomes 503 at once. After any other 403 or 401, or a HEAD's 400, the worker sends a HEAD under the control prefix, which
it must be able to read. The denial is passed on only if that is answered and the credentials have not been replaced meanwhile. The check begins after the start-up
probe, so a worker with a wrong key still exits with the store's error.

**Rejected.** Repeating a HEAD as a GET gives an error code, but does not recognize a revoked session. The latest poll of the ring can precede the revocation.

**Tests.** `TestRevokedStoreCredentialsAreNotTheClientsFault` failed without the fix. `internal/store/denial_test.go` has each kind of request, a real denial, and a rotation.

**Cost.** A denial waits for one more round trip. Concurrent ones share it, and a worker sends at most one per 2 ms times the ring's size. If the check fails for
another reason, a real denial is a 503.
