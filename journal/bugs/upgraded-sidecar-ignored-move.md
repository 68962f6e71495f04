# After an upgrade in place, Python's mv and cp succeeded without effect

**Found by** the tester of the clients.

**How it showed.** A job had imported the package of `64f86ac`, and started its sidecar after the installation was upgraded. `mv` returned, and the file had not moved.

**Cause.** The requests `copy`, `move` and `delete` had kept their names and changed their fields. The new binary took the source and the destination for options, and found no pairs.

**Fix.** They have new names, so either side's mismatch raises. A version handshake was rejected: it would also refuse that job's writes, which work.

**Test.** `test_request_of_an_earlier_package_is_refused` failed before, and the tester's script holds.

**Cost.** Such a job must be restarted, and an editable installation rebuilt.
