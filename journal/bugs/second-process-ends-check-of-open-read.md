# A second process lets an open read mix two versions

**Found by** the tester who [checked the last fixes](check-of-read-guard-and-mount-exemptions.md). It was never released.

**How it showed.** A pyarrow `ParquetFile` had read one column of an outdated version. A second process of that host opened the new version, and the first then read the new bytes with its old footer, without an error.
It also happens if the second process sends its HEAD on a new connection and its footer on an older one. The manual excepts two processes that count as one client, but after a direct write 0.2.0 answers 412 in both cases.

**Cause.** Since [an earlier fix](new-read-after-overwrite-is-refused.md), `tryAdmit` merges the record of the older connections into the new one if a range repeats the old read's first range or last offset (`isFollowedBy`).
All later ranges on those connections then pass. A build without the merge refuses both cases, and again refuses a growing pool's new read.

**State.** Open. `TestKnownIssueSecondProcessEndsTheCheckOfAnOpenRead` shows it, and is marked as expected to fail.
