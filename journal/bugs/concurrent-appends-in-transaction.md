# Two threads' appends in a transaction lost a row

Found by the last tester of the Python package. A transaction of a local cache appended once, and then two threads appended once each. No call raised, and a row was missing in 53 and 64 of 150 trials.

**Cause.** A `close` removed the path's pending file before it became pending itself. A `close` in between found none, and skipped the check for a conflict.

**Fix.** One lock per transaction covers the check and the replacement, so the second `close` is refused.

**Test.** `test_transaction_refuses_a_concurrent_close_of_an_append` failed before in all four cases. The tester's script has 110 refused trials, 40 complete ones and no loss.

**Cost.** The `close` calls of a transaction wait for each other's check and removal of a replaced file.

The tester also proposed refusing an append whose pending base file has left the transaction. That was neither reproduced without the race nor attempted.
