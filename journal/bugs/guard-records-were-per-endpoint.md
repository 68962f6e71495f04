# Another endpoint, a restart or an eviction left a client unguarded

**Found by** the audit, as ranges of two versions across a restart of a worker. The manual then stated it as a limit.

**Cause.** Only the endpoint that sent a response had a record of it, and a missing record admits everything.

**Fix.** The lookup of an S3 endpoint names the client, the kind of read and the endpoint's random ID. The owner of the path runs the
same rules on a second table. It refuses only for a response of another endpoint, or one whose record the endpoint no longer has,
because an endpoint knows more about its own: connections, and which bodies were delivered. Deletes and copies ask both. If one worker
has both roles, it also sends the record to the path's next owner: at once for a first range, and otherwise within 10 ms.

The field is optional, so the protocol version stays 2. A lookup that an older worker rejects is repeated without it. A loopback
address now stands for the host's name, or the clients of all per-host gateways would be one client at the owner.

| Option | Verdict |
|---|---|
| The owner's record alone | Built first. It does not cover a worker that is the endpoint and the owner. |
| Every response waits for the next owner | Built. 0.64 and 0.68 times the operations per CPU-second. |
| One record per path, for all clients | Rejected on paper: every reader of an overwritten file is refused at every endpoint. |
| Refuse any unrecorded range of a recent version after a restart or an eviction | Rejected on paper. The next range of an old read and the first of a new one are the same request, and the lost log of writes cannot show that the file was written through the cache. So each restart, and any load that evicts, would fail readers of files that were never overwritten. |

**Tests.** `TestHealthyCluster/Outdated/*/OtherEndpoint` and `TestProcessFailures/P4/OutdatedReadAcrossRestart` failed without the fix.
`TestRecordAtTheOwner` has the rules, and `TestKnownIssues` what remains.

**Audit.** `go run ./test/audit -scenario pipelines`, one run each of about 2,000 outdated reads: 65 mixed across a restart before, 17 with the
owner's record alone, and 6 now. Its schedule kills two workers at once, and others 10 s apart, which loses both records. The six were not traced.

**Refusals.** Eight clients read two ranges of 20 keys for 40 s, while each key was overwritten directly and synced about every 3 s.
A refusal is needless if the read's first range was current, or is the refused request. One run each, of about 6,000 requests, before the next owner had records:

| Each request goes to | Release | Outdated reads that mixed | Needed refusals | Needless refusals |
|---|---|---|---|---|
| One gateway | Before | 0 | 45 | 2 (0.03%) |
| One gateway | After | 0 | 43 | 0 |
| Any of four endpoints | Before | 25 | 103 | 569 (9.1%) |
| Any of four endpoints | After | 0 | 100 | 483 (7.7%) |

**Cost.** `ringcache bench read-small --protocol s3` on three workers, three side-by-side runs on shared cores: 0.84, 0.85 and 0.83 times
the operations per worker CPU-second, and 0.94 to 0.95 without the record at the next owner, which concerns one request in as many as there are workers.
The default mix over S3 had no error and no wrong answer. A first range, a delete or a copy at the owner's own endpoint also waits for a paused
next owner, until that has left the ring. An unconditional delete or a copy makes one to four more calls between workers. Records are larger, so a gateway keeps 300,000 in place
of 400,000. A worker's two tables take a 64th of its memory, where one took a 128th.
