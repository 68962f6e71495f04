# verify passed an endpoint on which no delete worked

**Found by** the tester of the operator's tools.

**How it showed.** A proxy answered each unconditional DELETE with 412, and each conditional one with 404. `verify` exited with 0, where the previous release exits with 1.
A false 412 for `If-None-Match: *` passed in both.

**Cause.** The [third attempt](verify-failed-on-refused-deletes.md) took a 404 for success, and neither refusal entered the history as an answer.

**Fix.** Such a 404 is now a read of the store that shows absence, and such a 412 one that shows presence. Only a hot key's third attempt has `If-Match: *`; for any other key, three refusals are an error.

**Failed attempt.** Three unconditional attempts with a read between them. With eight writers for each target, 21 of 11,746 deletes were refused three times: all readers count as one client,
and in a later run's log most refusals came from a record that a direct write had just outdated again, often at the owner's successor.

**Test.** Three cases of `TestRefusedWritesAreChecked` failed without the fix. Its fourth replaces the test in which the guard refused every key and `verify` passed.
A run of 100 s with eight writers checked 266,952 requests with no violation and no error.

**Cost.** None.
