# A worker does not learn a bucket's region from status 307 (open)

**Found by** the tester of the contracts with S3, on a mock. With a new control bucket in another region, the worker did not start within 60 s. That tester found a capture of such a response from the global host name, but none from the regional one that workers use.

**Cause.** `hasWrongRegionStatus` accepts only 301 and 400. **Not fixed:** accepting 307 there was not tried.

**Test.** `TestKnownIssueTemporaryRedirectHidesTheRegion`.
