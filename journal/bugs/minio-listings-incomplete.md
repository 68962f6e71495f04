# Listings on MinIO ended early, skipped keys and showed empty directories

**Found by** the tester of restores; the empty directories by `verify`.

**Symptom.** `cp -r` copied 2,000 of 2,610 files and succeeded, acknowledged writes read as 404, and 1,500 partitions listed as 999.

**Cause.** Workers continue a listing with `start-after`, because MinIO's token resumes a snapshot. MinIO walks directories, stops after
about max-keys entries, and spends them on siblings that sort before `start-after` by bytes but after it by name (`train-labels/` and
`train/`). It counts a directory marker twice. The cache took each such page as proof that the rest of the range is empty.

**Fix** (`store/listconfirm.go`). The probe looks for that behavior. On such a store no `start-after` has a slash beyond its request's prefix:
the client lists the rest of the directory, and then the rest of each parent. A page is the last only if a further search finds nothing, and
each common prefix is confirmed by a LIST without a delimiter.

**Failed attempt.** I first confirmed only the pages that claimed to be the last. A seeded comparison with the true key set then failed 15 of 150
listings: MinIO also leaves gaps in the middle of a page, when its limit ends a subdirectory's walk and the parent's files follow. Refusing
the store was the other option, and would have taken reads away from its users.

**Tests.** `TestListingsOnMinIOAreComplete` and `TestDirectoryWithoutObjectsIsNotListedOnMinIO` run the real server (2025-01-20), and fail
without the fix. The first also passed once with 1,500 listings. The tester's two scripts hold.

**Cost.** Only on such a store: a LIST for each listed subdirectory, up to two for each directory level of a page's start and again of its end,
and pages that end with a directory. Every worker's probe sends about 30 more requests.

## The fix made some recursive listings fail with 400

**Found by** the tester of histories: 4 of 24 listings of 23,847 ordinary keys failed with `XMinioInvalidObjectName`.

**Cause.** A split key of read-ahead can contain `//`. It became a page's start, and its directory the prefix of a LIST, which MinIO rejects. It also rejects a `.` or
`..` segment in `start-after`.

**Fix.** A directory of the start position is skipped if MinIO rejects its name alone, since it then has no key there. A final `.` or `..` is replaced by a position just before it.

**Tests.** `TestListingOnMinIOStartsAtAnyPosition` fails without the fix. The tester's script had 0 failures in 24 listings.

**Cost.** Two rejected LISTs for each such directory.
