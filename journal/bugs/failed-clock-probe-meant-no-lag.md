# A failed probe of the store's clock counted as no lag

**Found by** the second tester of the endpoint's fixes. [The fix for a lagging clock](evicted-pages-lost-omissions.md) was incomplete.

**How it showed.** The store's clock was 60 s behind, and a listing that had missed a direct write was evicted. The endpoint's first probe timed out. For a minute, the delete of the uncopied file got 204.

**Cause.** A failed probe kept the previous measurement, which is 0 at first.

**Fix.** After a failed probe, the endpoint assumes a lag of 15 minutes, and probes again after 5 s.

**Test.** Two cases of `TestDeletesAfterEvictedPages` fail without the fix.

**Cost.** While probes fail, a client with evicted pages gets 412 for unread direct writes that are up to 15 minutes older, and its deletes wait for up to 1 s after every 5 s.
