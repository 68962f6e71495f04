# Full runs of the checks each failed another test

**Found by** three runs of `.ci/run` on nearly the same code.

## A subprocess closed another test's file

`TestStreaming/other-write` waited in vain for two parts of a file that it had opened with `O_EXCL`. **The test was wrong.**

The mount's tests ran in parallel in one process. Each subprocess that any of them starts inherits every descriptor until its exec, and the kernel reports that close to the mount.
A close between the open and the first write stores the empty file, as the manual says. The writes then change a stored file in place, and such a file is not streamed.
One `sh -c true` at that point gives the same message every time. The content is still stored correctly.

Every test that counts requests or holds one while it has a file open was exposed in the same way. A held upload could also delay another test's exec.
So each test of a mount now runs in a process of its own (`clustertest.DelegateToOwnProcess`), and the fixture refuses one that does not.
Moving only this test's file to an agent process would have left the others exposed.

## A restore met its own write

`TestNoDirectWriteIsLostWhileWorkersCrash` got "may have been restored" long after the last crash. **The product was wrong.**

The client that restored had been idle during the crashes, so it still had the first ring. That ring works, since a restarted worker has its old address.
The first call that stalls for 0.6 s makes the client ask for the ring. The new ring has another incarnation at that address, so the client closes its connections to it, with the restore in flight.
The worker cancels the call after the store has applied it, which explains the missing log line. The repetition then found the destination occupied.
`TestRestoreSurvivesTheAdoptionOfARing` forces that order, and gave the same message. The original run's logs do not prove that it took this path.

A repeated restore now succeeds if the destination has the copy's bytes and attributes, and the client then syncs it. Equal ETags prove equal bytes. After a copy in parts or with a KMS key, the worker reads both objects.
Any other failure still has an unknown outcome, and names the first attempt's error.

| Option | Why not |
|---|---|
| Keep the connections if the address stays | They can lead to the old process, paused on another host. It would also leave every other lost response. |
| A request ID that the worker remembers | It is lost with the worker, which is the usual reason for a lost response. |
| A nonce in the object's metadata | The restored object would differ from the deleted one. |

Tags are not compared, so another client's write of the same bytes and attributes during the repetition counts as the restore.
The other calls that are repeated this way only read or are idempotent. A repeated purge does not list the entries that its first attempt deleted.

The fault test of a crash after the store's write expected the unknown outcome. It now expects success, and the same content.
