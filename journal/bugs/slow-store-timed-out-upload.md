# A PUT that took the store over 60 s timed out in boto3

**Found by** the tester of the fixes of the S3 endpoint: 640 MiB to a store with 10 MB/s. It came with [spooling](uploads-without-checksum.md).

**Cause.** The client had sent everything, and heard nothing while the worker uploaded.

**Fix.** Once the body has arrived, a client that sent `Expect: 100-continue`, as boto3 does, gets a byte of an interim response every 5 s.

**What remains.** Any other client can be sent only nine bytes, which the confirmations need. Its read timeout must cover the upload to the store
(`TestKnownIssueSlowUploadShowsNoProgress`). The next tester showed that the interim bytes do not help pyarrow either, which gives up after 3 s below
1 byte/s: its parts of 10 MiB failed at 1 MB/s a stream and passed at 2 MB/s. s5cmd, whose HTTP client accepts five interim responses, failed an
upload after 616 s (one run). Only streaming with a trailing checksum would fix both.

**Test.** `TestSlowUploadKeepsItsClientWaiting`, which fails without the fix. The tester's script holds.
