# On versitygw, a delete destroys a racing direct write without a copy

**Found by** the tester of the S3 interface. It is open.

**How it showed.** A direct PUT that committed during the worker's DELETE was in neither the store nor the trash, in 25 of 12,550 rounds. Without the cache, the store lost 3 of 6,817.

**Cause.** Without versioning, versitygw checks `If-Match` and then unlinks the file, without the lock that its PUT takes.

**Why it stays.** The race is inside one request. With a PUT between the check and the unlink, and with no PUT at all, the worker gets the same responses, and finds the same absence afterwards.
No sequence of atomic requests replaces the DELETE: a conditional PUT can leave a tombstone, but removing that is the same DELETE with the same race.
Treating the store as one that ignores conditions would only refuse deletes, or need the flag that gives up the other protections. Bucket versioning avoids it.

**Test.** `TestKnownIssueDeleteThatIsNotAtomicLosesRacingWrite` places the write in that window with a proxy.
