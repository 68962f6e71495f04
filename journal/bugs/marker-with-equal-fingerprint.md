# A marker that was rewritten within a second published only what preceded its first write

**Found by** the developers, who wrote it into the manual as a limit. The review of the promises counted it as a bug.

**How it showed.** In the simulator: write an empty marker directly and read it. In the same second, overwrite a cached file and write the
marker again. A reader of the marker was then shown the old file.

**Cause.** Both writes have one fingerprint. The owner cached the marker, and remembered that fingerprint as synced.

**Fix.** Until the store's `Date` is over 5 s past a marker's Last-Modified, which is the assumed skew with rounding, the marker is neither
cached nor remembered as synced. So each lookup in that time syncs the directory, and the sync that is remembered follows every
write that can have the fingerprint. The simulator's oracle now requires the last such write before a request, and not the first.

**Rejected.** One more sync after those 5 s is far cheaper, but readers in between would see the old files.

**Wrong guess.** A first version also had a flag against caching the marker. No test failed without it: the sync's own floor conflicts with the response.

**Multipart uploads.** Such an upload has the time of its start as its Last-Modified, so two of one marker with equal bytes that start in
the same second are one version, however late the second is completed. Even after a sync of the marker, its directory stayed as it was.
Now every sync of a marker syncs its directory, as a write through the cache already did. A delete through the cache pays that too.
`TestScriptSyncOfOldMarkerPublishesItsDirectory` fails without it, and so did the case that is now `TestPublicationOrder/P6/MarkerOfEqualMultipartUploads`.
Without a sync, the second upload publishes what preceded its start, as P6 says. No more is possible short of a sync at every lookup of a
multipart marker, for ever: a response after the second completion equals one from before it.

**Tests.** `TestScriptMarkerWithEqualFingerprintPublishesAgain` and `TestScriptMarkerIsCachedOnceItsFingerprintCannotRecur` in
`test/simulation`, and a mutation of R14.

**Cost.** For the first 5 to 6 s of a marker, each lookup takes a HEAD and a sync of the directory, whose metadata therefore stays cold
while the marker is being read. Concurrent lookups share both. A [later fix](young-marker-keeps-syncing.md) ends that 1.1 s after the first lookup.
