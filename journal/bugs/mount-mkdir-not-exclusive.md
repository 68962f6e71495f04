# mkdir of one name succeeded on two mounts

**Found by** the tester of the mount, in 60 of 60 tries. Programs use `mkdir` as a lock on shared file systems.

**Cause.** The directory's marker was stored without a condition.

**Fix.** It is stored with `If-None-Match: *`, and a failed condition gives `EEXIST`. This adds no request.

**Test.** `TestNamespace/exclusive-mkdir` failed before the fix. The script shows 0 of 20.
