# Python's writer misjudged seven kinds of close

**Found by** the tester of the connectors.

**How it showed and what changed.**

| Case | Cause | Fix |
|---|---|---|
| A file that was opened in an inner handler was discarded in the outer one | Only the innermost exception counted as old | Its context chain counts too |
| A block raised the exception that was handled at the open, and stored | The exceptions were identical | Raising it again extends its traceback, which is compared |
| An `ExitStack` whose inner exit raised stored | No exception is being handled there | The arguments of `OpenFile.__exit__` are read from the stack |
| `simplecache::` uploaded after a block had raised | fsspec's own file ignores the exception | `put_file` reads the same arguments |
| pyarrow's destructor closed a buffered or compressed stream after an uncaught exception | No `__del__` is on the stack | A `close` during the interpreter's exit is cleanup |

On Python 3.11, two threads that opened files could also leave the garbage collector disabled. That was found by reading, is fixed, and has no test: the tests run on 3.12.

**Tests.** Five tests at the end of `test_wrapped_files.py` failed without their fixes. Six of the tester's seven cases hold.

**Cost.** Each `close` walks the stack once more.

**Open at first,** and since [narrowed](destructor-or-coroutine-stored-partial-file.md). Two calls could not be told from a deliberate `close`. pyarrow's destructor after a handled exception calls `close` as `stream.close()` does, with no exception and no
finalizer in sight. `await asyncio.to_thread(file.close)` in a `finally` block runs while the coroutine, which holds the exception, is suspended. Refusing either would refuse every pyarrow writer or every close in a thread.

**What the tester of this fix found.** Under `simplecache::`, text mode and `open_files` still stored a failed block. The second has its own `__exit__`. The first has none on the stack, so the caller's
current instruction shows that a block is ending in an exception. `test_failed_block_of_a_wrapped_local_cache_leaves_the_object` failed before.

The next tester found that the first file of a failed `open_files` block raised in its `close`, so fsspec skipped the others, and a transaction stored them. That `close` now returns, since the block raises anyway
(`test_transaction_leaves_out_every_file_of_a_failed_block`, which failed before). Two more cases of `simplecache::` ended its checks of the stack:
[its file is now replaced](local-cache-stored-partial-files.md).
