# A change in place keeps the object's properties

**Problem (L18, N2, N3).** No upload carried tags, so the mount refused changes to tagged objects, except through `O_RDWR`, [which SQLite needs](bugs/mount-refusal-made-database-unreadable.md). Those lost the tags, and
every change reset the storage class and the encryption key.

**Chosen.** Every conditional upload that no `O_TRUNC` open has changed sets `KeepsMetadata`, and the worker reads the properties at that moment. So tags that are added while the file is open stay too. The refusal and its exemptions are gone.

If the workers cannot read tags, the close fails, which shells and mappings ignore. The design refuses the first change, and the open for `O_RDWR`. The mount refuses the open in every mode but `O_TRUNC`: it is one rule, it needs no error
that sticks to a handle, and it runs beside the sync that such an open makes anyway. A missing `s3:PutObjectTagging` shows only at the close.

**Cost.** 20 appends by a shell took 140 store requests instead of 100, and 3.52, 3.43 and 3.35 s instead of 2.67, 3.12 and 2.75 s.

**Assumption.** No S3 condition covers tags, so a direct PutObjectTagging during the upload is lost.

**Tests.** `TestNamespace/properties` and `/unreadable-tags`, and `TestTaggedObjectOnMount` on versitygw. They replace `append-with-unreadable-tags` and `tag-check-after-failed-removal`, which tested the removed check.

## A rename onto equal bytes

The manual said that the destination changes in one step. It is written twice, on purpose: a copy with the replaced version's ETag could be removed by a pending conditional DELETE, so a multipart copy follows. Starting with that
would need to know beforehand which ETag the store will give. Both versions have all the bytes, so I corrected the sentence.
