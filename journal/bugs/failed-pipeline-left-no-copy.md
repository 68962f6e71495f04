# A failed pipeline destroyed the previous version

**Found by** the tester of the recorded suspicions.

**How it showed.** `producer | ringcache cp - PATH` ran twice, and the second producer failed. The store had three bytes, and the trash was empty.

**Cause.** The upload committed at EOF as if that proved completeness, and a worker's own earlier write needs no copy.

**Fix.** An upload from anything but a regular file requests `RetainClose`. The partial output is still stored, as on a local disk: a producer that fails and one that finishes give the same EOF.

**Test.** `TestUploadFromAPipeKeepsThePreviousVersion`, for one request and for parts. It fails without the fix. The tester's script holds.

**Cost.** One copy per overwrite from a pipe. A small one took 0.22 to 0.25 s against 0.18 to 0.21 s, in four alternating runs.
