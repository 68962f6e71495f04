# A copy from an invalid key lost the store's error code

**Found by** the tester of the endpoint's fixes. It came with [the HEAD before each copy](copy-admitted-delete-of-later-write.md).

**How it showed.** On MinIO, a copy from a key with `..` got `BadRequest` instead of `XMinioInvalidObjectName`, and one from invalid UTF-8 got `AccessDenied`.

**Cause.** The read guard returned the error of its HEAD, whose response has no body.

**Fix.** After a 400 or `AccessDenied`, the copy goes to the store, and the guard records no version for it. An unconditional part copy with a range cannot be checked without the source's size, so it still gets the HEAD's error.

**Test.** `TestCopyOfARejectedSourceIsLeftToTheStore` fails without the fix. The tester's script holds.
