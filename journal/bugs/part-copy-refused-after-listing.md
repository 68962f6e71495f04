# A correct multipart copy stayed refused after a sync

**Found by** the tester of the S3 fixes. It came with the check of part copies, and was never released.

**How it showed.** s3fs read a file, which was then overwritten directly. After a sync, a recursive copy listed the right size and got 412
after 0, 6 and 41 s.

**Cause.** Only a HEAD or a GET replaced the record of the outdated read, and s3fs starts over with a listing.

**Fix.** A part copy is admitted if a listing after that read has shown the client the store's ETag, and that is not the ETag of the read.
The endpoint sends its record of the listing to the owner, which applies the same rule. The client may then delete the source.

**Test.** `TestHealthyCluster/Outdated/*/PartCopyAfterNewListing` failed without the fix. All three copies of the tester's script succeed.
