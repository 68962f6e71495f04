# After a short page, the next listing of a new directory ended at 16 files

**Found by** a DuckDB query on the mount, which summed 16 of 50 Parquet files without an error.

**How it showed.** List a directory, write 50 files directly into a new subdirectory, and run `ls` there on a mount. It showed 16 for up to the
staleness bound. Over S3, a LIST with `max-keys=1` and then a full one gave 16 keys with `IsTruncated=false`. File system clients send that pair
to check that a directory exists, and so does the mount's lookup.

**Cause.** The short page was the first listing (R13). It opened a view of `policy.MinListKeys` entries and recorded the page, so the full listing
was a repetition, which any view may answer. It took 16 names from the new view and the rest from the parent's older one, which had none. The
oracle accepts that, because P6 covers only the first listing, and P3 allows the omission. The mount's user has made only one listing, though.

**Fix.** Three ways exempted a slice from R13 without a store response for it.

| Exemption | Now |
|---|---|
| The page had been listed, with any length | Only up to the position at which the store's responses ended |
| It had been listed with another delimiter, if both queries hash to one worker. A recursive listing omitted the subdirectories' files. | Only with the same delimiter |
| The token had the view's start, which is empty for the first view of every listing | Only for the page's first slice |

Listing 1,000 keys for each short page was rejected: it slows every existence check, and leaves the other two cases.

| Sequences of two S3 listings of a new directory, three workers, one run each | Incomplete, of 86 |
|---|---|
| Before | 19 |
| With the first two changes | 1 |
| With all three (two runs) | 0 |

**Tests.** `TestScriptShortPageDoesNotEndTheNextListing`, `TestScriptRecursiveListingDoesNotRepeatOneWithDelimiter` and
`TestScriptLaterPageDoesNotContinueInAnOlderView` failed without the fix, and each change has a mutation.

**Cost.** One LIST for the rest of the directory, which the listing needed anyway unless an ancestor's view covered it.
