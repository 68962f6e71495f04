# With a lagging store clock, a copy published a marker over part of a run

**Found by** the tester of the recorded histories.

**How it showed.** With the store's clock 15 s behind, `ringcache cp -r` copied `_SUCCESS` with one of two files of a run that had rewritten it within the second of the listed one.

**Cause.** The [wait for a recent marker](marker-of-an-unlisted-run.md) compared its Last-Modified with the host's clock, although wall clocks may differ from the store's. It also took the age after the listing, so a listing
of over 10 s hid a marker that was new at the sync.

**Fix** (`internal/cli/transfer/storeclock.go`). Unless the host's clock already says that a marker is recent, the copy asks for the store's `Date`, and takes the age at the time of the sync. Without an answer it waits.
Python asks its sidecar, instead of having its own rule. Always waiting was rejected: a loop over 1,000 old partitions would take 18 minutes longer.

**Test.** Three cases of `TestMarkerAgeFollowsTheClockOfTheStore` failed without the fix. The tester's script holds.
`TestRenameWaitsForMarkerThatIsRecentByTheStoreClock` fails if the mount's rename goes by the host's clock.

**Cost.** One LIST for each copy of a tree whose markers are old. The Go client has a new method, `ReadStoreClock`.
