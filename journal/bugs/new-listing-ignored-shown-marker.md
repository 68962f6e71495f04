# A new listing showed a restored marker without a sync, although its worker had shown another version

**Found by** the tester of the core's fixes, as a gap in [the fix for restored markers](restored-marker-precedes-its-data.md).

**How it showed.** One worker on versioned MinIO answered a HEAD of `d/_SUCCESS`. A file and the marker were rolled back. A listing and a HEAD then showed the restored marker,
and a HEAD of the file showed the replaced size.

**Cause.** A view compared markers only with its own previous listing. The owner then took the view's version, from a replica or the holder's answer, without a look at its entry.

**Fix.** A worker keeps an ordered index of the markers that it has shown. A view compares each listing with that index at its holder, and syncs for those that differ.
An owner accepts no differing marker from a view, so its next lookup reads the store and syncs.

**Tests.** `TestScriptNewViewAtOwnerSyncsRestoredMarker` and `TestScriptOwnerSyncsRestoredMarkerOfAnotherWorkersView` failed without the fix, and catch the three new mutations of R14.
`TestScriptUnchangedOldMarkersAreNotSynced` still passes, and so does the tester's script.

**Cost.** One sync for an old marker that differs from the version last shown by its owner, and a second index entry for each shown marker.

**What remains.** A listing that another worker than the marker's owner holds has nothing to compare with: `TestKnownIssueRestoredMarkerIsNewToItsListing`.
The owners would have to report their markers in the view's first round, which was not attempted.
