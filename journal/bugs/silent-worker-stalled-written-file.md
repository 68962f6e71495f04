# A written file read at about 10 MB/s after a worker had gone silent

**Found by** the tester of the data path. A worker staged the parts of an upload, and was paused. A later GET of 512 MiB took 42.5 s, with 17 waits of over 1.5 s.

**Cause.** Only the read timeout of 3 s ended an assembly. The handshake with a silent worker fails after about 2.3 s, so each block waited for it again.

**Fix.** The first unreachable worker ends the assembly, and readers turn to the store. The tester suggested dropping only the blocks at that address, which needs state per address.

**Test.** `TestSilentWorkerEndsTheAssemblyOfItsParts` failed without the fix. The tester's GET now takes 6.7 s, with one wait. Both figures are single runs on three busy cores.

**Cost.** The blocks that healthy workers have staged for that file are then fetched from the store too, also if the worker has crashed.
