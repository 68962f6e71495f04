# Python copied a relisted commit marker without a check

**Found by** the tester of the connectors.

**How it showed.** A pipeline deleted `_SUCCESS` during a copy's first listing, and wrote a file and the marker during its second. The copy had the marker without the file.

**Cause.** A marker whose stat found nothing counted as seen before the second listing.

**Fix.** Only a marker with a version counts as seen, so a third listing follows.

**Test.** `test_marker_that_was_absent_between_two_listings_is_checked` failed without the fix for `cp`, `mv` and `get`. The tester's script holds.

**Cost.** One more listing in that race.
