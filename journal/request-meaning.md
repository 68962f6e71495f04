# No part of a request is accepted and then dropped

## Problem

N1, N4 and the S3 side of N2 and N3 had one cause. The endpoint had a list of 16 header prefixes that it refused, and ignored everything else. So
`x-amz-request-payer`, `x-amz-object-annotation-directive`, `x-amz-optional-object-attributes`, `bucket-region`, the `Tags` of CreateBucket and
`If-Unmodified-Since` on a PUT got 200 without effect, as would each header that S3 adds. Two accepted values were dropped on purpose:
`x-amz-acl: bucket-owner-full-control` and `versionId=null`.

## Options for the rule

| Option | Result |
|---|---|
| Extend the list of refusals | It fails open again with the next SDK. Rejected. |
| Forward every unknown header | The workers' credentials would sign whatever a client sends, such as grants, and a hit has no store request to carry it. Rejected. |
| Accept a header only for the operation whose table has it | Stricter than S3, which ignores a header of another operation. It could break a client that repeats headers on each part, and protects no meaning. Not built. |
| **Accept the headers of the tables, and refuse any other `x-amz-*`** | Chosen (`s3server/headers.go`). The `If-*` headers and `Content-Range` of a mutation are checked per operation, because a dropped condition loses data. |

## The test

A table that says "honoured" proves nothing, so `TestNoInputOfTheSDKIsDropped` does not read the table. It sets each field of each input type of the AWS SDK
by reflection, nested XML elements too, and sends the request with and without it. The response or a call of the backend must differ, or the field must match one of
eight stated reasons. That also covers query parameters, which need no table: an unknown one without a value was already refused as a subresource, and one with a
value is ignored, as by S3. `TestEveryOtherOperationOfTheSDKIsRefused` sends the SDK's other operations. With `x-amz-request-payer` added to the
accepted headers, the first test fails for each operation that has the field.

## Forwarded or refused

| Input | Decision | Reason |
|---|---|---|
| Storage class, tags, SSE-S3, SSE-KMS, a copy's directives and checksum algorithm | Forwarded | They concern only the write. The first design said that a client cannot choose tags. Now a write key can, so an operator whose policies trust a tag must deny the workers that tag key. |
| `bucket-owner-full-control` | Forwarded | Other ACLs would publish data under the workers' credentials. `private` is the default, and is not sent. |
| Requester Pays, expected owner | Refused | Every HEAD, LIST and hit would need them too. |
| `RestoreStatus` | Refused only for a page with an archived object | For any other page the answer is the same, so refusing would break clients for nothing. |
| `LocationConstraint` | Refused unless it is the signature's region | Clients send their configured region unasked, as S3 requires, and the previous manual promised the store's region. |
| An upload's checksum | Verified, not stored | Every current SDK sends one, so it cannot be refused. Storing it needs per-part checksums in the native protocol, and another trailer than the worker's CRC32. This is the one stated exception, and stays open. |

## Versions (N1)

| Option | Result |
|---|---|
| Refuse `versionId=null` everywhere | The previous manual promised it, and `rclone purge` and s3-tests clean up with it. |
| HEAD the key, and serve if its version ID is null | Right for reads, wrong for DELETE: with versioning on, a plain DELETE of a null version adds a marker where the request erases. It also says nothing for a listing. |
| Forward version IDs | It needs a read path that bypasses the cache, and a delete that the trash and the sync understand. Left for later. |
| **Ask GetBucketVersioning, and refuse unless the status is empty** | Chosen. One store request for each such request, and no cached state. A status never returns to empty, and MinIO's excluded prefixes can only cause a refusal. |

ListParts and ListMultipartUploads had a fixed `STANDARD`, which forwarding made a wrong answer. They now omit the element.
