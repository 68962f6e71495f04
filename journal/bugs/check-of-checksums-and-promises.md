# Check of checksums and promises

A model that wrote none of the checked code made these runs, on a machine whose load average was 70 to 95 on 32 cores.

## Parts without a checksum failed

One program sent 142 multipart uploads to each store, to a worker of e32fee3 and to a current one. They varied the upload's algorithm and type, the part's
checksum or copy, its size (100 bytes, 2 MiB) and the list of parts. versitygw accepts a part without a checksum under `FULL_OBJECT`, computes one and returns it.
8 such uploads passed directly and at e32fee3, and failed through the cache, for two reasons:

- A streamed part carried the worker's CRC32, which an upload of another algorithm rejects. The client got 400, or 503 if the store closed the connection first.
- The part's response lacked the store's checksum, so the client could not list it, and the completion got 400.

| Option | Result |
|---|---|
| Put the algorithm into the upload ID | IDs would differ from the store's, and from those of ListMultipartUploads. Rejected. |
| Ask for the algorithm before a part | One more request and permission for each upload of rclone, s5cmd and the native clients. Rejected. |
| **Ask after a part has failed, and resend it from the spool with `Content-MD5`** | Chosen. Only such uploads pay: a ListParts, and the beginning of the part twice. |

The response now has the store's checksum. That left a streamed part of a CRC32 upload: its checksum cannot be told from the worker's own, which versitygw rejects in the list of an upload
without an algorithm. So after a 400, a completion takes the missing checksums from ListParts, for equal ETags only, and is sent once more. A wrong listed checksum still fails.
The test is `TestClusterRunsOnVersityGateway/PartsWithout*`; both cases fail without the change.

Every upload of the 142 that passed at e32fee3 and still fails (34 on versitygw, 60 on MinIO) also fails when sent directly. One passes directly and gets 501, as at e32fee3:
a streamed CRC32 part that is listed without its checksum, in a completion that names the object's checksum.

## A client refused its own cluster after a drain of all workers

The first `rolling` run had 64 errors with `belongs to another cluster, with other data directories`. The workers had drained one after another, so the client's last ring had one member.
It refused the restarted ring for 4 s, until that member returned. Had it not returned, the client would have been stranded, although the manual says that it follows a directory
which the ring had a minute earlier. A client now also knows the directories that have left, until a member answers more than a minute later.
`TestRouterFollowsOnlyDirectoriesThatLeftRecently/recent` fails without the change, and `/expired` keeps the refusal of a disk that left long ago.
