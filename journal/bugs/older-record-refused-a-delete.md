# An older record refused a delete

**Found by** [the final audit](../final-audit.md): a delete got 412 although its client had read the current version at that endpoint 59 s earlier. That run was not traced. A review then found a path with that symptom.

**Cause.** The path's owner, or its successor, can miss a read, as of a hot path or during a pause. It then judged the delete by the client's read of an earlier version at another endpoint.

**Fix.** The endpoint already tells the owner which version's content it has last served. If that is the store's version, a record of other bytes does not count. No message changes, and the HEAD is the one that the check needed anyway.

**Test.** `TestNewerReadAtTheEndpointAdmitsADelete`, which failed without the fix. The audit was not run again.
