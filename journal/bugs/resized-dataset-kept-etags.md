# A resized dataset kept its ETags

**Found by** the tester of the operator's tools: after `up` replaced a dataset of 4 KiB files by one of 64 KiB, reads returned 4,096 bytes, also
after a sync.

**Cause.** A procedural ETag depended on prefix, seed and index only, so the emulator broke the assumption that other bytes have another ETag.

**Fix.** The size is added to the ETag's check half. Mixing it into the seed would have changed the bytes of stored datasets. The sharded
emulator recognizes a procedural object by comparing the decoded size with the real one, which keeps all 64 bits of the check.

**Test.** `TestResizedObjectHasAnotherETag`.

**Cost.** Procedural objects get new ETags once, so a disk tier fetches them again.
