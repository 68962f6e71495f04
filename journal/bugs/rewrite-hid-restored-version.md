# A rewrite just after a direct restore admitted the delete of an omitted file

**Found by** the second tester of the endpoint's fixes. It came with [the exemption of rewritten old bytes](equal-rewrite-caused-refusal.md).

**How it showed.** On a versioned MinIO bucket, the delete marker of a 36 s old file was removed. A listing omitted the file, and another client changed its metadata. The first client listed again, and its delete got 204.

**Cause.** The owner took Last-Modified for the time of the direct write, but a restored version keeps its old one.

**Fix.** The exemption is removed, so its needless refusals are back.

**Test.** `TestRewriteOfARestoredVersionStaysADirectWrite` fails without the fix.
