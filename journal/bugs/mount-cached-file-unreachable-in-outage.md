# A mount cannot enter some directories from the start of a store outage

**Found by** the tester who [checked the mount's lookups and locks](check-of-mount-lookups-and-locks.md). It is open, and 0.2.0 does not have it.

**How it shows.** A mount gives `EIO` for a cached file in a directory that it has not entered.

**Causes.** A lookup proves a directory by an internal listing, which for a new directory always reaches the store. It also needs a stat of the name, which the parent's listing no longer saves.

**Why the two changes stay.** Each replaced a wrong answer: an incomplete first listing, and a file shown as a directory. To take every unanswered name for a directory would be a third.

**Fix left to try.** The workers could answer a listing that only proves a directory from any cached view, since the mount confirms an empty result with the store anyway.
That changes the coherence protocol, and no attempt was made. It would not save the stat.

**Tests.** `TestKnownIssuesOfStricterChecks/cached-file-in-outage` and `listed-directory-in-outage`.
