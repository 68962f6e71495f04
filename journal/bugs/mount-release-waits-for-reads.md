# A `flock` outlived its holder's close while other reads were slow

**Found by** the tester of the mount: with 300 threads in slow GETs, the lock stayed for 10.6 s.

**Cause.** The kernel queues a RELEASE with the reads ahead, of which the mount allowed 256 at a time.

**Fix.** The kernel's limit is now 65,535, and the mount itself serves 256 reads for the page cache at a time. The lock ended after 0.1 s. For a mount without root, the kernel caps the limit at `max_user_bgreq`.

**Test.** `TestReleaseBesideSlowReads` failed without the fix. Its first versions passed without it: with files of one byte, and with a wait that outlasted the reads' own failure. It now requires that no read has failed.

**Cost.** The kernel no longer drops reads ahead at 192 pending requests. That was not measured.

**Open.** An `fcntl` lock through an inherited read-only descriptor outlives its holder (`TestKnownIssuesOfSharing/inherited-lock`), because such a close sends no FLUSH. Receiving it adds a request to every reader's close,
which can wait for the inode's lock during a rename. It was not tried.
