# Review against the documentation of S3 and of the libraries

## Problem

Every test ran against the emulator, which was written from the same assumptions as the client. This review read the
code as if the store were an Amazon S3 bucket. Nothing was run against AWS: the evidence is documentation, the SDK's
source, third-party reports, and mock servers (`internal/store/amazon_test.go`).

## Mismatches that were fixed

| Behavior of S3 or the SDK | Effect before | Change |
|---|---|---|
| The Go SDK follows no region redirect. S3 answers 301 or 400 with `x-amz-bucket-region`. | A bucket outside the worker's region never worked, and the 301 went to the client. With no region configured, that was every bucket outside us-east-1. | An endpoint resolver remembers each bucket's region. The rejected request is sent again by the path for throttled requests, without lowering the rate limit. |
| A slow CompleteMultipartUpload can report `PreconditionFailed` in the body of a 200 (aws-sdk-java-v2, issue 6023). The SDK rewrites that status to 500. | It counted as an unknown outcome. Write-through guesses a condition for every write, so a plain multipart overwrite could fail with 500. | Seven codes that prove a rejection get their usual status back. `SlowDown` and `InternalError` in a 200 remain unknown outcomes. |
| A server that rejects a PUT early and closes the connection can make `net/http` report the reset instead of the response: 145 of 200 uploads of 4 MiB to a mock. | A streamed overwrite with a wrong guess failed with 503, and the client's retry made the same guess. | An interrupted upload is proven not applied, so it is treated once as a rejection: HEAD, then resend from the spool. |
| The SDK renews web identity, assumed role and process credentials only once they have expired. | Requests signed just before that instant could get 400 `ExpiredToken`. | They are renewed a minute early. |
| `ExpiredToken`, `RequestTimeout` and 307 concern the worker's request. | The client got them as errors of its own. | They become 503. |
| The SDK lists throttling codes besides `SlowDown`, such as `ThrottlingException`. | With status 400, no retry and no lower rate. | The SDK's list is used. |
| LIST has `ChecksumAlgorithm` and `ChecksumType` between `ETag` and `Size`. | Right results, but the scanner's fast path missed. | It matches them. |

`BenchmarkParseListPage/scanner-with-checksums`, alternately on a shared machine at a load average of about 90: 1.41, 1.01
and 1.52 ms before, and 0.83, 0.80 and 0.87 ms after.

For regions, the alternative was a HeadBucket before the first use of each bucket. It needs a permission that a reader
may lack, and costs a request in the common case of one region.

## Checked, with no change

| Topic | Finding |
|---|---|
| Addressing | Virtual-hosted, and path-style for a bucket with a dot or a custom endpoint. `//` and dot segments reach the store unchanged. Now tested. |
| Upload framing | Always `Content-Length`, also for an empty body; no chunked encoding and no default checksum trailer. The session token is sent. Now tested. |
| 403 without `s3:ListBucket` | Stays `AccessDenied`, and is never taken for an absence. Now tested. |
| SSE-KMS ETags | No code in the worker derives an ETag from content. |
| `encoding-type=url` | Always requested, decoded only if echoed, with `+` as a space. |
| `start-after` within a common prefix | Both behaviors of stores are accepted. |
| 416 on an empty object, 304 without metadata | Both fall back to a HEAD. |
| CreateBucket | Sends a location constraint outside us-east-1. |
| Copies over 5 GiB | The client, and so the mount's rename, uses UploadPartCopy. |
| go-fuse | `Done` of a result with `Slices` is deferred past the copy of its bytes, which the direct read path relies on. |
| `sendfile`, `MADV_REMOVE` | A page that a socket may reference is removed, never overwritten. Slots are multiples of 64 KiB. |

The uses of cbor, btree, cobra and go-toml were read without opening those libraries' source, and Prometheus was not
reviewed.

## Left as it is

- Uploads to the store above 256 KiB carry no checksum ([write-through.md](write-through.md)). Their integrity rests on TLS,
  and a bucket with a default Object Lock retention rejects them.
- Write-through and the probe assume that a multipart upload stays valid after a 412. S3 documents only that a 409 ends it.
- A failure of `MADV_REMOVE` panics, so a sandboxed kernel that lacks the call cannot run a worker.
- If the source of a rename on the mount was overwritten directly within the staleness bound, the new version is copied
  and the source stays. Nothing is lost.

## An error whose cause was not found

One long fault run had one failed read: `the worker returned 0 bytes, expected 216594`, on a large, often overwritten key
while another worker was paused. The client's check of the length kept it from being a wrong answer.

Reading found no path to it in: the pooling, cancellation and failure of calls and streams; call IDs; the redirect to the
bulk lane; relayed lookups; shed responses; prefetch requests of length 0; the release of pooled buffers; the reference
counts and clamping of both tiers; and an absent version with a leftover size. `sendfile` was not yet in that build.

Two runs of `go test ./internal/faultsuite -run LongRun -long 4m -bench-rate 0` did not reproduce it:

| Further flags | Build | Requests checked |
|---|---|---|
| `-faults 'pause past both' -readers 8` | Unchanged | 910,770 |
| `-faults 'pause\|kill -9\|empty disk\|link\|cannot' -readers 12` | With temporary panics on a double release, a leftover completion of a call and an empty hit | 676,384 |

The message now has the method, the request and the head of the response. An empty head would point at the call, and a
valid one at the worker's cache.
