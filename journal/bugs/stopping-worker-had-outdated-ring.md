# A stopping worker failed its writes with an outdated ring

**Found by** the tester of the operator's tools, with two triggers.

**How it showed.** A worker left the ring during slow uploads. Before they ended, all other members were replaced by workers at new addresses, or their certificates expired.
The store got each write, but it ended with 500 after 30 s, since its sync found no owner.

**Cause.** A worker does not adopt the epoch that removes it, and its router asked for the ring only after a request had failed. By then every member that it knew had left, and those name no ring.
With expired certificates the successor was still a member. But by the code, the hold uses a bulk connection, and the ring and the sync need one of the other lane, which could no longer be opened.

**Fix.** Each renewal of the hold, once a second, also refreshes the ring, which keeps those connections open too. That alone leaves a race, found by reading: the last earlier member
left as soon as a new one had joined, which can be between two refreshes. So a worker now stays for 2 s beside its successor. It looks for one 2 s earlier, so the usual departure is still after 20 s.

**Tests.** `TestWriteOutsideTheRingOutlastsEveryEarlierMember` and `TestWriteOutsideTheRingOutlastsCertificateOfSuccessor` failed without the fix. Both of the tester's scripts hold.
No upload failed either when 4 or 12 workers all had slow uploads at the expiry.

**Cost.** Two questions for the ring each second from such a worker. One that had to wait for a successor leaves 2 s later.

## The successor died during the overlap

**Found by** the tester of the cluster's fixes. Of two workers, one got SIGTERM during slow uploads, and the other was killed 19 s later. The first left an empty ring, and its uploads ended with 500.

**Cause.** The fix above slept for the 2 s, and did not check that the hold still stood.

**Fix.** The worker leaves only after a renewal at least 2 s after that member's first hold. A successor that dies later still fails the sync, as any loss of the whole ring does.

**Test.** `TestStoppingWorkerStaysIfItsSuccessorFailsDuringTheOverlap` failed without the fix. The tester's script holds.

**Cost.** A change of the successor starts the 2 s again.

## The successor was paused during the overlap

**Found by** the tester of the final history. With a pause of 3.3 s in place of the kill, the first worker again left an empty ring, in 7 of 9 runs.

**Cause.** The resumed successor accepted a pending hold before it learned of its removal, and the failed renewals in between did not count.

**Fix.** A failed renewal starts the 2 s again.

**Test.** The same test now requires a new overlap after the recovery, and failed without the fix. The tester's script held in 3 of 3 runs. No second tester has seen this change.

**Cost.** A worker whose holds fail now and then stays in the ring longer.
