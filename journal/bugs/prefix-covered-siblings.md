# A grant or `--no-trash` without a final slash covered sibling directories

**Found by** the tester of recorded suspicions (`--no-trash`), and by a review of the manual (grants).

**How it showed.** With `--no-trash s3://data/tmp`, an overwrite destroyed an unread direct write of `tmp-results/model` without a copy.
A key with the grant `s3://b/run-1` could read and write `run-10/`.

**Cause.** Both kept the text as a prefix, whereas `--trash` and `trash purge` take a key and its directory. The manual warned of it for grants.

**Fix.** One parser, `config.ParseScope`, serves both. A name without a final slash is that key and that directory, and a text prefix needs a final `*`.
Refusing such a name would have stopped a worker at the upgrade. This way an old setting becomes narrower, except a `--no-trash` that ends in `*`, which matched only that character. One with a `*` elsewhere is now refused.

A grant for one key must not authorize the listing of the prefix with the same text, which has `run-10/`. So `Key.Allows` now answers only for prefixes,
and `Key.AllowsObject` for objects. A caller that asks the wrong one for an object denies too much, and never too little.

**Test.** `TestNameWithoutSlashCoversNoSibling` failed without the fix, for the trash, the S3 endpoint and the native protocol. The tester's script holds.

**Cost.** No request. A setting that relied on the text prefix needs a `*`, which 0.2.0 refuses in a grant, so it cannot be added before the upgrade.
A key with the grant `s3://b/run-1` must list, pin, sync and evict `run-1/`, with the slash.
