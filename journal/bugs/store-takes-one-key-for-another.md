# On versitygw and MinIO, one object had several keys

**Found by** the tester of histories, as a read of `d//a` that added that key to listings on versitygw. Direct requests to both stores showed the other spellings.

**Symptom.** The cache listed `d//a` beside `d/a`. At the store, a PUT or DELETE of one spelling changes the other.

**Cause.** versitygw merges slashes. MinIO drops a leading one, and takes `a__XLDIR__` for `a/`. A read made the spelling dirty in its view, and the page resolved it
with a HEAD, which succeeded.

**Fix** (`store/keylimits.go`). The probe reads one object under each of those spellings. If the store answers, every request for such a key gets 400 and is not sent.
A 404 would hide from a program why the file that it once wrote under that spelling is gone.

**Tests.** `TestAliasOfKeyOnVersityGatewayIsRefused` and `TestAliasOfKeyOnMinIOIsRefused` fail without the fix. The tester's script now stops at the 400, which it does
not expect. A seeded comparison with a model, through a gateway and three workers, found no difference in 2,352 requests on MinIO and 2,958 on versitygw. Its keys had
empty, `.` and `..` segments, final slashes, and objects with the names of directories.

**Cost.** A program that relied on the store's merging of slashes must correct its keys.

**Not reproduced.** The tester once saw versitygw answer 4 of 18,000 GETs with 404 during overwrites. That did not recur in about 90,000 reads, direct and through the cache,
beside one or three writers with PUTs, copies and multipart uploads. The cache cannot tell such a 404 from a direct delete, and would keep it for up to the staleness bound.

**A limit of the probe,** which the tester of the operator's tools found by reading. The spelling with a leading slash is outside a grant on the control prefix, and a 403 counts as "no alias".
A store that checks its policy before it drops that slash would pass wrongly. None is known: MinIO and versitygw refused such keys under a policy of that kind too. Taking the 403 for an alias
was rejected: a store that keeps the two keys apart gives the same answer, and all its keys with a leading slash would get 400. A grant on the whole control bucket lets the probe tell them apart.
