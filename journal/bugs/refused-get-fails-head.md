# GETs of an archived object failed other clients' HEADs and listings

**Found by** the tester of the core.

**How it showed.** While three clients read an archived object, 30 of 30 HEADs of it and 28 of 30 listings of its directory failed with
403 `InvalidObjectState`. The store answered both.

**Cause.** The lookups of a path share one store request, which is a GET if the first of them is a read. Its error went to all of them.

**Fix.** After a 4xx status, the miss asks again with a plain HEAD. All lookups get its result, and only the reads then fail, at their own GET.

**Test.** `TestScriptRefusedGetDoesNotFailStatsThatShareItsMiss` in `test/simulation`.

**Cost.** A refused lookup takes one more store request, and the read of an archived object two more.
