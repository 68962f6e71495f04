# Check of the write path's fixes

A tester who had not written them ran the fixes of late requests, of the trash's exemptions, of immutable rules and of unknown outcomes on separate processes, behind a proxy that fails requests.

**Finds.** [A refused rewrite is acknowledged](refused-rewrite-is-acknowledged.md), [records block writes](records-of-late-requests-block-writes.md), and
[a paused worker overwrites after a rule](paused-worker-overwrites-after-immutable-rule.md).

**What held.**

- A rewrite survived a late DELETE and a late PUT with its metadata, tags, ETag and version ID: 10 kinds of write on the emulator and on versitygw with and without versioning.
  So did a write with a KMS key and one of 300 MiB on the emulator. On MinIO 2025-01-20 it survived a late PUT; a late DELETE has no fence there.
- On the mount, one 500, lost response or late request at each of 16 steps gave no false success on those three stores. On the first two, only an append and a `mkdir` failed, after a lost response.
  On MinIO, renames and `unlink` still fail after one 500.
- Eight writers of equal bytes to one key got no error and no multipart ETag without faults. A client of this release refuses a worker of 0.2.0.
- The audit's scenarios `general` and `pipelines` found no violation.
- A recorded history of 64,000 operations under faults of workers had no violation. Its checker first had to learn the one-part ETag, for which it had reported false ones.
- One of 92,000 operations under faults of the store had every required copy in the trash. Five reports were the later Last-Modified of a changed ETag. The others were of one file that
  returned after its delete while the store applied requests late, as in `TestKnownIssueLateCreationUndoesADelete`. Its creation had been acknowledged.

**Not run.** Ceph, objects over 5 GiB, and the trash's expiry on real processes.

**The changed tests.**

- `pending-attempt` and `TestMover/does not repeat a delete that may still be applied` are justified. Two faults fail both of the worker's requests, the assertions are the same, and other cases cover one fault.
- The differential test is weaker, and its skip does not meet the rule for fault tests. It required success once the store had recovered, and the system no longer gives that.
  The skip checks neither the file's name nor that two requests for it were left unknown: `faultCount` counts all faults of the run. So it would also hide a needless refusal.
  It ends 2 of the 4 default mixed seeds before their final comparison, and has no upper limit. The test also has no fault that is applied late, so it cannot see the first find.
- The replaced tests of the thinning and of an equal rewrite in a move are stricter.

**How often a job meets the refusal.** It takes two unknown outcomes for one key and content within 15 minutes, so a job that writes new bytes or new names never does. A job that deletes or overwrites
one content n times in 15 minutes, with the failure rate p, meets it, by calculation, in about (np)²/2 of those periods while np is small: 0.4% at one cycle a second and p = 0.0001, and about 20% at p = 0.001.
At p = 0.01, boto3's loop on one marker failed from cycle 237 on, in one run; 0.2.0 passed 361 cycles. On a mount, a slow DELETE counts as a failure too.
