# Why a new file takes a HEAD per staleness bound over S3

## Problem

Under the default rule, a shuffled epoch over S3 of cached files under 15 minutes old takes about 950 store requests per 1,000 (an earlier measurement, not repeated here).
The goal was 50. `64f86ac` took 40, by treating attributes as final after 2 s, and [returned wrong ones](bugs/attributes-cached-forever.md).

**The goal cannot be met in a bucket without versioning.** With versioning it can, by the design at the end, which is not built. Nothing here was run against AWS.

## Proof

A file was written at time 0 with the bytes X and the attributes *red*. The cache last sent a HEAD or GET for it at time h. A client reads it at r, with h + 30 s < r < 15 min.

| History | What the store does |
|---|---|
| A | Nothing more. |
| B | It receives a second PUT of X in second 0, with *blue*, and dates it then. The body arrives slowly, so it applies and acknowledges that PUT just after h. |

B is within the assumptions of `docs/consistency.md`: the PUT is applied within 15 minutes of its Last-Modified, and no write intervenes. A pipeline produces it when a speculative
task attempt uploads the same output with its own ID in the metadata. At r, P3 requires *blue* in B, and only *red* is right in A. So some response between h and r must differ.

| Request | In A and in B |
|---|---|
| ListObjectsV2, ListObjects | Equal key, ETag, size, Last-Modified, class, owner and checksum algorithm |
| ListObjectVersions | The same, and the version ID `null` |
| ListMultipartUploads | Empty. No request shows a PUT in flight. |
| The `Date` of any response | Equal. It gives the file's age, which says nothing while a PUT can still be in flight. |
| A conditional request | Its conditions are the ETag and Last-Modified, so it has the same result, and it names one key. |
| Notifications, inventory, access logs | They have no bound on their delay, so their silence within 30 s proves nothing. |
| HEAD or GET of this key | **Different** |

B can be chosen for any single key, and a HEAD names one. So every file needs a HEAD or GET in the 30 s before each of its reads. An epoch that reads each file once, and takes
over 30 s, needs 1,000 per 1,000 until its files are 15 minutes old. The 950 is that floor. A shorter epoch shares one HEAD among the reads of a staleness bound, as it does today.

## Cases that looked cheap

| Case | History B for it | The assumption that would exclude it |
|---|---|---|
| Small files | The client sends the last byte late. Size does not bound a request's duration. | The store ends every PUT within seconds. |
| Empty files, and stores that date a PUT when it completes | The store stalls between dating and applying it. A stall of 2.5 s produced the earlier bug. | A bound on that stall, which a probe cannot establish |
| Files written through the cache | The second PUT is direct. `If-None-Match` on the first does not constrain it. | All writes go through the cache. |
| Multipart ETag, with no upload listed | A second CreateMultipartUpload is dated in second 0 and takes effect just after one listing. Its parts and completion precede the next. | A listing has every upload whose `Initiated` is a few seconds old, acknowledged or not, and no copy keeps a multipart ETag. |
| The same, with a listing every second | The upload takes under a second once it exists. | The same |
| SSE-KMS | Two uploads of equal bytes were seen to get different ETags, but that is not documented. | It always holds. |

The multipart case is the closest. The request has no body, and S3 describes the listing as having every upload that "has been initiated". But its consistency covers only acknowledged
requests, and it bounds no request's duration. Today's rule needs that bound to be 15 minutes, as for a PUT. Seconds would be a new assumption, so it was not taken.

## What does remove the cost

- An [immutable rule](freshness-rules.md) is the owner's word that B does not happen. Attributes are then final after 2 s.
- A long rule lengthens the 30 s.
- The Go client, Python and the mount read without attributes.

## Design for a bucket with versioning (not built)

There B differs from A in ListObjectVersions, because each write has its own version ID. So one request can renew 1,000 files, and no assumption on time is needed.

1. A view whose page has a file under 15 minutes old is refreshed by ListObjectVersions, and keeps the latest version of each key that is no delete marker.
2. Its entries for those files, and their replicas, carry a 128-bit digest of the version ID. A changed digest is a changed name under R6, so rounds and recalls apply unchanged.
3. A provisional record keeps the digest of its response's `x-amz-version-id`. R15 renews it from the replica while the two are equal and the ID is not `null`. R16's conditions apply, and it
   omits the encryption headers that can change, as final attributes do.
4. A 403 (it needs `s3:ListBucketVersions`), or a page that is mostly old versions, returns that view to ListObjectsV2.

A listing by each owner would need no change of views, but costs a request per worker for each 1,000 files: 300 at the target, which misses the goal. The emulator has no version
history, and derives its version ID from the fingerprint, so it cannot produce B. That is the first step.
