# A check of Python's writes, request meaning and the start-up probe

A tester who wrote none of these used them with real clients on the emulator, MinIO 2025-01-20 and versitygw. Nothing ran against Amazon S3.

## Found and fixed

Each test failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `to_csv("x.zip", mode="a")` destroyed the archive, and h5py lost a dataset in `a+b`. Both reported success. | The new append modes appended a write that followed a `seek`, as `O_APPEND` does. e32fee3 had refused these modes. | Such a write raises unless it is at the end, and the object stays. A write after a read still appends. | `test_write_at_a_chosen_offset_is_refused_in_append_mode`, `test_pandas_append_does_not_damage_a_zip_archive` |
| A rename dropped a legal hold or a retention. | Nothing read them. | Refused; see below. | `TestClusterOnMinIO/MoveKeepsObjectLockOrIsRefused` |
| With e32fee3's permissions, S3 would have denied every append, and every delete or overwrite that the trash copies in parts (mock). | A denial of `s3:ListObjectAnnotations` failed the write, although few objects have annotations. | The write proceeds, and the worker warns once an hour. | `TestUploadThatWouldLoseAnnotationsIsRefused` |
| Sharded zarr arrays raised `AttributeError` under `simplecache::`, as did `read_block` and negative offsets under both caches. | The local file had no `size`. | It has one. | `test_reads_that_need_the_size_of_a_copy` |
| `fs.open(path, "w", encoding="utf-16")` wrote a file that the same encoding could not read. | CPython omits the byte order mark if a file cannot seek. | The text layer writes it. `fsspec.open` adds its own layer, and gives the same bytes as with s3fs (both were run). | `test_text_has_one_byte_order_mark` |
| A worker whose store throttled every request logged nothing in 400 s. One check took 54 minutes of virtual time. | The probe's new 64 attempts were multiplied by 8 for the cleanup and 8 for the check, and by another 64 for trailers. | A request that is throttled for 45 s ends the probe, and the cleanup after a failure of the store gets 5 s. The log line came after 96 s. | `TestProbeOfAFailingStoreEnds` |

The first fix of the probe kept the count of 64, passed its test, and still logged nothing in 200 s: the limit had to be a time, because one attempt of the check for a lock
waits for HEADs. Afterwards 30 simultaneous probes took 8.7 s and none failed, as before.

`s3:ListObjectAnnotations` exists: the reference of ListObjectAnnotations names it. The SDK's HEAD has no count of annotations, so there is no check without that permission.
The SDK's documentation says that Amazon's own multipart copies drop annotations by default.

## The silent drops that were left

| Object Lock, options | Result |
|---|---|
| Forward the settings | Any write key could put an irrevocable COMPLIANCE lock on new bytes, and an old date would replace a longer default. Rejected. |
| Refuse every locked source | In a bucket with default retention, no temporary file could be renamed. Rejected. |
| **Refuse a move unless the destination's default is at least as strict** | Chosen. It uses the HEAD that a move already sends, and one more request only for a source under retention. A hold is always refused. |
| Refuse an append too | The mount would report it at `close`, which `echo x >> f` ignores, so data would be lost to save a setting. The locked version stays under the same key. Not built. |

A store hides the lock from workers without `s3:GetObjectRetention` and `s3:GetObjectLegalHold`, so with e32fee3's permissions a move is as before.

**An ACL stays dropped.** No HEAD shows it, so each move would cost a request and `s3:GetObjectAcl`. An ACL has only grants, so its loss gives nobody access.
S3's CopyObject resets it too. No store that ran here was used to test object ACLs, so there is no marked test.

**A checksum stays unstored** (`TestClusterOnMinIO/KnownIssueChecksumIsStored`). A refusal would fail every current SDK, and a refusal of only the explicit algorithms would
fail programs that e32fee3's manual allowed. Forwarding is not cheap. A request has one checksum, and a streamed upload uses it for the worker's CRC32 trailer, the only algorithm that
the probe verifies: a store that ignored the client's would verify nothing. Spooling each such upload would end streaming for the AWS CLI's default. A multipart upload needs the
algorithm at its creation and each part's checksum at its completion, which the native protocol does not carry.

## Verdicts

| Item | Verdict | Reason |
|---|---|---|
| W2, same as the store | Confirmed | Its test runs both sides and asserts the mixed ranges. s3fs 2026.9.0 on MinIO also gave the same bytes as ringcache, by `cat_file` and by `open`. |
| `TestErrorsOfAmazonS3`: `SlowDown` in a 200 response is throttling | Confirmed | It still asserts one class and status. S3 defines an error in the body as a failed request, the resend keeps its condition, and `InternalError` stays unknown. |
| `test_move_that_has_copied_does_not_report_not_applied` | Confirmed, stricter | It expects the same error, which only a failed DELETE after the copy gives, and now both objects too. |
| Repeating a throttled request of the probe | Confirmed, with the limit above | A throttled request was not applied. A lock that three tries miss only makes uploads stream. |

Two tests were changed here. The case "denial" of the annotation test now expects success. The random comparison with a local file seeks both files to the end before a write that is now refused.

## What held

Six threads appended unique lines to three files, one of 9 MiB, by `with` blocks and bare closes in modes `a` and `r+`. For 90 s, one of three workers was killed or paused eight times.
The emulator also lost, dropped and delayed writes. Tags and metadata remained, and the cache's final bytes were the store's.

| Store | Acknowledged, each stored once | `VersionChangedError`, none stored | Unknown outcome, none stored twice |
|---|---|---|---|
| Emulator | 1,595 | 1,602 | 170 |
| MinIO | 1,371 | 1,363 | 7 |
| versitygw | 2,166 | 2,093 | 6 |

- Appends, changes in place and moves between buckets kept the properties that each store has, at 0 and 10 bytes and 20 MiB. A plain object that moved into a KMS bucket on MinIO was encrypted, and stayed so on its way back.
- pandas, pyarrow, numpy, h5py, zarr, zipfile and `torch.save` worked. Seven actions of a fork on an open append left the parent's file intact.
- None of 38 mutations under each of the three local caches changed the store. fsspec's mapper swallows the refusal in `clear` and `pop`, as it does any error.
- No default header of rclone (three providers), the AWS CLI, s5cmd, s3fs, minio-py or pyarrow was refused.
- Workers with only e32fee3's permissions on MinIO ran those clients, except s3fs, which was not run there. They also ran appends, moves and trash copies, one of 260 MiB.
  `rclone purge` then logs the denied GetBucketVersioning and succeeds. With that permission it gets 501 in a versioned bucket and deletes nothing; `rclone delete` works.
- A checkpoint, append and move passed two `ExpiredToken` responses to each kind of mutation. Of a 5 s rejection of all requests, a 20 MiB upload survived; a small one raised `UnavailableError` after 1.3 s.
