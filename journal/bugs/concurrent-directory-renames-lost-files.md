# Two renames of directories to one name both succeeded, and lost half of the files

**Found by** the tester of the mount. The reviewer of the clients found the merge of different names, and the rename that could not be repeated.

**How it showed.** Two mounts renamed their own directories to `output` at once. Both succeeded and deleted their sources, and half of the files existed nowhere. With different
file names the directories merged. A rename that failed at one copy left the others, so its repetition got `ENOTEMPTY`.

**Cause.** The rename checked once that the destination was empty. None of its copies had that as a condition, and no condition of a store covers a prefix.

**Fix.**

- The rename first claims the source and the destination, in sorted order. A claim is `rename-claim-<SHA-256 of the path>` under the control prefix, with the JSON fields
  `format_version` (1), `token` and `nonce`. Any worker writes it with a conditional PUT, so it survives a takeover and works on stores without conditional copies.
- A second rename waits, and then finds what the first has left: `ENOTEMPTY`, `ENOENT`, or a free name if the first has failed.
- The holder renews every 3.3 s, and sends a copy only within 10 s of the start of a successful renewal. Another can take the claim once it is over 20 s old by the store's clock.
  A holder that has missed its renewals goes on only if the claim still has its token. Workers delete expired claims hourly.
- Each copy of a file has `If-None-Match: *`, against clients without claims. Where the store lacks that, a replaced version goes to the trash.
- After a failed copy, the rename deletes the exact versions that it has written.

**Tests.** `TestRenamesOfTwoMounts`, `TestRenamesOnStoreWithoutConditions/one-destination` and `TestClaimOfPausedMountExpires` failed without the fix. The first has the seeded comparison of two concurrent
operations with both of their orders in a local directory. It had 40 seeds of renames then, of which 18 failed. `TestOneTokenHasClaimUntilReleaseOrExpiry` covers the expiry and its race with a renewal.
`TestConcurrentDirectoryRenamesOnMounts` runs the race on MinIO and versitygw.

**Cost.** Two PUTs, two parallel releases of a GET and a DELETE each, and one LIST for the directory's time. A directory of 10 files took 383, 343 and 306 ms before, and 498, 519 and 479 ms now
(medians of 7, alternating, with `up`'s latency). A rename of a directory now needs the control prefix's bucket to be available.

**Options that were rejected, by reasoning.**

| Option | Why not |
|---|---|
| Only `If-None-Match` on each copy | Different names still merge, both renames can fail on a mixed destination, and MinIO and Ceph refuse it. |
| A claim beside the destination, as in the review's trial | Direct readers see it, and every listing and rename must skip it. |
| A claim in the owner's memory | A takeover grants it twice, unless every ring change stops all renames for a lease. |
| Failing at once if the claim is taken | `ENOTEMPTY` is wrong if the first rename then fails. |
| Letting a repetition accept its own copies | Two attempts with equal output would both succeed, and `mv` would move into the leftover directory. |
| Removing the copies after every failure | If a source has vanished or a destination has appeared, the other client can be `ringcache mv` of the same tree, which relies on an equal copy. That case gives `EBUSY`, and the copies stay. |

**A mistake.** With its own condition, a copy whose response is lost stays unknown to the worker, since another client's equal write looks the same. So the first version failed
with `EIO` after one lost response (`lost-copy-response`). The claim already excludes other renames, so a destination with the source's ETag is now copied again without the condition.

**Limits.** Claims cover one cluster and exact names. A mount that crashes leaves its copies, and so does a copy of unknown outcome that is applied later or gets another ETag than its source.
A mount that is paused for over 10 s between its check of the claim and one request can still send that request.
