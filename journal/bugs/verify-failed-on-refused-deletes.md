# `verify` failed on a healthy cluster, with refused deletes

**Found by** the rerun of all reproductions: 0 to 7 of about 1,000 deletes got 412 three times in a row, and `verify` exited with 1.

**Cause.** The stricter read guard takes all of `verify`'s readers for one client. Half of its versions have one size, and after a refused delete
a HEAD of an equal size keeps the refusal up until the file is read, which protects `rclone move`. The readers supply that HEAD.

**Wrong guess.** I suspected a record at the owner's successor that no read clears. A log of every refusal showed only the rule above, and
records at up to three workers that each refuse.

**Fix.** The third attempt sends `If-Match: *`, which says that any version is meant and is not guarded. The number of attempts is unchanged.

**Test.** One that failed before, and is now a case of [`TestRefusedWritesAreChecked`](verify-trusted-refused-writes.md).

**Cost.** Other S3 programs that poll and delete one key under direct writes of equal size need that header too. So does `verify` of `64f86ac`,
which needs `--allow-errors` against these workers. On a store without conditional deletes, the third attempt gets 501.
