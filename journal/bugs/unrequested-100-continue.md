# An unrequested `100 Continue` failed s3cmd and hung clients behind nginx

**Found by** the tester of the S3 endpoint, with four `SlowDown` answers of the store.

**Cause.** Each send was confirmed with two bytes of the response, and only nine bytes fit every status line.

**Fix.** A condition is confirmed once, however often it is resent: the guarantee needs only that it was chosen before the client gave up. Without
`Expect: 100-continue`, the endpoint stops at the ninth byte. From the third confirmation on it sends one byte, so that seven fit instead of four.
By my estimate, four would have failed about one write in 10,000 to the hot keys of `verify`.

**Tests.** `TestEachConditionIsConfirmedOnce` and `TestProbesLeaveTheResponseIntact`, which failed before. The script holds.

**Cost.** Those later confirmations can wait 40 ms for a delayed acknowledgment, and a write that loses seven races gets 503.
