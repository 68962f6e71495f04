# A failed rename took its own multipart copy for another client's write

Availability. Release 0.2.0 removed no copies. Found by the tester of the write path.

**How it showed.** A DELETE of `out/a` got one 500. A directory's rename copied the same bytes there, and then failed at another file. It logged "another client has written the destination" and left its copies, so the repetition got `ENOTEMPTY`. Without the failed DELETE, the repetition succeeded. The sources stayed complete.

**Cause.** The worker sends that copy as a multipart upload, and `Writer.Copy` reports its own clock from before the upload as Last-Modified. If the store's is a later second, `removeCopy` sees a later write.

**Fix.** After a copy whose ETag is not that of a single part, a directory's rename reads the Last-Modified with a stat, as it already did for its own multipart copies.

**Test.** `TestOwnWrites/removal-of-multipart-copy` fails without the fix.
