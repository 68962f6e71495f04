# The range guard let a read continue on another version

**Found by** the review of the servers' bugs. The manual had recorded it as "the same without a cache".

**How it showed.** pyarrow and s5cmd returned rows of two versions without an error when a file was overwritten through the cache during their read. The endpoint had recorded both versions.

**Cause.** The guard refused only a mix that the cache could have caused. It excused a write through the cache, and a direct write whose Last-Modified was later than the previous range.

**Fix.** A read that began with a HEAD or a listing is *bound*: a range of another version is refused, whoever wrote it and when. So is a range that ends at the size of the client's latest listing, if the file has another.
A HEAD, a whole GET, a listing of the new version or the client's own write starts over. If only a HEAD has been served and the size is unchanged, the first range selects the version, and the read stays bound.

**Measured.** Two workers on the emulator, and one Parquet file of 13 MB for each reader, overwritten through the cache every 3 to 4 s. Each client read by the file's name and by a wildcard or directory, in two runs of 40 s for each build.

| Client | Reads before | Mixed | Reads after | Mixed | Refused |
|---|---|---|---|---|---|
| pyarrow 25.0 | 988 | 8 | 1,131 | 0 | 14 (1.2%) |
| s5cmd, with parts of 5 MiB | 731 | 9 | 813 | 0 | 8 (1.0%) |
| polars 1.44 | 1,356 | 0 | 1,521 | 0 | 5 (0.3%) |
| DuckDB 1.5.1 | 1,605 | 0 | 1,894 | 0 | 0 |

No read was refused before, and each refused read overlapped a write. The check saw only rows of two versions, so it misses a footer of one version with the rows of another. Why DuckDB never failed was not traced.

| Rejected | Why |
|---|---|
| Binding every ranged read | A reviewer's trial refused 56% of independent ranges, which the store serves. |
| Refusing a bound read until it starts over, without the limit of 5 s | A program that once sent a HEAD, and then reads independent ranges, would fail for 15 minutes after an overwrite. |
| Binding a read against its own client's write | A program that reads a range, writes the file and reads again would get 412. |

**A failed attempt.** A new listing at first only ended the binding. A client that had been refused and listed again was then still refused for 5 s, by the earlier verdict. A listing after a refusal now starts over.

**What remains.** Ranges without such a start, lost records, a listing at another endpoint, a client that retries a refused range for over 5 s, and two programs that count as one client. In each, a client that is in the right sends the same requests.
`TestKnownIssues` in `internal/s3/readguard` marks them.

**Tests.** `TestReadAfterAHeadOrAListingKeepsItsVersion` and two scripts of `TestListedSizes`, which failed without the fix.
