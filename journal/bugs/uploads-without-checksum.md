# Uploads reached the store without a checksum

**Found by** the testers of the data path, of the S3 endpoint and of stress; for large bodies, by the review of the documentation.

**Symptom.** A proxy changed one bit of a body on its way to the store, and the PUT was acknowledged. Bodies above 256 KiB never had a
checksum, and small ones lost theirs while large uploads held the spool's memory.

**Cause.** The spool was optional. A body streamed to the store while it arrived, so its digest was not known when the header went out.

**Fix.** Every body and part is spooled and hashed whole, and is sent with `Content-MD5`. An eighth of the spool's memory is kept for small bodies.

**Options left out.** Comparing the returned ETag finds the damage after it has replaced the object. A trailing checksum keeps the streaming, but
not every accepted store decodes it, and parts need it declared for the whole upload.

**Test.** `TestDamagedUploadsAreRejected`, which failed before. The testers' three scripts hold.

**Cost.** The two transfers of a large PUT no longer overlap, and [some clients](slow-store-timed-out-upload.md) hear nothing during the second.
With a full disk, a body that does not fit the spool's memory gets 503 (`TestUnusableDiskRefusesOnlyWhatDoesNotFitInMemory`). That test replaces one which
expected such a body to stream. The tester of these fixes reported it as a regression (a PUT of 200 MiB fails, parts of 8 MiB pass). Large bodies
[now stream with a trailing checksum](slow-store-timed-out-upload.md#streaming) where the store verifies one, and that tester's script holds.

**Every path, checked again.** The S3 endpoints, the Go client, Python, the mount and the CLI all write through a worker's spool, whose every attempt has `Content-MD5` or a trailing CRC32. Copies send no bytes. The emulator, versitygw and MinIO
each rejected a wrong `Content-MD5` in a small and a large PUT and part. The probe tests only the trailer, so a store that ignores `Content-MD5` would go unnoticed. The objects under the control prefix have a digest too, except the probe's own.
A ring document of over 256 KiB had none, and now has (`TestLargeDocumentHasAChecksum`).
