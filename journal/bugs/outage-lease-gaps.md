# The outage lease leaves cached files unreadable, or stops the ring (open)

**Found by** the testers of coherence and of recorded histories. Each script showed its bug again after this release's other fixes. No fix was attempted here: none of these loses data or gives a wrong answer, and each changes leases or revocation.

| Bug | Measured | Cause | What a fix needs | Test |
|---|---|---|---|---|
| One worker restarts in an outage of 18 s, and the ring stops for the whole lease. | 95 s with a lease of 90 s | The survivors end their incarnations, and the new ones count as strangers. | A worker attests its own last epoch. Trusting the survivors lets two rings serve after a restore of the ring document. | `TestKnownIssueRestartInShortOutageStopsRingForOutageLease` |
| A failed PUT of a commit marker revokes its directory. | 0 of 100 files readable | Every failed write is followed by a sync, and a marker's covers the directory. | Sync only the path, and forget the marker's confirmation. | `TestKnownIssueFailedMarkerWriteEndsOutageLeaseOfItsDirectory` |
| A failed `cp -r` revokes its source. | 0 of 40 | It syncs first, and a sync needs no store. So does a GET whose `If-Match` differs. | Strict reads in place of those syncs | `TestKnownIssuesOfCachedPrefixes/FailedDownloadRevokesCachedFiles` |
| The last page of a listed directory expires. | 0 of 90 | No rule extends a view of under one page, as for a small directory. | Extend every view. A reviewer's trial passed the script, and costs memory. | `TestKnownIssueOutageLeaseOmitsLastPageOfListedDirectory` |
| New files that were idle need a HEAD for an S3 read. | 36 of 100 | The idle registration is dropped, and provisional attributes need it. | Keep it for the rule's lifetime. The same trial passed this script. | `TestKnownIssueLongRuleOmitsAttributesOfIdleNewFile` |

The simulated tests of a marker, a page and attributes each check a control first. That of the attributes starts no outage: it shows that the read needs the store.
