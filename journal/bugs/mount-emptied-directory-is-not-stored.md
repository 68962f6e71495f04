# A directory that the mount has emptied exists only there (open)

**Found by** the tester of the mount. After `rm output/*; mkdir -p output`, the parent's listing lacks the directory, and another mount gets `ENOENT`.

**Cause.** The mount keeps an emptied directory in memory, so that `rm -r` can remove it. The kernel then sends no MKDIR.

**Failed attempt.** The removal stored the directory's marker, and the state in memory was deleted. The tester's script held, and one test of the mount had to expect the marker.
But `ringcache verify` through a mount reported 1,489 violations in 182,318 requests: every other client now saw a key that nobody had written, and a directory whose last file was removed, against P2 and P5 as they are checked.
The attempt was undone. It needs a decision that a mount's delete may write, and checkers that model this without becoming weaker.

**Test.** `TestKnownIssuesOfSharing/emptied-directory` is marked as expected to fail.
