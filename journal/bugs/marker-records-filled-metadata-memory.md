# Records of commit markers filled the metadata memory

**Found by** the tester of the limits. After a scan of 36,000 `_SUCCESS` files, each in nine directories of its own, a worker of 256 MiB cached no lookup.

**Cause.** A record counted as 200 bytes and its path. It also holds the registrations of its directory and of all ancestors, which nothing could evict until it expired after an hour.

**Fix.** While directories exceed their share of the memory, the oldest records go, until the registrations that records can hold fit the markers' share.

| Rejected | Why |
|---|---|
| Evicting records whenever the memory is full | By reading, any full cache would lose them all, at a sync each. |
| Evicting them whenever directories exceed their share | Tried: a scan of unrelated directories then evicts the only marker. `TestScriptScanOfDirectoriesKeepsTheRecordsOfFewMarkers` fails. |
| Charging each record for its registrations | Shared ancestors would count many times, so a worker with free memory would keep several times fewer records. |

**Test.** `TestScriptMarkerRecordsLeaveMemoryForEntries` failed without the fix, with 3.3 MB under a limit of 2.1 MB. The tester's script holds. The simulator passed 1,500 seeds; 100,000 were not run.

**Cost.** The next read of an evicted marker syncs its directory.
