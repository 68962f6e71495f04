# The S3 endpoint deviates from HTTP in three responses

**Found by** the second review of the documentation.

**How it showed.** An HTTP/1.1 request without `Host` was served. `Transfer-Encoding: gzip, chunked` got 400 instead of 501. A 405 had no `Allow`.

**Cause.** The parser only looked for a repeated `Host`, and had one error for every transfer coding but `chunked`. Error responses had no header of their own.

**Fix.** A missing `Host` gets 400, except in HTTP/1.0. Other codings before a final `chunked` get 501. A list that does not end in `chunked` still
gets 400, because its body has no known end. A 405 lists the methods of its resource.

**Test.** `TestInvalidRequestsGetTheStatusOfTheHTTPStandard` fails without the fix for each of the three. The server's tests now send `Host`,
and so do the malformed heads, so that each is still rejected for its own fault.

**Also.** The same review found that the parser of the store's listings rejected attributes in single quotes. It now skips quoted values of both kinds, with any `>` in them.
`TestAttributesAreSkippedWithEitherQuote` fails without that.

**Cost.** None. SigV4 signs `Host`, so every S3 client sends it.
