# cp -r copied the marker of a run published between two pages

**Found by** the second tester of the clients' fixes.

**How it showed.** The copy had the new `_SUCCESS` without a file that sorts into an earlier page, and the exit status was 0.

**Cause.** A marker does not cover the pages that were listed before it.

**Fix.** A first listing collects the markers, and a second one the files. A marker that only the second has is left out, and fails the copy if a collected one may publish it.

**Tests.** `TestBatch/copies_the_files_of_a_run_that_is_published_between_two_pages` failed without the fix. The tester's case holds.

**Cost.** A remote source is listed twice, and the first copy starts after the first listing.
