# The read guard cannot tell some right requests from wrong ones

**Found by** the testers of the read guard. Open.

S3 has no session. Without `If-Match`, a request does not say which response it builds on, and the guard knows a client only by its address, key and `User-Agent`. In each row, both
clients send the same requests and every worker has the same state, so any rule answers both alike.

## The guard admits both

A refusal would stop the client in the last column, which is the usual one. The cases are in `TestKnownIssues` of `internal/s3/readguard`.

| Requests | The client that is harmed | The client that is right |
|---|---|---|
| A range, after the endpoint's and the owner's records are both lost | Has read the old footer before the loss | Reads one record of a file for the first time |
| A delete, after the same | Has downloaded the old version | Deletes a file that it never read |
| A read, and a delete or range of a version whose Last-Modified is over 2 s later | Has missed those bytes, which were then written again | Has read the version that was current, as it would on the store |
| A range of the old version, a HEAD, a range of the new one | Asks for the size in mid-read | Starts over, as every client does after a 412 |
| A listing that shows a file, and its delete | Has had a listing without the file from another endpoint, or from this one before a restart | Is a plain `rm --recursive` |
| A range, or the last part of a copy, that ends before the file does | Has the old size from such a listing | Reads or copies the start of the file |
| A listing with an old, round size, one with the new size, and a range that ends at the old | Is the process of the first listing | Is that of the second, and reads a block |

Two ways to keep more state were rejected on paper. To share listings among endpoints, each page would take a call to its directory's owner, and each delete or range one to the owner
of every parent directory, and a takeover would still lose them. An endpoint could treat its start as an [eviction of every client's pages](evicted-pages-lost-omissions.md), but then
each restart would refuse the `rm` of all recent direct writes for 15 minutes. A client that reads with `If-Match`, or syncs the prefix before a move, is in none of these rows.

## The guard refuses both

Each refusal came with a fix of a loss that real programs had shown, so none is undone. The cases are in `TestKnownIssueDeleteAfterAnotherProgramsReadIsRefused` and `TestKnownIssuesOfStores/RangeAtEarlierListedSize`.

| Requests | The client that is refused in vain | The client that would lose data |
|---|---|---|
| An outdated HEAD, a refused delete, a current HEAD, a delete | `rclone deletefile` | A program that finds its copy equal to the first HEAD, and then repeats only its `rm`, which sends a HEAD. `rclone copyto` followed by `rclone deletefile` is one. |
| A listing without a file, one with it, a GET by another program of the host, a delete | A consumer that lists and deletes with boto3, and reads with pyarrow | `aws s3 sync` and `aws s3 rm`, while an unrelated job on that host reads the new file |
| A listing with the old size, one with the new, and a range that ends at the old | A reader of fixed-size records | pyarrow with a `Dataset` from the first listing, which loses the new rows |

Connections do not separate them: one process can be on either side of the first and last rows, and the second has the same programs on both.
