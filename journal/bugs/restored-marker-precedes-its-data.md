# A restored commit marker was shown with the data that the restore had replaced

**Found by** the tester of the operator's tools.

**How it showed.** On a versioned MinIO bucket, `model/weights` and then `model/_SUCCESS` were rolled back by removing their latest versions.
A GET returned the restored marker, and GETs returned the replaced weights for 30 s more.

**Cause.** A marker whose Last-Modified is older than the staleness bound needs no sync, since P3 covers what was written before it. A restore keeps that time.

**Fix.** An old marker also counts as new where it replaces another version, or a known absence.

- An owner compares it with its replica or its entry. The entry of a marker now stays for two staleness bounds after it was shown, like a tombstone.
- A view compares a refresh with its previous listing, syncs the directories of the old markers that differ, and then treats them as recent.

**Tests.** `TestScriptRestoredMarkerPublishesItsDirectory`, `TestScriptUndeletedMarkerIsSyncedAgain` and `TestScriptFirstLookupOfUnlistedOldMarkerPublishesItsDirectory`
failed without the fix. R14 has six more mutations. `TestScriptUnchangedOldMarkersAreNotSynced` guards the cost. In the tester's case the weights follow at once.

**Cost.** One sync for a marker that has changed between two requests and is old by the second. A listing that finds one is read again.

**What remains.** A worker that has no earlier version gets the same response for a marker that was restored a moment ago and for one that nobody has touched for a year.
That is the case at the marker's first lookup, after a minute without one, and in the first listing of a view [at another worker than the owner](new-listing-ignored-shown-marker.md). `TestKnownIssueRestoredMarkerIsNewToItsOwner` shows it.
Only a sync for every old marker could close the gap. Then each job that reads a dataset's `_SUCCESS` or `index.json` would drop the dataset's cached metadata, so that was not built.
