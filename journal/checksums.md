# Clients' checksums reach the store

## Problem

The endpoint verified an `x-amz-checksum-*` and then sent the store a checksum of its own. A PUT with SHA-256 got 200, and the stored object had none
or a CRC32. This was the last stated exception to [the rule](request-meaning.md) that nothing is accepted and then dropped. A refusal would fail every current SDK.

## Writes

| Option | Result |
|---|---|
| Spool each upload that has a checksum | It ends streaming for the AWS CLI's default. Rejected. |
| Carry the client's value to the worker | A trailer's value is known only after the body, so the native protocol would need trailers too. Not built. |
| **Carry the algorithm, and let the spool compute the value** | Chosen. The endpoint withholds the last bytes until the client's value is verified, so the two are equal. It replaces the worker's CRC32 trailer, or accompanies `Content-MD5`. |

So damage between the endpoint and the worker is left to TCP or TLS, as before. A SHA-256 is now computed twice; that cost was not measured.

A multipart upload needs no state in the cache: the algorithm and type of its creation and the parts' checksums of its completion pass through. The store then
judges them, so an upload that it would reject if sent directly now fails through the cache too. One script sent 16 combinations of the upload's algorithm, the part's and
the list of parts to each store and through a worker, and got the same outcomes:

| Request | MinIO 2025-01-20 | versitygw |
|---|---|---|
| No algorithm, but checksums in the list of parts | Accepted, none stored | `InvalidPart` |
| An algorithm, and a list without checksums, also for `FULL_OBJECT` | `InvalidPart` | `InvalidRequest` |
| An algorithm, and UploadPartCopy | `InvalidArgument` | Accepted |
| CopyObject with another algorithm | Ignored | Applied |

Repairing such requests from ListParts would cost a request per completion, and would hide that a client lists a wrong checksum. One case differs by reading: a large part without a checksum
gets the worker's CRC32 trailer, which an upload of another algorithm rejects, while Amazon S3 may accept the bare part under `FULL_OBJECT`.
A [later check](bugs/check-of-checksums-and-promises.md) reproduced that on versitygw and fixed it, and repairs a rejected list of parts.

The checksum of a response travels in the `WriteReport` with its ETag, and is returned only with that ETag: after a lost response, the last report can be that of a copy to the trash.

## Stores without an algorithm

A store that ignored the client's trailer would verify nothing, and one that rejected it would break clients that work today. So the probe tests each of the eight algorithms, with
a wrong trailer and a right header, and CRC32 and CRC64NVME, the clients' defaults, by a whole multipart upload. That adds 28 requests. An algorithm that fails is handled as before, with a warning at the start.
MinIO lacks SHA-512, MD5 and XXHASH64. A probe at the first use would save the requests, but put its latency and failures into a client's write.

My first version failed the start when such a check got no answer. A store that closes the connection on an unknown trailer would then never have started, and calling every such failure "unsupported"
lets an outage give two workers different results for one upload. Now a CRC32 check proves that the store is up, and the failed check runs once more.

## Reads

| Option | Result |
|---|---|
| Ask the store whenever the mode is enabled | SDKs enable it for every GET, so hits would cost a request. The HEAD of `aws s3 cp` 2.36 has no mode, so HEADs alone could ask, but any downloader that added it would lose its hits. Rejected. |
| Keep the checksum among the cached attributes | A miss fetches ranges, for which no store returns the object's checksum. The answer would depend on whether a HEAD or a GET filled the cache, and under SSE-KMS each HEAD would need `kms:Decrypt`. Rejected. |
| **One HEAD with the mode, for a strict read of a whole object** | Chosen. The checksum is returned only if that HEAD has the served fingerprint. |

The emulator verifies checksums and keeps none, so the comparison (`ChecksumsAreThoseOfTheStore`) runs on MinIO and versitygw. Nothing ran against Amazon S3.

## ACLs and Object Lock

Both end as the reference's behavior. Keeping an ACL would need `s3:GetObjectAcl` and `s3:PutObjectAcl` and a request per move, and a refusal would need the first. Refusing the append of a locked object
[would lose data](bugs/check-of-python-and-request-meaning.md).

| Rewrite | Reference | Both sides give | Test |
|---|---|---|---|
| Move, append | CopyObject, as `aws s3 mv` sends it; PUT | The default ACL | `TestRewriteResetsACLAsTheStore` (tag `moto`) |
| Append | PUT | The previous version keeps its hold and retention, and the new one gets the bucket's default | `TestClusterOnMinIO/AppendLeavesObjectLockAsTheStore` |

MinIO answers every object with one fixed ACL and versitygw with 501, so the first test needs moto, which CI does not install.
