# A directory behind a long run of empty store pages could never be listed

**Found by** the tester who followed the other testers' leads, with a proxy that imitates a versioned bucket with many delete markers.

**How it showed.** 200 empty pages of 0.2 s preceded 50 keys. Each attempt read all of them, and then failed with 503 after 41 s.

**Cause.** The request waited for the whole update, but its deadline had passed by then, so the answer was discarded. Short pages had
the same effect: a page of 1,000 entries could take 1,000 LISTs in sequence.

**Fix.** The time that a request waits for a successful update with short or empty pages does not count toward its deadline. Once such an
update has taken a quarter of the request timeout, it ends at its last entry, and so does the client's page.

**Rejected.** Resuming at the store's token in a later request would show a range as empty by LISTs from before that request, without a
bound on their age. An empty page with the store's token breaks the promise that only the last page is empty. It also shows an unknown range
as absent, which no round can revoke.

**Remaining.** A run of empty pages that outlasts the client's own timeout, or the 60 s for which a worker holds any read, still cannot be listed
(`TestKnownIssueEmptyPagesOutlastClientTimeout`).

**Failed attempt.** The S3 endpoint sent status 200 and whitespace from 45 s on, and dropped the connection on a later error. With 70 s of empty pages, boto3, the AWS CLI, s5cmd
and rclone still failed, at the worker's own bound, and lost the error's text. That bound cannot be lifted until the protocol reports a listing's progress to the caller, so the change was left out.

**Tests.** `TestScriptListingOutlastsLongRunOfEmptyPages` and `TestScriptLongRunOfShortPagesEndsPageEarly` in `test/simulation`.
The tester's script now lists the 50 keys in 40 s.

**Cost.** Such a request can take longer than 30 s.
