# Under a long rule, a rewritten directory keeps its old time

**Found by** the tester of the mount's renames. It is open, and is also in release 0.2.0.

**How it showed.** Under `--staleness 24h`, a direct writer replaced `slot-0/rank-0/model-0` with `model-2`. Three staleness bounds later, a rotation with `ls -t` deleted `slot-0`, the newest checkpoint.
The trash had a copy. `--immutable` gave the same order. New files and listings must show within the bound under both rules.

**Cause,** by reading. `readFirstKeyTime` lists a subdirectory again only if the stat of its remembered first key differs, and a long rule caches that stat for up to 48 hours.
It showed only if the mount's stats before the rewrite were over a bound apart, and I did not trace why.

**Test.** `TestKnownIssueLongStalenessKeepsOldDirectoryTime`. Its assertion holds with `--staleness 4s`.
