# A replica that followed a new file's first read cost two HEADs

**Found by** the developer of the S3 endpoint, when `TestHealthyCluster/NewObjectTakesTwoStoreRequests` failed once on busy cores: a listed file took 3 store requests.

**How it showed.** 177 copies of that case, beside the other cases and six busy loops on three cores, failed twice. 240 copies without the other cases did not.

**Cause.** A build with logging showed the same order in both failures of another run. The view's holder answered the first lookup, and the owner got its replica 2 and 7 ms after the GET had started.
By the code, an owner fetches no replica until its registration is active. The new record ended the GET's attributes, which took a HEAD. That counted as a new view, so the attributes
were also [renewed after 2 s](cached-read-waits-for-paused-store.md).

**Fix.** Only attributes that the cache has shown, and that have then ended, are renewed.

**Test.** `TestAttributesThatEndBeforeTheirFirstReuseAreNotRenewed` failed without the fix. Under the same load, 6 of 531 copies then took 2 requests, and none took 3. The case itself is unchanged.

**Cost.** If a new view falls between the first and the second read of a new file, the next one can end its attributes too (`TestKnownIssueNewViewEndsAttributesOfNewFile`).
