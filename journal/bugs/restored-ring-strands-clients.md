# Clients never adopted a restored ring

**Found by** the tester of backups and restores.

**How it showed.** A stopped cluster was started from a backup of its ring document, with one more worker. A running gateway failed 5 of 24
reads with 503 until it was restarted. The mount and the Go client did the same.

**Cause.** A client ignored an epoch that was not higher than its own, and a worker omitted the members of one.

**Fix.** The question for the ring carries a digest of the known members, so a worker sends any ring that differs, even under the same
epoch. The client adopts an earlier one once no member of its own ring has that ring or a later one. Accepting it after some time of
failures would also have adopted the ring of a worker that merely lags.

**Tests.** `TestRouterAdoptsRestoredRing` failed without the fix, for a lower and for an equal epoch. `TestRouterIgnoresRingOfLaggingWorker`
guards the other side. The testers' scripts hold.

**Cost.** A lagging worker now sends its members, and the client then asks one or a few others, at most once a second. Not measured.
