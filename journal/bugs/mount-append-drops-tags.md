# An append on the mount dropped the object's tags and storage class (partly open)

**Found by** the tester of the clients, on MinIO, and for tags on versitygw too.

**Cause.** A change in place uploads a new object, and no write through the cache carries tags or a storage class.

**Fix** (`internal/cli/fuse/tags.go`). As [a multipart copy](tags-were-invented.md) does, the mount asks for the tags and refuses a tagged object. It asks at the first `write` or truncation, which
then fails with `EPERM`, because shells ignore the result of `close`. A transient failure of the request fails that call too. Descriptors with `O_RDWR` are exempt except for appends, because
[their refusal made SQLite databases unreadable](mount-refusal-made-database-unreadable.md). The check was also [skipped after a failed removal](mount-failed-removal-skips-tag-check.md).

| Considered, not built | Why not |
|---|---|
| Sending the tags with the upload | Any key with write access could then set tags under the workers' credentials, on which bucket policies can depend. A scanner's verdict would also pass to bytes that it has not seen. |
| Refusing at the `open` | `numpy.memmap` and SQLite open for writing by default, also to read |
| Refusing at `close` | A log whose object is tagged while it is open would lose its later lines |

**Tests.** The `tagged-` cases of `TestTaggedObjectOnMount`, on versitygw, and `TestNamespace/append-with-unreadable-tags` fail without the fix. The tester's script expects the append to
succeed, and now ends with `EPERM` at it.

**Cost.** One GetObjectTagging for each open file that is changed in place. On the emulator with its default latency, on a busy machine, the median of one run of 21 appends went from 104 to 135 ms.
In a bucket whose scanner tags every object, appends fail.

**Still open.** The change is stored without tags in these cases:

| Case | Why it is not refused |
|---|---|
| The first change is made through a descriptor with `O_RDWR`, and is no append | Refusing it was tried and undone, as above |
| The first change is made through a shared mapping | The mount learns of it at the write-back, whose failure `munmap` does not report. A refusal would lose the bytes instead of the tags. |
| The object is tagged after the file's first change | A direct PutObjectTagging leaves the ETag as it is, so no condition on the upload detects it, and a check before the upload is the refusal at `close` |
| The workers may not read tags, or are of `64f86ac` | A tagged and an untagged object then [give the same responses](copy-needs-permission-for-tags.md), so every append would fail. The mount logs a warning. The tester of the mount's fixes found that the manual omitted the earlier workers, which it and the upgrade steps now name. |

The storage class becomes the bucket's default, as with every write through the cache. The mount cannot tell a class that the writer chose from one that a lifecycle rule assigned,
and a refusal would fail every append to an old log. `TestTaggedObjectOnMount/KnownIssueReadWriteDescriptorDropsTags` and `/KnownIssueMappingDropsTags` show the first two cases, and are marked as expected to fail.

**Later.** [mount-tags.md](../mount-tags.md) has what replaced this state.
