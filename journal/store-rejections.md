# Transient rejections, regions and unsupported buckets

## Retries (N6)

boto3 repeats a write after `ExpiredToken`, or after `SlowDown` in the body of a 200 response. The native clients failed the checkpoint.

`SlowDown` in a body had been classed as an unknown outcome. S3 documents it as a failed request, so it is now throttling, which the worker's machine resends under the same condition.
`InternalError` in a body stays unknown, and is not resent.

| Option for `ExpiredToken`, `RequestTimeout`, a redirect or a damaged body | Result |
|---|---|
| Call them throttling | The worker would retry for seconds, and then report `SlowDown` for revoked credentials. |
| **The Go client repeats `ErrUnavailable`, five times within `RetryTimeout`** | Chosen. That error already proves that nothing was applied, so the rule covers every such cause, for the mount, Python and the CLI. S3 clients repeat a 503 themselves. A real outage is reported up to 1.5 s later. |

`ErrThrottled` is not repeated: the worker has done that, or is shedding load. Parts were retried for about 3 s, and now are for `RetryTimeout`.

## Regions (N7)

A 400 without `x-amz-bucket-region` now causes one shared lookup: HeadBucket, and then an empty listing for the `Region` of its error document. Parsing the failed request's own body
would not do, since a HEAD has none and the SDK discards that element. Each 400 to a HEAD costs this lookup, which ends at the first answer that accepts the region.

## Unordered listings (N8)

The cause was in the error chain, but only the first `*object.Error` crosses the protocol, and that had the generic text. A directory bucket is now refused by its reserved
suffix, before any request. Any other bucket is refused once every attempt of a listing was out of order. Both give 501, so clients do not retry, and log once a minute.

## Found by reading

- Go dials the first address that accepts. The dialer now picks a random one of the preferred family, and falls back to the standard dial after 500 ms. Not measured against S3.
- Growing parts end at 7.8 TiB. No growing schedule reaches 50 TB, which needs 93% of the 10,000 parts at their maximum, so the caller passes `ExpectedSize`. Smaller objects keep their ETags.
  A stream of unknown size keeps the limit, with an error that says so. Only the arithmetic is tested.
- ListBuckets used the paginator without a page size, which sends an unpaginated request.
