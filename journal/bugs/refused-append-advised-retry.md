# A refused append advised a retry that failed its transaction

Found by the last tester of the Python package. An overlapping append in a transaction of a local cache raised an error that said "open it again". The retry succeeded, but the transaction's end raised `ValueError` and stored nothing.

**Cause.** The refused file stays in its transaction and fails it, but had the message of a conflict outside a transaction.

**Fix.** The message says "repeat the whole transaction". The behavior is unchanged, so the tester's script, which expects the retry to commit, still reports it.

**Test.** `test_transaction_refuses_a_concurrent_close_of_an_append` checks the message, the failed commit and the unchanged object.
