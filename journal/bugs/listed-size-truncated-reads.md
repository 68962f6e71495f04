# pyarrow lost rows when it had a file's size from an outdated listing

**Found by** the tester of the S3 fixes.

**How it showed.** A cached CSV file was overwritten directly with a longer one. `pyarrow.dataset` of its directory then returned 10,000 of
the 15,000 new rows without an error, for 16 of 16 files. Parquet files were reported as corrupt.

**Cause.** pyarrow takes the size from the listing and sends no HEAD. The listing was outdated, its first GET found the new version, and the
guard had no record of listings. In the release that took a cache miss. Since attributes end with the staleness bound or a new view, the GET of
a fully cached file can ask the store too.

**Wrong guess.** `overwrite.py` had shown this. It was taken for the stated exception, and the script's steps were reordered. The old order is
back, with the other as a third case, and its directory readers now also run with the tag `realclients`.

**Fix.** An endpoint records the version and size of each file that it lists to a client. A range or a part copy without a condition that ends
exactly at such a size is refused if the version has another. A new listing or a HEAD ends the refusal, and time does not: a retry with the same
`Dataset` would lose the rows again. Other processes of the client can still have the old size after a new listing, so it stays refused for
15 minutes, unless it is a multiple of 1,000 or 1,024, where the blocks of a correct reader end too.

**Rejected.** Serving the cached version: the GET cannot get its attributes, and no path may go back. Refusing every range after such a listing
would also stop readers that do not use its sizes.

**Tests.** `TestHealthyCluster/Outdated/*/RangeWithListedSize` and `TestDirectOverwriteDoesNotMixVersions/*/pyarrow_directory` failed without the
fix. `TestListedSizes` has the rules. The tester's script now gets 412 for 16 of 16 files: CSV, Parquet, on versitygw, and after 35 idle seconds.

**Cost.** These reads fail once where the release returned the old table. Recording a page of 1,000 files takes 89 µs on a busy 32-core machine
(`BenchmarkNoteListing`), also for a cached page. A gateway takes 16 MiB more, and a worker's endpoint has a third fewer records of reads.

**Open.** The endpoint needs the record: it has none after a restart, an eviction or another endpoint's listing, nor of a round or old size that another process
of the client has listed anew (`TestKnownIssues` in `internal/s3/readguard`). A record at each path's owner would take a call to every worker for each page.
The shipped Kubernetes Service spread one client's connections over all workers, which made "another endpoint's listing" the usual case. It now has
`sessionAffinity: ClientIP`. That was not run, for lack of a Kubernetes cluster.
