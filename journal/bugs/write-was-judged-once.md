# A write was judged once, from cached state

**Found by** the tester of the S3 endpoint, the tester who recorded histories, the tester of the data path, and a review of the causes.

**How it showed.**

- A pipeline copied a file onto itself in the store, with new metadata. A job then overwrote it through the cache, and the trash had no copy.
- An overwrite destroyed a direct write that landed while it ran, also without a copy.
- A streamed PUT replaced a file 3 s after `policy set --immutable` had returned.
- A PUT without a condition got 412 or 404 if its body stalled for a second.

**Cause.** The exemption from the trash came from the cached fingerprint or an earlier HEAD, while `If-Match` compares only the ETag. The immutable rule was read once, at the start.
And an attempt wrote the worker's condition into the client's options, which the next attempt took for the client's.

**Fix.** Each attempt starts from the unchanged request, the current rule and, with a trash, its own HEAD. A guess can only say that the path is absent.

- A HEAD follows every copy and every throttled attempt, and compares the fingerprint and the attributes. Every direct write that it finds is copied.
- The record that exempts a worker's own PUT has a hash of its attributes. A version that differs from the owner's cached one is never exempt for its age, and gets the reason `missed`.
- A request is recorded before it reads the rule, a stream before its last chunk. `policy set` then waits at every member for the recorded requests, so it never waits for a slow client.
- An immutable refusal and `TrashCopyFailed` reveal that a file exists, so they follow a successful sync, or become 503.

**Dropped.** The first version also failed `policy set` for as long as an earlier overwrite of unknown outcome could match a file. That is up to 15 minutes, during which the rule is in force anyway,
and it protects nothing. The command now fails only if a request that it has waited for ends that way.

**What stays open.**

- A direct change of only the metadata between the last HEAD and the mutation has no copy (`TestKnownIssueChangeOfMetadataAfterTheLastHeadHasNoCopy`). With or without that change, the worker has seen the same
  responses and the store sees the same ETag. Neither has a change of only the tags within the second of the worker's own write, or of the metadata within the second of its copy or completion, whose requests name no attributes.
- An overwrite that failed with 500 before the rule can be applied after it (`TestKnownIssueLateOverwriteFollowsARule`). Only a rewrite of the user's file could fence it.

**Tests.** `rewrite_test.go` in `trash`, `immutable_test.go` in `writethrough`, `TestImmutableRuleWaitsForSentOverwrites`, and the simulator, whose oracle no longer excuses concurrent versions.

**Cost.** Counted in tests, not timed. An overwrite of a cached, exempt version takes two store requests instead of one, so writers that queue for one key get about half their rate. Each copy adds a HEAD.
Beside a fast direct writer an attempt takes four round trips instead of one or two, so more overwrites end with 503, which loses nothing.
