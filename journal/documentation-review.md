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

## Second review

It covered the code added since the first release and what the first review left out. Again nothing ran against AWS. The
sources were aws-sdk-go-v2 1.49.0 (signer, credentials cache, configuration chain, the STS endpoint rules, S3's error list),
`net/http`'s transport in Go 1.26.8, go-fuse 2.12.1, third-party reports of S3's responses, and a MinIO server (2025-01-20).
RFC 9110 and 9112 were not opened: the three rules fixed below were confirmed in quotations, and the rest applied from memory.

### Fixed

| Behavior | Effect before | Change |
|---|---|---|
| MinIO closes the connection after rejecting an upload that it has not read, with no `Connection: close`. | The next mutation on that connection had an unknown outcome. Write-through provokes such rejections with its guesses. Whether S3 does the same is not known. | The connection of a rejected upload is not reused. |
| The credentials cache shares one request among all callers and drops their deadlines, and the SDK's HTTP client has no read timeout by default. | One request to STS or to a container's endpoint that got no response blocked every store request for as long as its connection stayed open. | A timeout of 10 s. |
| The error of a credentials provider holds the provider's HTTP response. | A 403 of STS reached clients as the store's `AccessDenied`, its throttling lowered the store's rate limit, and its 500 made an unsent write an unknown outcome. | It is `ServiceUnavailable`, with the cause. |
| STS resolves no endpoint without a region, and the default was applied only to S3. | By the SDK's source, a web identity or an assumed role failed if no region was configured. | The default applies to the whole chain. |
| S3 documents 409 `OperationAborted` as a conflict to try again. | It would reach a client that had sent no condition. | On PUT, copy and DELETE it counts as `ConditionalRequestConflict`. |
| A chunked response takes no `Content-Length`. | A repeated ListMultipartUploads with over 128 KiB of uploads and 4 KiB of common prefixes took its end from the page cache, and was malformed. | The cache is used only before the first byte is sent. |
| RFC 9110: a 304 has `Cache-Control` and `Expires`, and `If-None-Match` compares weakly. RFC 9112: two `Host` headers are an error. | None of the three held. | They do. |

Four goroutines sent MinIO 2,000 PUTs, each alternating a rejected and an accepted one. Alternately, on a shared machine:
220, 200 and 216 got another result than expected before the first change, and 0, 0 and 0 after it. The cost is one new
connection per rejected upload, which was not measured. `net/http` returns a connection to its pool when the last byte of the
response is read, and has no call to prevent that. Closing the socket afterwards would cut whichever request had taken it, so
the client leaves the last byte of the error document unread.

The store contract on that MinIO passes for keys, listings, ranges, attributes and read conditions. It fails for `If-Match` on an
absent key and on DELETE, which that release ignores and the probe tests. In one of five runs its list of uploads also
differed, which was not examined.

### Checked, with no change

| Topic | Finding |
|---|---|
| LIST request | The signer rewrites the query in canonical form, so a space goes out as `%20`. The endpoint parameters are the SDK's, less acceleration and ARNs. Guessed `start-after` keys are valid UTF-8. |
| LIST response | Any element order, unknown and nested elements, references, leading whitespace, an `Error` in a 200, a cut body and an empty truncated page are handled. |
| Conditional writes | 404, 409 and 412 on PUT, DELETE and Complete, also for a delete marker, each lead to a HEAD, a resend or a definite error. A 409 on the peer secret is retried at start. |
| SigV4, SigV2, `aws-chunked`, ranges, listing parameters | Read again after the changes to the canonical headers; nothing found. |
| go-fuse | `Done` runs after the reply is written, on the goroutine that reads the next request, as the poller needs. It is skipped for an empty result, which a stream never returns. |
| Raw `sendfile`, `sendmsg`, `sched_yield`, `TCP_INFO`, huge page advice, the sweep over a map | Read without the kernel's source: pointers are converted within the call, the sockets are nonblocking, and the advice changes no bytes. |

The uses of Prometheus, cbor, bbolt, go-toml, automemlimit and humanize were read without those libraries' source. Those of
fasthttp, mpb, procfs, HdrHistogram, renameio, shellescape and cobra were not reviewed.

### Left as it is

- The SDK corrects clock skew in its retry middleware, which the client removes. A worker whose clock is 15 minutes off, or
  whose key is revoked, passes S3's 403 on until its store lease lapses, which takes at most 10 s.
- A HEAD has no error body, so an expired token is a bare 400, as is an SSE-C object. It is passed on as 400.
- 503 `ServiceUnavailable` on a GET or LIST is retried but lowers no rate: S3's error list, and the SDK, name only `SlowDown` as throttling.
- The LIST parser rejects attributes in single quotes, which are valid XML but not what S3 or MinIO sends.
- The endpoint accepts a request without `Host`, answers an unknown transfer coding with 400 instead of 501, and sends no `Allow` with a 405.

### "The worker returned 0 bytes", a third time

No cause was found. A response with a valid head and no data needs a server that took a read for a stat, a prefetch, a
redirect to the bulk lane or an absent path. A result with no head needs a call that ends without an error and without a
response. This reading also excluded: a context that is done while its `Err` is nil; an error frame that decodes to nil; a
retry loop that returns nil with a redirect's result; two writers on one connection's buffers; and the frame types and
flags that changed in the commits around the failing build.

## Error headers, clock skew, reconnects and the restart interval

The commits from `def1324` on were read against the source of the AWS SDK, minio-go, `net/http` and the StatefulSet controller, and the
Kubernetes changelog. They add the skew correction and the cause of a failed HEAD that the previous review had left out.

| Assumption | Source | Change |
|---|---|---|
| `minReadySeconds` spaces the restarts of the workers | With `podManagementPolicy: Parallel` the controller ignored it until 1.34 (kubernetes/kubernetes pull request 130909). A disruption budget counts ready pods, so a node drain does not wait either. | Stated in the manifest and in `deployment.md`. No pod has run. |
| Signing with the store's time makes the local clock irrelevant | `aws.CredentialsCache` expires temporary credentials by the local clock, so one that is over a minute behind keeps an expired token | `ExpiredToken` discards the cached credentials |
| A failed connection is a `net.OpError` with the operation `dial` | Behind a proxy, `net/http` wraps it in one with `proxyconnect` | Both count |

### Checked, with no change

| Topic | Finding |
|---|---|
| Skew | The threshold of 4 minutes is the SDK's. A 403 proves that a mutation was not applied, so it may be sent again. The SDK distrusts the `Date` of a response that has `Age`, and the client does not; the next rejection would correct a wrong offset. |
| Error headers | The Go SDK reads neither `x-amz-error-code` nor `x-amz-error-message`, and minio-go reads only its own pair, so they change no retry of those clients. A 304 has none. |
| LIST | A request has a continuation token or `start-after`, never both. A refresh closes a gap only up to the last key of a truncated page, or to the end of a complete listing. |
| Shared timers | They are never early: the monotonic clock that fires them advances no faster than `CLOCK_BOOTTIME`. |
| Writes from the event goroutine | `RawConn.Write` with a callback that returns true does not wait, and a failed `sendto` counts as 0 bytes. Read without the kernel's source. |
