# Check of roles, volumes and the chart

A model that had not written them used temporary keys, `ringcache csi` and the Helm chart as the manual describes. No key got more than its role grants or outlived its expiry,
no volume reached another prefix, and no fault stored a truncated file without a copy. Four bugs were fixed, and one remains. No kubelet or container runtime ran.

## Finds

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Removing a role's only subject revoked nothing, and its tokens still got new keys | `subjects = []` made the file broken, so the previous keys stayed | An empty array is valid. A missing one is not. | `TestRemovingTheLastSubjectRevokesItsKeys` |
| Valid tokens were denied while the issuer answered `{"message": ...}` with status 200 | Any JSON object was a key set without keys | Without the member `keys`, the fetch has failed and the previous keys stay | `TestOnlyAKeySetReplacesTheKeys` |
| A `path` with a final newline, as from a YAML block, mounted an empty dataset | It was the only attribute that was not trimmed | It is trimmed | `TestRequestSetsTheVolume` |
| The manual's role was accepted with its placeholder as the secret, from which anyone can derive keys | The placeholder had 35 bytes. No client needs that secret, so nothing prompts its replacement. | It has 6, and is refused | The chart's test must replace it |
| After a mount process had died, a container with `readOnly: true` could write to a writable volume | The new bind propagates with its own flags, and CSI does not tell the plugin a container's | [Fixed later](../csi.md#a-containers-read-only-flag) | `TestCSI/NewMountKeepsEachContainersReadOnly` |

The first three tests failed without their fixes. For the last row, remounting in the container's namespace would leave a writable interval, and a read-only bind would break the pod's writers.
I concluded that a fix must keep the FUSE connection across the death of its process. That was wrong: the two combine.

A keys file without any table, and a key without any grant, still counted as broken, so removing the last of either revoked nothing. That was [fixed later](../keys-reload.md#removals).

## What held

On three workers and a gateway, with boto3, the Python client and the CLI, and an issuer on loopback:

| Input | Result |
|---|---|
| 20 kinds of bad token, session policies, a later expiry in the key ID, the role's own secret | Refused |
| Reads, listings, copies, part copies, another upload's ID, bulk deletes, the trash, `pin`, `evict`, `preload`, `sync`, `drain` and `policy set` outside the grants | Refused |
| The expiry; a removed subject, role or grant; a new secret or audience; a static key in place of the role | Open native connections, GETs, parts of open uploads and presigned URLs of both versions fail, within 2 s of a change |
| Debug logs, access logs, metrics, and the errors of 9 broken keys files | No token, secret or signature |
| Keys of 6 s while the issuer failed for 38 s and hung for 25 s, with one worker restarted | No error or wrong byte in two clients, whose uploads of 10 s outlasted their keys. The restarted worker answers `IDPCommunicationError`. |
| One of two subjects removed under that load, and restored | Only its client failed, and it recovered |
| 16 sets of volume attributes, with `..`, host paths, flags and other keys' names | No other prefix, and nothing left on the node |
| The mount process or the mounter killed, or the subject removed, 40 MiB into an overwrite | `close` fails, and the previous version stays |
| The plugin killed, the mounter stopped, or the volume unpublished, at that point | The whole file is stored |
| The chart's worker, gateway and mounter arguments, in a read-only root with only the binary and its libraries, under the chart's users | Uploads and reads work |

The client packages of `.ci/run` install from an empty package cache in 29 s. No page refers to the Kustomize files.

## The replaced fault tests

**`KilledWriterKeepsThePreviousVersion`: confirmed.** The old writer could see the end of its input and close its file, which no mount can tell from a finished write. I ran the old form 18 times:
5 stored the file, and each of those kept the previous version in the trash. The new form has the same assertion, adds a writer with PID 1, and fails when the mount cannot use `/proc`.
An unprivileged writer kept the previous version in 6 of 6 runs.

**`DeadMountStaysUntilItIsReplaced`: confirmed.** The old form could kill an exiting process instead of the mount, and then timed out before any assertion. The new one kills a superset and asserts the same.
It fails when a stopping process detaches its target.
