# A signal handler's checkpoint was discarded with the transaction that it interrupted

**Found by** the tester of the clients, and repeated by the tester of the leads.

**How it showed.** A SIGTERM handler wrote a checkpoint in a `with` block, which ended normally, and called `sys.exit(143)`. Nothing was stored or printed.

**Cause.** The handler runs on the main thread and gets the same file system object, so its file joined the open transaction.

**Fix.** A handler is no part of the transaction that it interrupts. Its file stores itself, and it can start a transaction of its own, as a `save_checkpoint` that both the loop and
the handler call does. The interpreter calls a handler with the interrupted frame, so a handler is a frame that has its own caller among its arguments.

**Rejected.** Comparing the stack with `signal.getsignal` misses a handler that first restores the default, which is common.

**Test.** `test_signal_handler_is_no_part_of_the_transaction_that_it_interrupts` failed without the fix. The tester's script holds.

**Cost.** The main thread walks its stack at the start of a transaction, and at each open for writing in one.

**Limit.** This first rule missed [a handler that deletes its arguments](handler-without-arguments-joins-transaction.md). A callback of asyncio's `add_signal_handler` is an ordinary task.
