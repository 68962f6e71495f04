# A listing beside a writer of commit markers never finished

**Found by** the tester of coherence, and independently by the tester who checked recorded histories.

**How it showed.** A Delta log of just over 1,000 files gained a commit every 200 ms. Its second page took 30 s and about 285 LISTs,
and then failed with 503.

**Cause.** A page that shows a marker must show what was written before it. So the page was read again for each marker with a new
name, unless both came from one store page. The refresh of a view of over 1,000 entries takes two LISTs, and each pass found the next marker.

**Fix.** A page has at most three passes. The third reads every name again except the markers. It takes those from the second pass,
their absence included, and ends where that pass ended. Every marker in the page was thus synced before its other names were read,
and each answer was current at some time during the request. A pass that finds no new marker ends the page earlier.

**Rejected.**

- Answering after N passes shows a marker beside older files.
- One LIST at the cursor is not enough: a store can send empty pages first, and then the range before the marker is older than the marker.
- Keeping the markers of the *first* pass is safe by the promises. But that pass can read an old view, so a page could have commit N + 1 without N.

**Tests.** `TestScriptSteadyMarkersDoNotStarveListingOfLargeView` in `test/simulation`, and four mutations of R14.
The two testers' scripts now have slowest pages of 0.8 s and 0.6 s.

**Cost.** Beside such a writer, a page can take three refreshes of its view, and omits the markers that were written during the last.
