# A multipart move stored 160 of 200 MiB, deleted its source and succeeded

**Found by** a review of the tests, one of which asserted the truncation, and shown by the tester of recorded suspicions.

**How it showed.** A direct upload of 16 minutes completed. s3fs listed the old size, the gateway restarted, and `mv` exited with 0.

**Cause.** The check of CompleteMultipartUpload had the evidence and discarded it: if the source's Last-Modified was over 15 minutes old, although that is the start of an upload,
or if the source was written through the cache. Its record was also in one endpoint's memory.

**Fix.** An upload whose first part is a range at a source's start, copied without `x-amz-copy-source-if-match`, is completed only if it is as long as that source, whoever wrote
the source and when. The record has the source's ETag too, so a source that changed after that part is refused as well: the parts could be of two versions.

| Where the record is | Result |
|---|---|
| The endpoint's memory | A restart or another endpoint loses it. |
| The part's ETag, which the client sends back | It takes no store request. But a client that completes from ListParts evades it, and one that compares the two ETags breaks. Not built. |
| A reserved part of the upload | It ends with the upload, but a part cannot be read back, and clients may use every number. Not built. |
| **An object under the control prefix** | Chosen. It is written before the part, and deleted after the completion or abort. An hourly sweep deletes those whose upload the store no longer has. |

A GET at every completion would put each file that pyarrow writes on the control prefix's request limit, which the ring's polls share. So an endpoint remembers the ETag of a first part
that it has received as a body, and then reads no record. Losing that memory costs only the GET.

**Tests.** `TestMissedVersionIsRetained/PartialCopyOfSlowUpload` failed without the fix; it replaces the test that asserted the truncation. `TestCopies` has the other cases, three of which
had asserted that such a copy succeeds. `RewriteOfOldBytes` had marked this refusal as a bug, and is deleted. The tester's script holds.

**Cost.** By counting: a multipart copy without a condition takes a PUT, a GET, a ListParts, a HEAD and a DELETE more. Any other S3 upload takes one GET if another endpoint received its first part.
A deliberate copy of a source's start must now name the ETag. If the DELETE fails, the names of the source and the destination stay in the control prefix until the next sweep.

**Not covered.** A later source of a concatenation is checked only by the endpoint's records, and so is a source that changes before the first part but after another one was copied.
