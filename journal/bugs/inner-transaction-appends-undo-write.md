# Appends in an inner cache's transaction undo another write

Open. Found by the last tester of the Python package. Under two nested local caches, a transaction of the inner one appends twice through the outer one. Its commit undoes a write that another client made after the appends. With one append, that write stays.

**Cause.** The inner cache's pending file has no ETag, so the second append reaches that cache as an overwrite, which drops the first append's condition.

**No fix was attempted.** The outer cache would have to tell the inner one which pending file its bytes start from. That was judged too large a change to make without a further test by someone else.

**Test.** `test_appends_in_an_inner_transaction_keep_a_later_write`, marked as expected to fail.
