# The CPU cost of store requests

Range sync sends hundreds of full LIST pages a second, and a cold epoch one GET per file. Times are from a machine that
was shared and overloaded, so compare them only with each other.

## LIST

`BenchmarkParseListPage`: 1,000 keys of 60 bytes.

| Parser | Per page |
|---|---|
| `encoding/xml`, on which the SDK's deserializer is built | 19 ms |
| A scanner that tokenizes every tag | 0.79 ms |
| The same, matching the usual field order literally first | 0.41 to 0.44 ms |

On reserved cores the last takes 0.22 to 0.26 ms, within the aim of 0.3 ms, and its profile is flat. The SDK also
accepts an empty body as an empty, complete listing, which a cache would turn into "every key is absent"; the scanner
rejects every truncation of a page.

## Small GET

One 1 KiB GET on a new goroutine, client and emulator on one core, three alternating runs:

| Change | µs per GET | Allocations |
|---|---|---|
| None | 188, 154, 217 | 491 |
| Grow the stack once before the SDK's nested middleware doubles it several times (17% of the profile) | 151, 201, 135 | 491 |
| Also cache the resolved endpoint per bucket | 149, 162, 174 | 454 |
| Also remove the retry and telemetry middleware | 135, 137, 133 | 414 |

The endpoint cache was **removed**: the SDK writes to the authentication options inside a resolved endpoint, and the race
detector caught it. Signing requests and sending them with `net/http` directly would avoid the rest of the SDK's cost. It
was not built, because the SDK is what makes other stores, regions and credential sources work unchanged.

## The retry budget

Every retry first drew on one budget. In the fault suite a 5 s store pause then failed about 1% of the benchmark's reads:
all misses timed out together after 2 s, and only the first 200 could retry. Retries after a timeout now need no budget,
since their timeouts double.
