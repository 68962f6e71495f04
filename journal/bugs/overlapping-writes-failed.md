# Overlapping writes to one key failed after 60 s

**Found by** the testers of the data path, of the S3 endpoint and of the history. Partly open.

**Writers through the cache (fixed).** 870 of 3,000 PUTs of one key got 503, because the wait for the key's lock counted toward the 60 s in which a
write may be sent. It no longer does, and all 3,000 succeed, one store round trip after another. `TestWaitForThePathDoesNotCountTowardTheSendWindow`
failed before.

**A faster direct writer (open).** A PUT of 64 MiB was sent 66 times beside two direct writes a second, and failed after 61 s. Every write is
conditional on the ETag before its upload, so it cannot win. Without a condition the store cannot tell a live PUT from an abandoned one that
arrives after a later acknowledged write, and that loss is worse. Neither of these was built: a multipart upload changes the ETag's form, and
has to start again after a conflict; a staging key only shortens the window, and needs a key that the client may not write.

The write now fails after six uploads (5.8 s in the script), with a message that names the cause. `TestLargeUploadBesideAFasterWriterFailsEarly` took
60 s and failed before. `TestKnownIssuesOfStores/FasterDirectWriter` shows what remains.
