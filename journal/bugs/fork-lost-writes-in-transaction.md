# A process that was forked in a transaction lost its writes

**Found by** the tester of the clients.

**How it showed.** A pool was forked inside an fsspec transaction, and wrote through the inherited file system. Every call succeeded, and only the parent's `_SUCCESS` was stored.

**Cause.** The child has a copy of the transaction, which nothing commits.

**Fix.** A transaction records its process, and `open` raises `RuntimeError` instead of adding a file in another. Storing such a file at once was rejected: it would outlive the parent's rollback.

**Test.** The three cases of `test_fork_cannot_write_into_its_parents_transaction` failed before. The tester's script expects the writes to be stored, and gets the refusal.

**Cost.** The child is refused until it starts a transaction of its own, unless it passes `autocommit=True`.
