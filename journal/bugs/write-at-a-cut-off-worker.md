# A write at a worker that is cut off from its peers seemed to wait without a bound

**Found by** an audit with partitions of 12 s. Writes waited for the whole partition and then succeeded, and the manual gave no limit.

**Verdict.** The wait has a bound, which those partitions did not reach. The product is unchanged, and the manual now states it.

**Run.** One of three workers was cut off from its peers, but not from clients or the store, for longer than any write waited. Nine PUTs went through each interface, at the
start of the partition and 6 s later, into directories that had been listed.

| Interface | At the start | 6 s later |
|---|---|---|
| Go client | Five succeeded within 2 s. Four got `InternalError` after 31 or 32 s | All succeeded at once |
| S3, at a healthy worker | All succeeded within 2 s | All succeeded at once |
| S3, at the worker that was cut off | One succeeded. Eight got `InternalError` after 32 to 36 s | All got `InternalError` after 30 to 32 s |

The error says that the store holds the write, and that the cache could not be synced. The bound is the router's 30 s of retries, within the 45 s of `syncTimeout`.

**Not built.** Failing those writes as soon as the worker leaves the ring. Every short partition, and every removal of a worker that was only late, would then turn writes
that now succeed into unknown outcomes. `TestKnownIssueWriteAtCutOffWorkerWaitsForThePartition` shows the wait.

## A crash during a write

An S3 endpoint sends `HT`, the start of its status line, to confirm that the client still waits. A crash after that leaves the client with those bytes.

**Run.** The only worker was killed and restarted while the store held one PUT of each client. The AWS CLI, boto3, pyarrow, s5cmd, s3cmd and rclone repeated it and
succeeded, with their default settings. `rclone --retries 1` failed with `malformed HTTP response "HT"`.

**Why it stays.** The confirmation keeps an abandoned write from replacing a later one, and only acknowledged bytes prove that the client's socket is open. Any bytes before
the result are an incomplete response. Whole interim responses [broke s3cmd and nginx](unrequested-100-continue.md). TCP's urgent byte was not tried: a middlebox that
clears its flag would corrupt every response. `TestKnownIssueCrashAfterAProbeCutsTheStatusLine` shows the bytes.
