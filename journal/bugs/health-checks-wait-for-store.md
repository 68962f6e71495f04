# Health checks hung while a worker waited for the store

**Found by** the tester of the operator's tools.

**How it showed.** `/healthz`, `/readyz` and `/metrics` accepted connections and never answered, and `status` blamed the port or TLS.

**Cause.** All three listeners were opened before the store's check, and served after it.

**Fix.** The admin server runs first, with `ringcache_serving 0`. The other two listeners open after the check, so clients are refused at once.

**Test.** `TestHealthChecksAnswerWithoutStore` failed without the fix. The tester's script holds.

**Cost.** A conflict on the S3 or native port is reported only once the store has answered.
