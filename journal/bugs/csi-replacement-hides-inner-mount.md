# A replaced volume hid the mounts inside it

**Found by** the tester of the operator's tools. After the mount of `/job` had died and was replaced, the read-only dataset at `/job/train` was empty, and a write there went to the outer prefix.

**Cause.** The new bind propagates on top of the container's copy, and covers every mount below that.

**Fix.** The replacement first searches all mount namespaces, and is refused while one has a mount under a copy that it would cover. The tester's repairs would both have followed the bind, so the empty directory would have shown meanwhile.

**Test.** `TestCSI/NewMountHidesNoInnerMount` failed without the fix.

**Cost.** Such a pod gets `ENOTCONN` until its container ends. A mounter without `hostPID`, which serves only read-only volumes, cannot see the namespaces and still covers them.

**Open.** A replacement does not reach a `subPath` (`TestCSI/KnownIssueSubPathStaysDead`). The kernel detaches an inner mount whose directory a lookup no longer finds (`TestKnownIssuesOfSharing/inner-mount`).
