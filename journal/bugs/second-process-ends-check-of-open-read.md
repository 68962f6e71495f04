# A second process lets an open read mix two versions

**Found by** the tester who [checked the last fixes](check-of-read-guard-and-mount-exemptions.md). It was never released.

**How it showed.** A pyarrow `ParquetFile` had read one column of an outdated version. A second process of that host opened the new version, and the first then read the new bytes with its old footer, without an error.
It also happens if the second process sends its HEAD on a new connection and its footer on an older one. The manual excepts two processes that count as one client, but after a direct write 0.2.0 answers 412 in both cases.

**Cause.** Since [an earlier fix](new-read-after-overwrite-is-refused.md), `tryAdmit` merged the record of the older connections into the new one if a range repeated the old read's first range or last offset.
All later ranges on those connections then passed. Neither rule shows that the old read has ended, so removing only the second was not enough.

**Fix.** The merge is removed, with the three fields of a record that it needed.

**Cost.** A growing pool's new read gets 412 again, and three more cases of `TestKnownIssueNewReadAfterAnOverwriteIsRefused` are marked. The rate of those refusals was not measured again.

**Tests.** All three cases of `TestSecondProcessKeepsTheCheckOfAnOpenRead` fail with the merge. Both of the tester's scripts now get 412.
