# One refused write failed everyone's listings of its directory

**Found by** the tester of coherence and the tester of the operator's tools.

**How it showed.** A PUT under the control prefix was refused with 403, as documented. Every listing of the parent then failed with 403
for about 26 s.

**Cause.** The sync after the refusal made the name dirty. A page reads each dirty name at its owner, that read was denied too, and its
error failed the page. The same happened for any listed key whose HEAD the store refuses, such as one under a deny policy.

**Fix.** After a 4xx status for a dirty name, LISTs return the rest of the page, and their commit markers take a sync in place of a HEAD.
The LIST makes the name clean again. One seed in 16 of the simulator now denies the reads of some paths.

**Rejected.** Refusing control paths before the write starts would have left the store's own refusals.

**Tests.** `TestScriptRefusedDirtyNameDoesNotFailListing` and `TestScriptMarkerWithRefusedHeadIsListed` in `test/simulation`.

**Cost.** Such a page takes a LIST.
