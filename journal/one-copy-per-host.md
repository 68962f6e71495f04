# One copy per host

## Problem

Eight ranks that load one model took eight copies from the workers, through every interface but the mount.

## The gateway

`router/hostcopy.go` keeps blocks in the gateway's memory, keyed by path, ETag, size and range. Each GET is authorized and makes its own lookup, and
only then names a block. So the copy needs no coherence, and a key that may not read a path cannot reach its bytes.

Keeping every block would make a lone reader cycle through cold memory. So blocks are kept only once some block of the path has been requested twice within 8 s.
The price is a second transfer of what the first rank had read by then. While a path is shared, its lookups carry no bytes: otherwise the first MiB of each
range would come with every lookup.

`bench training --workloads model --interfaces s3 --scale 0.5` (0.49 GB, 8 ranks), one run each on three busy cores:

| | Copies from the workers | Workers' CPU time, s | Wait, s |
|---|---|---|---|
| Cold, before and after | 8.3, 1.3 | 3.4, 1.9 | 3.9, 2.9 |
| Warm, before and after | 8.3, 1.5 | 2.1, 0.6 | 2.9, 2.3 |

Ranks that are more than `--read-ahead-limit` or 8 s apart, or whose ranges differ within a block, share nothing. A lone reader was not timed.

## Python and Go: designed, not built

Each process has its own router, so the copy must be in shared memory.

- One shared sidecar is the wrong tool: it needs an address, lends its credentials, and its crash or its cgroup affects every job.
- Use a `memfd` that the first reader of a large file creates. It offers the descriptor on an abstract Unix socket, whose name is an HMAC of the user ID and the cluster's
  identity under the access key's secret. Both sides check `SO_PEERCRED` and answer a challenge under that secret. So another user or key can neither read nor poison the copy, and
  can at most disable it by taking the name. The kernel frees the memory with its last holder, also after a crash, and any holder can take over the name.
- The file has fixed slots of one block, each with its key's SHA-256, a sequence number and a CRC32C. A writer claims a slot with an OFD lock, which ends with its process. A reader
  copies the bytes, and then checks the sequence number. It waits for a paused writer only briefly.
- A shared table of recent requests decides when to start, as in the gateway, so a lone reader copies nothing.
- `readBlockShared` is the place for it. `readBlockOfSpan`, which reads into the caller's buffer, would have to use it too.

Ranks in different network namespaces would share nothing, and need the gateway or the mount.
