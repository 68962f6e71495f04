# A correct range stays refused after a new listing and a whole GET

**Found by** the second tester of the S3 fixes. Open.

**How it shows.** A file of fixed-size records grows by a direct write, after a client has listed its old size. The range of the formerly last record
then gets 412 for 15 minutes, also after a sync, a new listing and a GET of the whole file. A HEAD or `If-Match` ends that.

**Cause.** The guard keeps an outdated listed size for the client's other processes, which would silently lose rows with it. Their last range and
this one are identical requests. A whole GET could lift the refusal as a HEAD does. That was rejected on paper: one process's GET would let
the others lose rows, and a wrong answer is worse than a refusal.

**Test.** `TestKnownIssuesOfStores/RangeAtEarlierListedSize`.

Connections [do not separate the two](read-guard-ambiguous-requests.md) either.
