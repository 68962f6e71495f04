# A returned marker publishes nothing if it is deleted before the owner's lookup

**Found by** the tester of the [narrower sync of markers](marker-tags-invalidate-directory.md), which introduced it.

**How it showed.** A cached file was overwritten directly, and then its marker was written. GetObjectAttributes, GetObjectTagging or a copy returned that marker, which was deleted
while the emulator held the response. The next read returned the old file, against P6, in 9 of 9 trials. Without the delete, or before that change, it did so in none. 0.2.0 holds for GetObjectAttributes.

**Cause.** `syncRevealedPath` leaves the directory's sync to its own lookup of the marker, and an absent marker needs none. The simulator's checker exempts every marker that changes after the response.

**Fix,** by the tester: sync the directory if the lookup finds no marker although the response has shown one. With it, 0 of 9 reads were stale.

**Test.** `TestScriptRevealedMarkerPublishesAfterItsDeletion`.

The simulator's oracle had exempted every marker that changed after the response. It now binds one that was only deleted.
By reading, one case remains: the marker is replaced meanwhile by the version that its home has already confirmed, with that version's Last-Modified.
