# The stat of a directory used up the first listings of its subdirectories

**Found by** a run of real programs on two mounts under faults. In three jobs, a walk of a directly written tree lacked the last two to four of its 40 files.

**Cause.** Another job had opened the parent directory meanwhile. Its `stat` dates up to 64 subdirectories, by listing each down to its first key. Those were a client's
listings, so the walk's were repetitions, and stayed outdated for up to the staleness bound. No program had named those directories.

**Fix.** These listings are internal, like [the search for deleted pinned objects](pin-search-hides-first-listing.md). A lookup or `stat` of a directory itself still counts as
its listing: otherwise each would ask the store for as long as the directory is new.

**Test.** `TestStatIsNotTheFirstListingOfSubdirectories` failed without the fix.

**Cost.** Whenever a directory's subdirectories have changed, its `stat` takes a LIST for each new one that no client has listed in the last minute. A first walk of a new tree takes [two to seven times the LISTs](check-of-the-range-cache-and-failed-saves.md#a-directorys-stat).
