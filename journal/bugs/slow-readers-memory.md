# Slow readers took five times the memory limit

**Found by** the testers of the data path, the S3 endpoint and overloads.

**How it showed.** Thousands of S3 clients that read at 32 KiB/s took a worker of 512 MiB to 2,670 MiB, and a gateway to 1,634 MiB.

**Cause.** The first block of each response, up to 1 MiB, was charged to no budget while it waited for the client. Each later read
of 128 KiB was uncharged too, and so were the blocks that a worker copies from their holder.

**Fix.** A response's bytes are charged when they arrive. Whole blocks may take three quarters of the budget, and reads of 128 KiB
the rest. Beyond that a response keeps 16 KiB, and fetches the other bytes again as its client reads. Copies from holders have a
budget of their own, and a small part of a fetched block no longer keeps the whole block alive.

**Failed attempts.** With only that, the gateway still reached 818 MiB: short reads could then exceed the budget by half, and its
garbage collector let the heap double. It now has a heap limit, like a worker. Reserving before the lookup was rejected, because
the size is unknown then, and every small file would reserve a block.

**Test.** `TestUnreadBodiesStayWithinTheBudget` measured over 200 MB without the fix, against its limit of 19 MB. The testers' three
cases now peak at 267, 412 and 190 MiB on the worker, and at 424 MiB on the gateway. `TestGatewayLimitsItsHeap` and
`TestBlocksFromHoldersStayWithinTheirBudget` each failed with its part of the fix removed.

**Cost.** While the budget is spent, all responses of that process are read in short pieces, a first block is transferred twice,
and an overwrite can cut a short body that it would otherwise restart.
`bench read-range --protocol s3 --clients 256` on workers of 1 GiB took 1,178, 1,057 and 1,042 µs of worker CPU per read before, and
1,072, 1,086 and 994 after, in alternating runs on a busy machine.
