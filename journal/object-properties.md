# Rewrites keep tags, storage class and encryption

## Problem

An append, a change in place and a move create a new object. S3 gives that the bucket's defaults, so on MinIO an SSE-KMS object became plaintext (N2), the
storage class was reset (N3, L19), and tags were lost or the write was refused (L18).

## Who reads the properties

| Option | Result |
|---|---|
| The client sends the attributes of its cached HEAD | They lack tags, can be stale, and no longer have the KMS key (below). |
| A wrapper in front of write-through | My first plan. Its 412 would bypass the machine, which syncs the path after a rejection, and the worker's assembly needs another layer. |
| **The store client, just before each attempt** | Chosen. `KeepsMetadata` and `Inheritance` are options of the write, and a resend reads again. A failure is a write that was not applied. |

The source of a move is named with its ETag, so the properties belong to the copied bytes. A changed source gives `SourceChanged`, not 412: the machine would take
412 for a lost race at the destination and resend until its window ends. The native server requires read access to that source, or tags could be copied out of
any object. CreateUpload does not run the machine, so the router syncs after its rejection.

Cost, counted from the code: three concurrent store requests for an append or a multipart copy (HEAD, tags, annotations), and one HEAD for a move by CopyObject.

## What is kept

- A plain copy keeps only tags, as CopyObject does. Keeping the KMS key would break copies between regions that work today.
- A move keeps all three, also across buckets. Only GetBucketEncryption could tell an object's own key from its bucket's default, and a loud failure is better than a silent change.
  The exception is SSE-S3 on Amazon S3, which every object has: keeping it would downgrade each move into a bucket whose default is SSE-KMS.
- A marker's copy sends the class, because it replaces the attributes, after which MinIO resets the class.
- Annotations can be written only after an upload, which is not atomic, so such a write is refused. A store without them answers `?annotation` with the object, so the
  request has a one-byte range, and a response with an ETag counts as no support. Only a mock has tested Amazon's answer.
- Not kept: an ACL, which would cost another request and permission and is disabled in new buckets; Object Lock, whose locked version stays in the bucket; and Amazon's encryption
  context, which no read returns. No S3 condition covers tags, so one that is added during the write is lost: an assumption.

Storage class and encryption among a caller's *attributes* were ignored, so that the attributes of a read could be reused. That dropped
`attributes={"x-amz-storage-class": ...}` in Python. The Go client now takes them as properties. It refuses `aws:kms` without a key there, which is what a cached read returns:
S3 would pick its managed key instead of the object's or the bucket's.

## Encryption that changes in place (N5)

UpdateObjectEncryption changes the key, or SSE-S3 to SSE-KMS, under one fingerprint.

| Option | Result |
|---|---|
| Never treat encrypted objects' attributes as final | A HEAD per file and bound for every object on S3. |
| Omit the headers from every read | Uniform, but a PUT followed by a HEAD no longer shows its key. |
| **Omit them from final attributes only** | Chosen. Others are renewed within the bound. `aws:kms` stays, since no call leads away from it and clients need it to judge the ETag. |

So two HEADs of one version can differ. The mover compared whole attributes before it deleted a source, and would have kept it; it now uses `Info.IsSameWrite`.

A [later check](bugs/check-of-python-and-request-meaning.md) changed the handling of Object Lock and of a denied listing of annotations.

## Settings that the workers may not read

That check had let a write pass when the store denied the listing of annotations, to spare upgraders one permission, and a HEAD omits a lock for credentials that may not read it. Both dropped a setting silently.
The rule is now the one that tags had: **a write that must keep a setting fails unless the setting was read.** The upgrade already needs the permissions for tags, so it gains no step.

| Way to see a hidden lock | Result |
|---|---|
| Read the bucket's lock configuration at each move | Every move in every bucket would need a new permission. |
| **Read the retention and the legal hold, only if the source has a version ID** | Chosen. Object Lock requires versioning, which any HEAD shows. It costs two concurrent requests per move in such a bucket, and none elsewhere. |

The mount's `open` for a change in place now makes the same check as the upload, because shells ignore a failed `close`. The denials were tested on mocks only; MinIO's moves pass as before.
