# The trash could not copy, list or restore some objects

**Found by** the testers of the S3 interface (the key and `Expires`) and of the stores' contracts (encryption and Object Lock).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On versitygw, one deleted Latin-1 key failed `trash ls` and `purge` of its bucket, and the expiry of its shard. | The key became a directory, and versitygw answers 500 to a listing that enters it. | Such a key is hashed. A search still covers the name that 0.2.0 gave it. | `TestKeyThatIsNotUTF8IsHashed` |
| On MinIO, a restored object lacked `Expires`. | MinIO's CopyObject drops it. | A copy names the attributes of an object that has one. So does a move. | `TestCopyNamesExpires` |
| A copy of an ordinary S3 object named `AES256`, which overrode the KMS default of the trash's bucket, or was denied by its policy. | S3 reports that for every object without a stronger setting. | A copy names it only if the probe's object in that location was not encrypted. | `TestCopyNamesSSES3OnlyIfItWouldBeUnencrypted` |
| With a default Object Lock there, a key with a hashed name could not be deleted. | Its record had no Content-MD5. By reading, neither had a restore by PUT. | Both have one. | `TestUploadsOfTheTrashHaveADigest` |

Each test fails without its fix.

Naming the attributes in every copy was suggested, and rejected: a HEAD can omit metadata that a plain copy keeps.
The script for the encryption models the bucket's policy but not its default encryption, so its probe object is unencrypted, and it holds only once its proxy reports `aws:kms` for that bucket, as S3 does.

**Cost.** A restore by PUT, on a store without conditional copies, reads the copy twice. An SSE-S3 object that has been through a trash with a KMS default is restored with that KMS key,
because the copy does not tell whether its source named the key. On versitygw, a directory that 0.2.0 has made for such a key must still be removed in the file system.
